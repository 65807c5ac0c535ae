package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A line without a key gets the key import:SHAPE.FILE:INDEX, so that no import repeats it.
// An erasure keeps keys, so no part may depend on data, metadata or receipts. SHAPE is the digest of the rest of the file.
// FILE distinguishes the files of one shape, by the cluster that imported them first and their order there.
// It ends in skippingSuffix for an import that may skip lines, so that no other file takes a skipped line for a missing one of its own.

const skippingSuffix = "-skip"

// comparedKeyPattern matches the derived keys whose events another file may not repeat. It omits those of imports with positions.
var comparedKeyPattern = regexp.MustCompile(`^import:([0-9a-f]{24}\.[0-9a-f]{16}(-skip)?:|[0-9a-f]{32}#)`)

// keyScheme gives keys to the lines without one.
type keyScheme struct {
	// newAssigner returns a function that must see each append without a key once, in order.
	newAssigner func() func(parsedAppend)
	// isReadOnly makes the scheme another file's unless the store lacks no line.
	isReadOnly bool
	// lines is nil if the keys cover the receipts, or the store had none of them.
	lines storedLines
	// isCopied is set if the lines come from another cluster, so the store has no digest of the erased ones.
	isCopied bool
}

func newIndexScheme(fileName string) keyScheme {
	return keyScheme{newAssigner: func() func(parsedAppend) {
		return func(parsed parsedAppend) { parsed.IdempotencyKey = fmt.Sprintf("%s:%d", fileName, parsed.index+1) }
	}}
}

func (f *importFile) formatShapePrefix() string {
	return fmt.Sprintf("import:%x.", f.shapeDigest[:12])
}

func (f *importFile) formatName(clusterID string, number int) string {
	digest := sha256.Sum256(fmt.Append(nil, clusterID, " ", number))
	return fmt.Sprintf("%s%x", f.formatShapePrefix(), digest[:8])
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
		if schemes, err = s.listReleasedSchemes(ctx, f); err != nil {
			return nil, err
		}
	}
	isSkipping, isLocal := f.options.EqualEvents == SkipEqualEvents, map[string]bool{}
	for number, name := range stored.fileNames {
		isLocal[f.formatName(state.ClusterId, number)] = true
		baseName, hasSkipped := strings.CutSuffix(name, skippingSuffix)
		scheme := newIndexScheme(name)
		scheme.isReadOnly, scheme.lines, scheme.isCopied = hasSkipped != isSkipping, stored.linesByFile[name], !isLocal[baseName]
		schemes = append(schemes, scheme)
	}
	name := f.formatName(state.ClusterId, len(stored.fileNames))
	if isSkipping {
		name += skippingSuffix
	}
	return append(schemes, newIndexScheme(name)), nil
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
