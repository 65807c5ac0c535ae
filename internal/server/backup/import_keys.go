package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// This file gives a key to each line that has none, so that no import repeats it.
//
//	import:FILE:INDEX        A file key matches no line of another file.
//	import:EVENT#NUMBER      A content key counts the equal events of a file. The append's command hash names the file.
//	import:EVENT#NUMBER/FILE A qualified key replaces a content key that another file has, or may take.
//
// Content keys show an import the equal events of another file, whose meaning only the user knows.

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

// newKeyAssigner returns a function that must see each append without a key once, in order.
// It assigns the file keys of fileDigest, or content keys if that is nil.
func (f *importFile) newKeyAssigner(fileDigest *[sha256.Size]byte) func(parsedAppend) {
	if fileDigest != nil {
		return func(parsed parsedAppend) {
			parsed.IdempotencyKey = fmt.Sprintf("import:%x:%d", fileDigest[:16], parsed.index+1)
		}
	}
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

// selectFileDigest returns the argument of newKeyAssigner with which the store has the file already, if it does.
func (s *Store) selectFileDigest(ctx context.Context, f *importFile) (*[sha256.Size]byte, error) {
	if f.firstUnkeyed.storedAppend == nil || f.options.KeepsPositions {
		return &f.digest, nil // Positions identify the lines.
	}
	// The fourth release and earlier ones derived file keys from eventsDigest.
	for _, digest := range []*[sha256.Size]byte{&f.digest, &f.eventsDigest} {
		first := f.firstUnkeyed
		first.storedAppend = &storedAppend{Events: first.Events}
		f.newKeyAssigner(digest)(first)
		if uses, err := s.findKeys(ctx, []*storedAppend{first.storedAppend}); err != nil || uses[0].Position != 0 {
			return digest, err
		}
	}
	return nil, nil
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

// findKeys returns the use of the key of each of appends, which must fit in a batch.
func (s *Store) findKeys(ctx context.Context, appends []*storedAppend) (uses []*tagstorev1.KeyUse, err error) {
	if len(appends) == 0 {
		return nil, nil
	}
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) error {
		stream, err := service.FindKeys(ctx)
		if err != nil {
			return err
		}
		// After io.EOF, Recv returns the cause.
		if err := stream.Send(&tagstorev1.AppendBatch{Appends: appends}); err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		response, err := stream.Recv()
		uses = response.GetUses()
		return err
	})
	return uses, err
}
