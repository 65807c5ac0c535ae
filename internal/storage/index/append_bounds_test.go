package index

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// Postings of earlier format versions take the same path as these.
func TestIndexesThatNoPostingStoresComeFromTheRecords(t *testing.T) {
	f := newFixture(t, newSmallConfig(vfs.NewMem(), "index"))
	for range 2 {
		for _, eventCount := range []int{maxStoredEventIndex + 2, 1, 300, 200} {
			f.appendRecord(1, slices.Repeat([]dcb.Event{{Type: allTypes[0], Tags: allTags[:1]}}, eventCount)...)
		}
		require.NoError(t, f.checkAll())
		require.NoError(t, runJobs(f.index, true))
		require.NoError(t, f.checkAll())
	}
}
