package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"regexp"
	"strings"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Stores and exports of data format 5 or earlier have derived keys that are hashes of the data.
//
//	import:FILE:INDEX        A file key matches no line of another file.
//	import:EVENT#NUMBER      A content key counts the equal events of a file. The append's command hash names the file.
//	import:EVENT#NUMBER/FILE A qualified key replaces a content key that another file has, or may take.

var contentKeyPattern = regexp.MustCompile(`^import:[0-9a-f]{32}#[0-9]+$`)

func formatQualifier(fileID uint64) string { return fmt.Sprintf("/%016x", fileID) }

// hasContentKey is also true of a line that an export has taken from an import.
func (a *parsedAppend) hasContentKey() bool {
	return a.CommandHash != 0 && contentKeyPattern.MatchString(a.IdempotencyKey)
}

// getAlternateKey returns the qualified key for a content key, the reverse, or else "".
func (a *parsedAppend) getAlternateKey() string {
	if a.CommandHash == 0 || !strings.HasPrefix(a.IdempotencyKey, "import:") {
		return ""
	}
	base, isQualified := strings.CutSuffix(a.IdempotencyKey, formatQualifier(a.CommandHash))
	switch {
	case !contentKeyPattern.MatchString(base):
		return ""
	case isQualified:
		return base
	}
	return base + formatQualifier(a.CommandHash)
}

func (f *importFile) newContentKeyAssigner() func(parsedAppend) {
	counts, fileID := map[[16]byte]uint64{}, binary.BigEndian.Uint64(f.digest[:])|1
	return func(parsed parsedAppend) {
		request := parsed.ToDCB()
		digest := sha256.Sum256(protocol.EncodeRecordWithReceipt("", request.Events, request.Receipt))
		content := [16]byte(digest[:])
		counts[content]++
		if parsed.IdempotencyKey = fmt.Sprintf("import:%x#%d", content, counts[content]); request.Receipt.IsZero() {
			parsed.CommandHash = fileID
		} else {
			parsed.IdempotencyKey += formatQualifier(fileID) // The line's own receipt must stay.
		}
	}
}

// formatFourthReleaseName returns the start of the file keys of the fourth release and earlier ones, which omit the receipts.
func (f *importFile) formatFourthReleaseName() string {
	return fmt.Sprintf("import:%x", f.eventsDigest[:16])
}

// listReleasedSchemes returns the schemes with which an earlier release may have imported f.
func (s *Store) listReleasedSchemes(ctx context.Context, f *importFile) (schemes []keyScheme, err error) {
	fourth := newIndexScheme(f.formatFourthReleaseName())
	fourth.lines = f.storedEvents.linesByFile[f.formatFourthReleaseName()]
	candidates := []keyScheme{newIndexScheme(fmt.Sprintf("import:%x", f.digest[:16])), fourth, {newAssigner: f.newContentKeyAssigner}}
	if f.digest == f.eventsDigest {
		candidates = candidates[1:]
	}
	for _, scheme := range candidates {
		first := f.firstUnkeyed
		first.storedAppend = &storedAppend{Events: first.Events, Result: first.Result, CommandHash: first.CommandHash}
		scheme.newAssigner()(first)
		uses, err := s.findOwnUses(ctx, []parsedAppend{first}, []*storedAppend{first.storedAppend})
		if err != nil {
			return nil, err
		}
		// An erasure removes the command hash that names the file.
		scheme.isReadOnly = first.hasContentKey() && uses[0].CommandHash != first.CommandHash
		if uses[0].Position != 0 && (!scheme.isReadOnly || uses[0].CommandHash == 0) {
			schemes = append(schemes, scheme)
		}
	}
	return schemes, nil
}

// findOwnUses is findKeys, but returns the use of a line's alternate key if only that comes from the line's file.
func (s *Store) findOwnUses(ctx context.Context, lines []parsedAppend, appends []*storedAppend) ([]*tagstorev1.KeyUse, error) {
	uses, err := s.findKeys(ctx, appends)
	if err != nil {
		return nil, err
	}
	var alternates []*storedAppend
	var indexes []int
	for index, parsed := range lines {
		if key := parsed.getAlternateKey(); key != "" && uses[index].CommandHash != parsed.CommandHash {
			alternates, indexes = append(alternates, &storedAppend{IdempotencyKey: key, Events: parsed.Events, CommandHash: parsed.CommandHash}), append(indexes, index)
		}
	}
	alternateUses, err := s.findKeys(ctx, alternates)
	for number, use := range alternateUses {
		// A qualified key names its file also after an erasure has removed the command hash.
		isQualified := !contentKeyPattern.MatchString(alternates[number].IdempotencyKey)
		if use.CommandHash == alternates[number].CommandHash || isQualified && use.Position != 0 {
			uses[indexes[number]] = use
		}
	}
	return uses, err
}
