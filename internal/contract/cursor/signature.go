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
	// noErasuresSuffix ends the Signature of a query that has items and lacks IncludesErasures. It is no character of a hash.
	noErasuresSuffix = "!"
)

// Signature describes the query for which a mark holds. It is empty if the mark holds for every query.
//
// It has a hash for each type and tag of each item, so it tells which events the query matches.
// A query with more than maxSignatureNames has one hash, and counts as matching no event.
// The first release with erasures has written no noErasuresSuffix, so its marks count as including them.
type Signature string

func (s Signature) cutSuffix() (names string, excludesErasures bool) {
	return strings.CutSuffix(string(s), noErasuresSuffix)
}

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
	encoded := encodeItems(query.Items)
	if len(encoded) > maxSignatureNames*nameHashBytes {
		encoded = []byte(hashName(string(encoded), 0)) // Without firstNameFlag, it belongs to no item.
	}
	signature := Signature(base64.RawURLEncoding.EncodeToString(encoded))
	if len(query.Items) > 0 && !query.IncludesErasures {
		signature += noErasuresSuffix
	}
	return signature
}

func encodeItems(items []dcb.QueryItem) []byte {
	encoded := make([][]byte, len(items))
	for index, item := range items {
		encoded[index] = []byte(strings.Join(append(hashNames(item.Types, 0), hashNames(item.Tags, tagFlag)...), ""))
		encoded[index][0] |= firstNameFlag
	}
	slices.SortFunc(encoded, bytes.Compare)
	return slices.Concat(slices.CompactFunc(encoded, bytes.Equal)...)
}

// isValid requires that s has no suffix.
func (s Signature) isValid() bool {
	decoded, err := base64.RawURLEncoding.DecodeString(string(s))
	return err == nil && len(decoded)%nameHashBytes == 0 && len(s) <= maxSignatureNames*nameLength
}

// signedQuery is the query of a Signature, with hashes for names.
type signedQuery dcb.Query

// decodeQuery requires that s is valid and not empty. It takes the items of current if s has the same, which may be too many to decode.
func (s Signature) decodeQuery(current dcb.Query) signedQuery {
	names, excludesErasures := s.cutSuffix()
	decoded, _ := base64.RawURLEncoding.DecodeString(names)
	if currentNames, _ := SignQuery(current).cutSuffix(); names == currentNames {
		decoded = encodeItems(current.Items)
	}
	var items []dcb.QueryItem
	for hash := range slices.Chunk(decoded, nameHashBytes) {
		if hash[0]&firstNameFlag != 0 {
			items = append(items, dcb.QueryItem{})
		} else if len(items) == 0 {
			return signedQuery{}
		}
		hash[0] &^= firstNameFlag
		if item := &items[len(items)-1]; hash[0]&tagFlag != 0 {
			item.Tags = append(item.Tags, string(hash))
		} else {
			item.Types = append(item.Types, string(hash))
		}
	}
	return signedQuery{Items: items, IncludesErasures: !excludesErasures}
}

// matchesEvent takes the result of hashNames for the event's tags.
func (q signedQuery) matchesEvent(event *dcb.Event, tagHashes []string) bool {
	if erasure, isTombstone := event.GetErasure(); isTombstone {
		return q.IncludesErasures && q.matchesNames(erasure.Type, tagHashes)
	}
	return q.matchesNames(event.Type, tagHashes)
}

func (q signedQuery) matchesNames(eventType string, tagHashes []string) bool {
	hashed := dcb.Event{Type: hashName(eventType, 0), Tags: tagHashes}
	return slices.ContainsFunc(q.Items, func(item dcb.QueryItem) bool { return item.Matches(&hashed) })
}

// subtractFrom returns a query for every event of query that q may not match. exists is false if there can be none.
func (q signedQuery) subtractFrom(query dcb.Query) (added dcb.Query, exists bool) {
	if query.IncludesErasures && !q.IncludesErasures {
		return query, true
	}
	added.IncludesErasures = query.IncludesErasures
	for _, item := range query.Items {
		tagHashes := hashNames(item.Tags, tagFlag)
		isCovered := func(eventType string) bool { return q.matchesNames(eventType, tagHashes) }
		// No item names the empty type, so it stands for every type.
		if newTypes := slices.DeleteFunc(slices.Clone(item.Types), isCovered); len(newTypes) > 0 || len(item.Types) == 0 && !isCovered("") {
			added.Items = append(added.Items, dcb.QueryItem{Types: newTypes, Tags: item.Tags})
		}
	}
	return added, len(added.Items) > 0 || len(query.Items) == 0
}
