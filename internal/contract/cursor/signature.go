package cursor

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"slices"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// nameHashBytes encode as nameLength characters.
	nameHashBytes, nameLength = 6, 8
	// maxSignatureNames bounds the length of a Signature.
	maxSignatureNames = 128
	// The flags replace two bits of a hash's first byte.
	tagFlag, firstNameFlag = 1, 2
)

// Signature describes the query for which a mark holds. It is empty if the mark holds for every query.
//
// It has a hash for each type and tag of each item, so it tells which events the query matches.
// A query with more than maxSignatureNames has one hash, and counts as matching no event.
type Signature string

// hashName returns nameHashBytes. Hashes of types and of tags differ.
func hashName(name string, flags byte) string {
	digest := sha256.Sum256([]byte(name))
	digest[0] = digest[0]&^(tagFlag|firstNameFlag) | flags
	return string(digest[:nameHashBytes])
}

func hashNames(names []string, flags byte) []string {
	hashes := make([]string, len(names))
	for index, name := range names {
		hashes[index] = hashName(name, flags)
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// SignQuery takes a valid query. It does not depend on the order of items, types and tags.
func SignQuery(query dcb.Query) Signature {
	items := make([][]byte, len(query.Items))
	for index, item := range query.Items {
		items[index] = []byte(strings.Join(append(hashNames(item.Types, 0), hashNames(item.Tags, tagFlag)...), ""))
		items[index][0] |= firstNameFlag
	}
	slices.SortFunc(items, bytes.Compare)
	encoded := slices.Concat(slices.CompactFunc(items, bytes.Equal)...)
	if len(encoded) > maxSignatureNames*nameHashBytes {
		encoded = []byte(hashName(string(encoded), 0)) // Without firstNameFlag, it belongs to no item.
	}
	return Signature(base64.RawURLEncoding.EncodeToString(encoded))
}

func (s Signature) isValid() bool {
	decoded, err := base64.RawURLEncoding.DecodeString(string(s))
	return err == nil && len(decoded)%nameHashBytes == 0 && len(s) <= maxSignatureNames*nameLength
}

// signedQuery has the items of a Signature, with hashes for names.
type signedQuery []dcb.QueryItem

// decodeQuery requires that s is valid and not empty.
func (s Signature) decodeQuery() (items signedQuery) {
	decoded, _ := base64.RawURLEncoding.DecodeString(string(s))
	for hash := range slices.Chunk(decoded, nameHashBytes) {
		if hash[0]&firstNameFlag != 0 {
			items = append(items, dcb.QueryItem{})
		} else if len(items) == 0 {
			return nil
		}
		hash[0] &^= firstNameFlag
		if item := &items[len(items)-1]; hash[0]&tagFlag != 0 {
			item.Tags = append(item.Tags, string(hash))
		} else {
			item.Types = append(item.Types, string(hash))
		}
	}
	return items
}

// matchesEvent takes the result of hashNames for the event's tags.
func (q signedQuery) matchesEvent(eventType string, tagHashes []string) bool {
	hashed := dcb.Event{Type: hashName(eventType, 0), Tags: tagHashes}
	return slices.ContainsFunc(q, func(item dcb.QueryItem) bool { return item.Matches(&hashed) })
}

// subtractFrom returns a query for every event of query that q may not match. exists is false if there can be none.
func (q signedQuery) subtractFrom(query dcb.Query) (added dcb.Query, exists bool) {
	for _, item := range query.Items {
		tagHashes := hashNames(item.Tags, tagFlag)
		isCovered := func(eventType string) bool { return q.matchesEvent(eventType, tagHashes) }
		// No item names the empty type, so it stands for every type.
		if newTypes := slices.DeleteFunc(slices.Clone(item.Types), isCovered); len(newTypes) > 0 || len(item.Types) == 0 && !isCovered("") {
			added.Items = append(added.Items, dcb.QueryItem{Types: newTypes, Tags: item.Tags})
		}
	}
	return added, len(added.Items) > 0 || len(query.Items) == 0
}
