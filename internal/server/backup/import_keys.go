package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// This file gives a key to each line that has none, so that no import repeats it.
//
// A content key names the event and its number among the equal events of the file, and the append's command hash
// names the file. An import can thus tell its own lines from the equal ones of another file, whose
// meaning only the user knows. A file key names the file and the append's index, and matches no other file.

// keyAssigner sets the key of an append that has none. It must see each such append of a file once, in order.
type keyAssigner func(parsed parsedAppend)

func newFileKeyAssigner(digest [sha256.Size]byte) keyAssigner {
	return func(parsed parsedAppend) {
		parsed.IdempotencyKey = fmt.Sprintf("import:%x:%d", digest[:16], parsed.index+1)
	}
}

func (f *importFile) newContentKeyAssigner() keyAssigner {
	counts := map[[16]byte]uint64{}
	return func(parsed parsedAppend) {
		digest := sha256.Sum256(protocol.EncodeRecord("", parsed.ToDCB().Events))
		content := [16]byte(digest[:])
		counts[content]++
		parsed.IdempotencyKey, parsed.CommandHash = fmt.Sprintf("import:%x#%d", content, counts[content]), binary.BigEndian.Uint64(f.digest[:])|1
	}
}

// keyScheme selects the keyAssigner of a file. The zero value has content keys.
type keyScheme struct {
	// fileDigest, if set, selects file keys.
	fileDigest *[sha256.Size]byte
}

func (k keyScheme) newAssigner(f *importFile) keyAssigner {
	if k.fileDigest != nil {
		return newFileKeyAssigner(*k.fileDigest)
	}
	return f.newContentKeyAssigner()
}

// selectKeyScheme prefers the scheme with which the store has the file already.
func (s *Store) selectKeyScheme(ctx context.Context, f *importFile) (keyScheme, error) {
	contentKeys, fileKeys := keyScheme{}, keyScheme{fileDigest: &f.digest}
	if f.firstUnkeyed.storedAppend == nil || f.options.KeepsPositions {
		return fileKeys, nil // Positions identify the lines.
	}
	// The fourth release and earlier ones derived file keys from eventsDigest.
	schemes := []keyScheme{fileKeys, {fileDigest: &f.eventsDigest}, contentKeys}
	var candidates []*storedAppend
	for _, scheme := range schemes {
		candidate := f.firstUnkeyed
		candidate.storedAppend = &storedAppend{Events: candidate.Events}
		scheme.newAssigner(f)(candidate)
		candidates = append(candidates, candidate.storedAppend)
	}
	for index, candidate := range candidates {
		uses, err := s.findKeys(ctx, []*storedAppend{candidate})
		if err != nil || uses[0].Position != 0 && uses[0].CommandHash == candidate.CommandHash {
			return schemes[index], err
		}
	}
	if f.hasUnkeyedReceipt || f.options.EqualEvents == AppendEqualEvents {
		return fileKeys, nil
	}
	return contentKeys, nil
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
