package cursor

import (
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// termHashBytes encode as termLength characters.
	termHashBytes, termLength = 6, 8
	// maxSignatureTerms bounds the length of a Signature.
	maxSignatureTerms = 32
)

// Signature identifies the query for which a mark holds. It is empty if the mark holds for every query.
//
// A term is the tags of an item with one of its types, or with none. A signature lists the hashes
// of a query's terms, so that a changed query can tell which of its terms are new.
// A query with more than maxSignatureTerms has one hash, which matches no term.
type Signature string

func hashText(text string) string {
	digest := sha256.Sum256([]byte(text))
	return base64.RawURLEncoding.EncodeToString(digest[:termHashBytes])
}

func hashTags(tags ...string) string {
	return hashText(fmt.Sprintf("%q", slices.Compact(slices.Sorted(slices.Values(tags)))))
}

// hashTerm takes "" for every type.
func hashTerm(tagsHash, eventType string) string { return hashText(tagsHash + eventType) }

func listTermTypes(item dcb.QueryItem) []string {
	if len(item.Types) == 0 {
		return []string{""}
	}
	return item.Types
}

// SignQuery does not depend on the order of items, types and tags.
func SignQuery(query dcb.Query) Signature {
	var terms []string
	for _, item := range query.Items {
		tagsHash := hashTags(item.Tags...)
		for _, eventType := range listTermTypes(item) {
			terms = append(terms, hashTerm(tagsHash, eventType))
		}
	}
	slices.Sort(terms)
	if terms = slices.Compact(terms); len(terms) > maxSignatureTerms {
		return Signature(hashText("query:" + strings.Join(terms, "")))
	}
	return Signature(strings.Join(terms, ""))
}

func (s Signature) isValid() bool {
	_, err := base64.RawURLEncoding.DecodeString(string(s))
	return err == nil && len(s)%termLength == 0 && len(s) <= maxSignatureTerms*termLength
}

// FindNewTerms returns a query for every event of query that the query with signature s may have omitted.
// s must be neither empty nor the signature of query.
func (s Signature) FindNewTerms(query dcb.Query) (added dcb.Query, exists bool) {
	isSigned := map[string]bool{}
	for term := range slices.Chunk([]byte(s), termLength) {
		isSigned[string(term)] = true
	}
	for _, item := range query.Items {
		// A term with all, one or none of the item's tags covers the item.
		coveringTags := []string{hashTags(item.Tags...), hashTags()}
		for _, tag := range item.Tags {
			coveringTags = append(coveringTags, hashTags(tag))
		}
		isCovered := func(eventType string) bool {
			return slices.ContainsFunc(coveringTags, func(tagsHash string) bool { return isSigned[hashTerm(tagsHash, eventType)] })
		}
		newTypes := slices.DeleteFunc(slices.Clone(item.Types), isCovered)
		if !isCovered("") && (len(item.Types) == 0 || len(newTypes) > 0) {
			added.Items = append(added.Items, dcb.QueryItem{Types: newTypes, Tags: item.Tags})
		}
	}
	return added, len(added.Items) > 0 || len(query.Items) == 0
}
