package raftlog

import (
	"bytes"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"
)

// The sizes leave every length of padding, and entries of zeros or of the magic resemble padding or a header.
func TestEntriesOfEverySizeAreReplayed(t *testing.T) {
	for _, pattern := range []string{"\x00", frameMagic} {
		for size := range 600 {
			fs := vfs.NewCrashableMem()
			log := openLog(t, fs)
			log.SetOnlyCopy(true)
			for index, length := range []int{1, 100, size, 4096 - size, size} {
				data := bytes.Repeat([]byte(pattern), length)[:length]
				require.NoError(t, log.SaveEntries([]*raftpb.Entry{{Index: new(uint64(index + 1)), Term: new(uint64(1)), Data: data}}))
				log.completeWrite()

				reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
				entries, err := reopened.Entries(1, uint64(index+2), math.MaxUint64)
				require.NoError(t, err)
				require.False(t, reopened.IsDamaged(), "size %d", size)
				require.True(t, bytes.Equal(data, entries[index].GetData()), "size %d", size)
			}
		}
	}
}
