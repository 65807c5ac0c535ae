package recordlog

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/golden"
)

// The entries are random and fill whole blocks, because the output of the S2 encoder depends on the processor.
func TestFilesMatchTheirGoldenFile(t *testing.T) {
	fs, random := vfs.NewMem(), rand.NewChaCha8([32]byte{})
	log, err := Open(Config{FS: fs, Directory: "/", Salt: 1, SegmentBytes: 1 << 20, HasCompressedEntries: true}, 0)
	require.NoError(t, err)
	defer log.Close()
	for range 3 {
		for kind := range Kind(2) {
			payload := make([]byte, blockBytes/2-HeaderBytes)
			_, _ = random.Read(payload)
			log.Append(1+kind, nil, payload)
		}
		write := log.StartWrite()
		write.Run()
		require.NoError(t, log.FinishWrite(write))
		log.EndActiveSegment()
	}
	rewrite := log.StartRewrite(log.GetStartAddress(), Rewrite{Edit: func(entry Entry) ([]byte, bool) { return nil, entry.Kind == 2 }})
	rewrite.Run()
	require.NoError(t, log.FinishCompaction(rewrite))
	require.NoError(t, rewrite.RemoveOriginal())
	require.NoError(t, WriteCheckpoint(fs, "/checkpoint", []byte("payload")))
	golden.RequireEqual(t, "testdata/files-1.bin", golden.ReadFiles(t, fs, "/"))
}
