package entryindex

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// Small blocks and a small budget stand for an index of billions of entries.
func TestKnownBugFileMetadataExceedsTheMemoryOfTheIndex(t *testing.T) {
	const memoryBytes = 16 << 10
	f := newFixture(t, Config{FS: vfs.NewMem(), Directory: "index", PartitionCount: 1, MemoryBytes: memoryBytes, BlockBytes: 1}, 1)
	for range 4 {
		f.applyWideEvents(16)
		f.flushAll()
	}
	var checkError error
	if f.index.metadataBytes > memoryBytes {
		checkError = fmt.Errorf("the metadata of the files has %d bytes; MemoryBytes is %d", f.index.metadataBytes, memoryBytes)
	}
	knownbug.Expect(t, "the metadata of the files has", checkError)
}
