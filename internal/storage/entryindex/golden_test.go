package entryindex

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/golden"
)

// The example has a key, short terms, a long term in several blocks, and a tag list.
func TestFilesMatchTheirGoldenFile(t *testing.T) {
	const eventCount = 20
	fs := vfs.NewMem()
	index, err := Open(Config{FS: fs, Directory: "/index", PartitionCount: 1, Owner: 2, BlockBytes: 512})
	require.NoError(t, err)
	defer index.Close()
	newName := func(number uint64) Fingerprint {
		return Fingerprint{High: number * 0xd6e8feb86659fd93, Low: number * 0x9e3779b97f4a7c15}
	}
	var events []Event
	for number := range uint64(eventCount) {
		match := Match{Position: 1 + number, Timestamp: int64(1000 * number), Locator: 70_000 * number}
		events = append(events, Event{Match: match, Type: newName(3 + number/16), Quantity: int64(number) - 4, Tags: []Fingerprint{newName(5), newName(10 + number%3)}})
	}
	events[0].Tags = append(events[0].Tags, newName(6), newName(7), newName(8))
	index.Apply([]uint64{1}, []Key{{newName(9), KeyResult{Position: 1, Digest: 1 << 60, Locator: 300}}}, events, eventCount)
	index.RequestFlush()
	for job := index.startJobThrough(eventCount); job != nil; job = index.startJobThrough(eventCount) {
		job.Run()
		require.NoError(t, index.FinishJob(job))
	}
	require.EqualValues(t, eventCount, index.GetFlushedPosition(0))
	golden.RequireEqual(t, "testdata/files-1.bin", golden.ReadFiles(t, fs, "/index"))
}
