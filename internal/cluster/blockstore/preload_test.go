package blockstore

import (
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

func TestPreloadCoversTheLastSegmentsTheMetadataAndTheSmallestTables(t *testing.T) {
	root, directory := GetDirectoryName(1)+"/", fstest.MapFS{}
	for name, size := range map[string]int{
		"log/01.frames": 1, "log/02.frames": 2, "log/03.frames": 3, "index/7/0-1.run": runTailBytes + 4, "index/7/0-1.map": 30, "index/7/1-2.map": 10, "index/8/0-1.map": 20,
	} {
		directory[root+name] = &fstest.MapFile{Data: make([]byte, size)}
	}
	require.Equal(t, []filePart{
		{root + "log/03.frames", 0, 3}, {root + "log/02.frames", 0, 2}, {root + "index/7/0-1.run", 4, runTailBytes + 4},
		{root + "index/7/1-2.map", 0, 10}, {root + "index/8/0-1.map", 0, 20},
	}, listPreloadedParts(directory, 59))
	PreloadFiles(t.Context(), directory, 59)
	PreloadFiles(t.Context(), fstest.MapFS{}, 59)
}
