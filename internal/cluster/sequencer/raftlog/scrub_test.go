package raftlog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestScrubRewritesOnlyDamagedFiles(t *testing.T) {
	for _, name := range []string{logFileName, snapshotFileName, endFileName} {
		fs := vfs.NewCrashableMem()
		log := openLog(t, fs)
		runScrubs := func() {
			for range 3 {
				log.env.Time += 2 * scrubInterval
				log.completeWrite()
			}
		}
		log.SetOnlyCopy(true)
		require.NoError(t, log.InstallSnapshot(Snapshot{Index: 1, Term: 1, Data: []byte("state")}))
		log.saveEntries(2, 1, 2)
		runScrubs()
		require.Zero(t, log.env.Probes["sequencer_log_repaired"])

		content, err := log.directory.readFile(name)
		require.NoError(t, err)
		content[len(content)-1]++
		log.overwriteFile(name, content)
		runScrubs()
		require.Equal(t, 1, log.env.Probes["sequencer_log_repaired"], name)
		reopened := openLog(t, fs.CrashClone(vfs.CrashCloneCfg{}))
		require.False(t, reopened.IsDamaged(), name)
		require.Equal(t, []uint64{1, 2}, reopened.listTerms())
	}
}
