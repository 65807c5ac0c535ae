package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A line without a key gets the key import:SHAPE.FILE:INDEX, so that no import repeats it.
// An erasure keeps keys, so no part may depend on data, metadata or receipts. SHAPE is the digest of the rest of the file.
// FILE distinguishes the files of one shape, by the cluster that imported them first and their order there.

// comparedKeyPattern matches the derived keys whose events another file may not repeat. It omits those of imports with positions.
var comparedKeyPattern = regexp.MustCompile(`^import:([0-9a-f]{24}\.[0-9a-f]{16}:|[0-9a-f]{32}#)`)

// keyScheme returns a function that assigns a key. That must see each append without a key once, in order.
type keyScheme func() func(parsedAppend)

func newIndexScheme(fileName string) keyScheme {
	return func() func(parsedAppend) {
		return func(parsed parsedAppend) { parsed.IdempotencyKey = fmt.Sprintf("%s:%d", fileName, parsed.index+1) }
	}
}

func (f *importFile) formatShapePrefix() string {
	return fmt.Sprintf("import:%x.", f.shapeDigest[:12])
}

// listKeySchemes returns the schemes with which the store may have f already, and then a new one.
// The new one is the same for concurrent and interrupted imports, so that each line commits once.
func (s *Store) listKeySchemes(ctx context.Context, f *importFile, state *tagstorev1.RestoreState) (schemes []keyScheme, err error) {
	if f.options.KeepsPositions {
		return []keyScheme{newIndexScheme(f.formatShapePrefix() + "positions")}, nil
	}
	stored := &f.storedEvents
	if err := stored.countThrough(ctx, s, state.Head, f); err != nil {
		return nil, err
	}
	if f.firstUnkeyed.storedAppend != nil {
		if scheme, err := s.findReleasedScheme(ctx, f); err != nil || scheme != nil {
			return []keyScheme{scheme}, err
		}
	}
	for _, name := range stored.fileNames {
		// After a restore, an erased line equals every line of its shape.
		if stored.hasDataByFile[name] || f.options.EqualEvents != AppendEqualEvents {
			schemes = append(schemes, newIndexScheme(name))
		}
	}
	digest := sha256.Sum256(fmt.Append(nil, state.ClusterId, " ", len(stored.fileNames)))
	return append(schemes, newIndexScheme(fmt.Sprintf("%s%x", f.formatShapePrefix(), digest[:8]))), nil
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
