package raftlog

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestCrashDuringAResetLeavesNoDamageAndNoEntryOfTheOldSnapshot(t *testing.T) {
	for _, hasNewSnapshot := range []bool{false, true} {
		t.Run(fmt.Sprint("hasNewSnapshot=", hasNewSnapshot), func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			var crashImages []vfs.FS
			log := openLog(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				crashImages = append(crashImages, fs.CrashClone(vfs.CrashCloneCfg{}))
				return nil
			})))
			require.NoError(t, log.InstallSnapshot(Snapshot{Index: 1, Term: 1, Data: []byte("old")}))
			log.saveEntries(2, 2)
			log.SaveHardState(HardState{Term: 2, Commit: 1})
			log.completeWrite()

			require.True(t, log.ResetIfIdle())
			if hasNewSnapshot {
				require.NoError(t, log.InstallSnapshot(Snapshot{Index: 1, Term: 1, Data: []byte("new")}))
			}
			log.completeWrite()
			require.Equal(t, log.GetSnapshot(), openLog(t, fs).GetSnapshot())

			for index, image := range append(crashImages, fs) {
				reopened := openLog(t, image)
				require.False(t, reopened.IsDamaged(), "crash before operation %d", index)
				if string(reopened.GetSnapshot().Data) != "old" {
					require.Empty(t, reopened.listTerms(), "crash before operation %d", index)
				}
			}
		})
	}
}
