package backup

import (
	"bytes"
	"context"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

func writeTestBackup(t *testing.T, source *Store, path string) *directory {
	_, err := source.WriteBackup(t.Context(), path)
	require.NoError(t, err)
	d, err := openBackup(path, 0)
	require.NoError(t, err)
	return d
}

func TestIncrementalBackupKeepsLargestAppends(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	require.Empty(t, writeTestBackup(t, source, path).Segments)
	appends := populateStore(t, source.Client, 1, 500)
	first := writeTestBackup(t, source, path)

	for _, events := range [][]dcb.Event{
		slices.Repeat([]dcb.Event{{Type: "Large", Data: bytes.Repeat([]byte{7}, dcb.MaxEventDataBytes-len("Large"))}}, 8),
		slices.Repeat([]dcb.Event{{Type: "Small"}}, dcb.MaxAppendEvents),
	} {
		_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: events})
		require.NoError(t, err)
	}
	summary, err := source.WriteBackup(t.Context(), path)
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 4104, SkippedCount: first.Position, Position: first.Position + 4104}, summary)

	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	requireSameEvents(t, source.Client, target.Client)
	requireSameKeys(t, target.Client, appends)

	// The restored cluster continues the backup, from which the source then diverges.
	populateStore(t, target.Client, 2, 10)
	require.Greater(t, writeTestBackup(t, target, path).Position, summary.Position)
	_, err = source.WriteBackup(t.Context(), path)
	require.ErrorContains(t, err, "before the backup's")
	populateStore(t, source.Client, 3, 100)
	_, err = source.WriteBackup(t.Context(), path)
	require.ErrorContains(t, err, "differ at position")
}

func TestInterruptedBackupResumes(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	populateStore(t, source.Client, 1, 10_000)
	_, err := source.WriteBackup(cancelAtProgress(t, source, 2000), path)
	require.ErrorIs(t, err, context.Canceled)
	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.ErrorContains(t, err, "the backup was interrupted")

	d, _, err := loadDirectory(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(d.getSegmentPath(segment{After: d.getEnd()}), []byte("torn segment"), 0o600))
	summary, err := source.WriteBackup(t.Context(), path)
	require.NoError(t, err)
	require.GreaterOrEqual(t, summary.SkippedCount, uint64(2000))
	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	requireSameEvents(t, source.Client, target.Client)
}

func TestRestoreThroughPositionNeverSplitsAnAppend(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	for range 3 {
		_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "A"}, {Type: "B"}}})
		require.NoError(t, err)
	}
	writeTestBackup(t, source, path)
	summary, err := target.RestoreBackup(t.Context(), path, RestoreOptions{Through: 3})
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 2, Position: 2}, summary)
	require.Equal(t, readEvents(t, source.Client)[:2], readEvents(t, target.Client))

	_, err = target.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Foreign"}}})
	require.NoError(t, err)
	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.ErrorContains(t, err, "differ at position 3; restore into an empty cluster")
	require.Len(t, readEvents(t, target.Client), 3)
}

func TestDamageInAnySegmentStopsBackupAndRestoreBeforeTheyWrite(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	var d *directory
	for seed := range uint64(3) {
		populateStore(t, source.Client, seed, 2*maxBatchAppends)
		d = writeTestBackup(t, source, path)
	}
	populateStore(t, source.Client, 3, 1)
	for _, listed := range []segment{d.Segments[0], d.Segments[len(d.Segments)-2]} {
		segmentPath := d.getSegmentPath(listed)
		intact, err := os.ReadFile(segmentPath)
		require.NoError(t, err)
		flipped := slices.Clone(intact)
		flipped[len(flipped)/2] ^= 1
		for _, damage := range []func() error{
			func() error { return os.Remove(segmentPath) },
			func() error { return os.WriteFile(segmentPath, flipped, 0o600) },
		} {
			require.NoError(t, damage())
			_, err = source.WriteBackup(t.Context(), path)
			require.ErrorContains(t, err, segmentPath)
			_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
			require.ErrorContains(t, err, segmentPath)
			require.Empty(t, readEvents(t, target.Client))
		}
		require.NoError(t, os.WriteFile(segmentPath, intact, 0o600))
	}
	require.Greater(t, writeTestBackup(t, source, path).Position, d.Position)

	require.NoError(t, errors.Join(os.Remove(d.getManifestPath()), os.Remove(d.getSegmentPath(segment{}))))
	_, err := source.WriteBackup(t.Context(), path)
	require.ErrorContains(t, err, "has segments but no manifest.json")
}

func TestDamagedBackupIsRefused(t *testing.T) {
	source, target := startStore(t), startStore(t)
	populateStore(t, source.Client, 1, 20)
	for expected, damage := range map[string]func(d *directory) error{
		"is damaged":         func(d *directory) error { return os.Truncate(d.getSegmentPath(segment{}), 100) },
		"no such file":       func(d *directory) error { return os.Remove(d.getSegmentPath(segment{})) },
		"no manifest.json":   func(d *directory) error { return os.Remove(d.getManifestPath()) },
		"format version 2":   func(d *directory) error { d.FormatVersion++; return jsonfile.Write(d.getManifestPath(), d) },
		"use a release that": func(d *directory) error { d.ClusterVersion++; return d.writeManifest() },
		"the segments reach": func(d *directory) error { d.Position--; return d.writeManifest() },
		"does not continue":  func(d *directory) error { d.Segments[0].After++; return d.writeManifest() },
	} {
		d := writeTestBackup(t, source, t.TempDir())
		require.NoError(t, damage(d))
		_, err := VerifyDirectory(t.Context(), d.path, func(_, _ uint64) {})
		require.ErrorContains(t, err, expected)
		_, err = target.RestoreBackup(t.Context(), d.path, RestoreOptions{})
		require.ErrorContains(t, err, expected)
	}
	require.Empty(t, readEvents(t, target.Client))
}

func TestBackupWithoutASegmentAdvisesNoPartialRestore(t *testing.T) {
	d := &directory{path: t.TempDir(), FormatVersion: formatVersion, Position: 5}
	require.NoError(t, d.writeManifest())
	_, err := openBackup(d.path, 0)
	require.EqualError(t, err, "the backup was interrupted at position 0 of 5; repeat it")
}
