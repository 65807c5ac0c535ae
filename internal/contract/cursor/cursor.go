// Package cursor defines the text that a subscriber stores to resume.
//
// A position alone is ambiguous: another history assigns it to another event, and
// a member of a group has received only its own part of the events before it. So
// a cursor is a comma-separated list of marks, each of which names both:
//
//	POSITION@CLUSTER_ID
//	POSITION@CLUSTER_ID.MEMBER_INDEX.MEMBER_COUNT.BASE64URL(TAG_PREFIX)
//
// A subscriber with a query has received only the events that match, so its CLUSTER_ID is followed by ~SIGNATURE~ORIGIN-POSITION.
// A program may take all of that for the cluster ID, and write it after another position. The two positions
// then differ, and the mark counts as one without a signature. ORIGIN has a leading zero if the query has matched no
// tombstones. Earlier releases read that as the same number, so they accept the mark during a rolling upgrade.
//
// Each mark is a true statement on its own. The cursors of all members of a group,
// joined by commas, are therefore the cursor from which any other group continues.
package cursor

import (
	"encoding/base64"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// maxCursorBytes has capacity for the marks of the largest group with the longest prefix and signature.
	maxCursorBytes = 512 << 10
	// signatureSeparator precedes a Signature, and the range of positions for which it holds.
	signatureSeparator = "~"
	// maxSignatures bounds the reads that check a cursor.
	maxSignatures = 8
	// maxTagPrefixes bounds the hashes that a subscription computes per event.
	maxTagPrefixes = 8
	// maxHistories bounds the work of Parse per mark.
	maxHistories = 64
)

// Mark states that every event of Member and Query through Position was delivered.
type Mark struct {
	Position uint64
	// Member is nil for a subscriber without a group.
	Member *dcb.Group
	Query  Signature
	// Origin is the position at which the subscriber first started. No query needs the events through it. It requires Query.
	Origin uint64
}

// getOrigin returns the position through which m holds for every query.
func (m Mark) getOrigin() uint64 {
	if m.Query == "" {
		return m.Position
	}
	return m.Origin
}

// AppendMark appends the text of mark to text.
func AppendMark(text []byte, mark Mark, clusterID string) []byte {
	text = append(append(strconv.AppendUint(text, mark.Position, 10), '@'), clusterID...)
	if names, excludesErasures := mark.Query.cutSuffix(); names != "" {
		if text = append(append(append(text, signatureSeparator...), names...), signatureSeparator...); excludesErasures {
			text = append(text, '0')
		}
		text = strconv.AppendUint(append(strconv.AppendUint(text, mark.Origin, 10), '-'), mark.Position, 10)
	}
	if member := mark.Member; member != nil {
		text = strconv.AppendUint(append(text, '.'), uint64(member.MemberIndex), 10)
		text = strconv.AppendUint(append(text, '.'), uint64(member.MemberCount), 10)
		text = base64.RawURLEncoding.AppendEncode(append(text, '.'), []byte(member.TagPrefix))
	}
	return text
}

// RemoveSignature returns the cluster ID in text, which a program may have taken from a cursor together with its signature.
func RemoveSignature(text string) (clusterID string) {
	if index := strings.Index(text, signatureSeparator); index > 0 {
		return text[:index]
	}
	return text
}

// Cursor is the progress of one or more subscribers.
type Cursor struct {
	// ClusterID is the history that String writes for all marks. Parse sets that of the first.
	ClusterID string
	Marks     []Mark
	// Bounds is set by Parse. It has the highest position of each history, since some members of a group may have continued in a later one.
	Bounds []Bound
}

// String returns the text that Parse reads.
func (c Cursor) String() string {
	var text []byte
	for index, mark := range c.Marks {
		if index > 0 {
			text = append(text, ',')
		}
		text = AppendMark(text, mark, c.ClusterID)
	}
	return string(text)
}

// ParsePosition reports whether text is a bare position.
func ParsePosition(text string) (position uint64, isBare bool) {
	position, err := strconv.ParseUint(strings.TrimSpace(text), 10, 64)
	return position, err == nil
}

// RemoveRepeatedMarks shortens joined cursors, each of which may repeat the marks of all previous members.
// It stops as soon as the result exceeds the limit of Parse.
func RemoveRepeatedMarks(text string) string {
	if !strings.Contains(text, ",") {
		return text
	}
	var distinct []string
	isSeen, byteCount := map[string]bool{}, -1
	for part := range strings.SplitSeq(text, ",") {
		if part = strings.TrimSpace(part); isSeen[part] {
			continue
		}
		isSeen[part], distinct = true, append(distinct, part)
		if byteCount += 1 + len(part); byteCount > maxCursorBytes {
			break
		}
	}
	return strings.Join(distinct, ",")
}

// Parse ignores repeated marks, and white space around marks, such as the line end of a file.
func Parse(text string) (parsed Cursor, err error) {
	if text = RemoveRepeatedMarks(text); len(text) > maxCursorBytes {
		return Cursor{}, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor exceeds %d bytes, not counting repeated parts", maxCursorBytes)
	}
	tagPrefixes, signatures := map[string]bool{}, map[Signature]bool{}
	for part := range strings.SplitSeq(text, ",") {
		mark, clusterID, isValid := parseMark(strings.TrimSpace(part))
		if !isValid {
			return Cursor{}, dcb.Errorf(dcb.CodeInvalidArgument, "%.60q is not the cursor of a subscription", part)
		}
		if parsed.addMark(mark, clusterID); len(parsed.Bounds) > maxHistories {
			return Cursor{}, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor joins cursors of more than %d clusters", maxHistories)
		}
		if signatures[mark.Query] = true; mark.Member != nil {
			tagPrefixes[mark.Member.TagPrefix] = true
		}
	}
	if len(tagPrefixes) > maxTagPrefixes {
		return Cursor{}, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor has %d different tag prefixes; the maximum is %d", len(tagPrefixes), maxTagPrefixes)
	}
	if len(signatures) > maxSignatures {
		return Cursor{}, dcb.Errorf(dcb.CodeInvalidArgument, "the cursor joins cursors of %d different queries; the maximum is %d", len(signatures), maxSignatures)
	}
	return parsed, nil
}

func (c *Cursor) addMark(mark Mark, clusterID string) {
	index := slices.IndexFunc(c.Bounds, func(bound Bound) bool { return bound.ClusterID == clusterID })
	if index < 0 {
		index, c.Bounds = len(c.Bounds), append(c.Bounds, Bound{Field: "the cursor", ClusterID: clusterID})
	}
	c.Bounds[index].Position = max(c.Bounds[index].Position, mark.Position)
	c.ClusterID, c.Marks = c.Bounds[0].ClusterID, append(c.Marks, mark)
}

func parseMark(text string) (mark Mark, clusterID string, isValid bool) {
	position, origin, hasOrigin := strings.Cut(text, "@")
	if mark.Position, isValid = ParsePosition(position); !isValid || !hasOrigin {
		return mark, "", false
	}
	fields := strings.Split(origin, ".")
	clusterID, suffix, isSigned := strings.Cut(fields[0], signatureSeparator)
	if isValid = !isSigned || mark.parseSignature(suffix); len(fields) != 4 || !isValid {
		return mark, clusterID, len(fields) == 1 && isValid
	}
	index, indexError := strconv.ParseUint(fields[1], 10, 32)
	count, countError := strconv.ParseUint(fields[2], 10, 32)
	prefix, prefixError := base64.RawURLEncoding.DecodeString(fields[3])
	mark.Member = &dcb.Group{TagPrefix: string(prefix), MemberCount: uint32(count), MemberIndex: uint32(index)}
	return mark, clusterID, errors.Join(indexError, countError, prefixError, mark.Member.Validate()) == nil
}

// parseSignature takes SIGNATURE~ORIGIN-POSITION.
func (m *Mark) parseSignature(text string) (isValid bool) {
	signature, signedRange, _ := strings.Cut(text, signatureSeparator)
	first, last, _ := strings.Cut(signedRange, "-")
	origin, hasOrigin := ParsePosition(first)
	position, hasPosition := ParsePosition(last)
	if position == m.Position {
		if m.Query, m.Origin = Signature(signature), origin; len(first) > 1 && first[0] == '0' {
			m.Query += noErasuresSuffix
		}
	}
	return hasOrigin && hasPosition && origin <= position && signature != "" && Signature(signature).isValid()
}
