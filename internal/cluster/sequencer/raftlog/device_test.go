package raftlog

import (
	"errors"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// openSimulatedLog returns a log with a snapshot, one entry and an end file.
func openSimulatedLog(t *testing.T, seed uint64) (testLog, *disk.Disk, *disk.Mount) {
	device := disk.New(rand.New(rand.NewPCG(seed, 0)))
	mount := device.Mount(func(bool) {})
	log := openLog(t, mount)
	log.SetOnlyCopy(true)
	require.NoError(t, log.InstallSnapshot(Snapshot{Index: 1, Term: 1, Data: []byte("state")}))
	log.saveEntries(2, 1)
	log.completeWrite()
	return log, device, mount
}

func (l testLog) runScrubs() {
	for range 3 {
		l.env.Time += 2 * scrubInterval
		l.completeWrite()
	}
}

func TestRestartAfterFailedSyncAcknowledgesOnlyDurableEntries(t *testing.T) {
	for seed := range uint64(20) {
		log, device, mount := openSimulatedLog(t, seed)
		log.saveEntries(3, 1)
		mount.FailsNextSync = true
		log.completeWrite()
		require.ErrorIs(t, log.env.Failure, syscall.EIO)

		restarted, isSynced := openLog(t, mount), false
		require.Equal(t, []uint64{1, 1}, restarted.listTerms(), "the page cache holds the second entry")
		restarted.SaveHardState(restarted.GetHardState())
		restarted.AfterSync(func() { isSynced = true })
		require.False(t, isSynced)
		restarted.completeWrite()
		require.True(t, isSynced)
		device.LosePower()
		require.Equal(t, []uint64{1, 1}, openLog(t, mount).listTerms())
	}
}

func TestScrubRepairsDamageBelowThePageCache(t *testing.T) {
	for _, name := range []string{logFileName, snapshotFileName, endFileName} {
		log, device, mount := openSimulatedLog(t, 1)
		require.NotEmpty(t, device.FlipBit(testDirectory+"/"+name))
		log.runScrubs()
		require.Equal(t, 1, log.env.Probes["sequencer_log_repaired"], name)
		device.LosePower()
		reopened := openLog(t, mount)
		require.False(t, reopened.IsDamaged(), name)
		require.Equal(t, []uint64{1}, reopened.listTerms())
	}
}

func TestShortageIsNeitherDamageNorFatal(t *testing.T) {
	for name, startShortage := range map[string]func(*disk.Disk){
		"quota":            func(device *disk.Disk) { device.Space = disk.SpaceOverQuota },
		"file descriptors": func(device *disk.Disk) { device.TransientError, device.TransientErrorPercent = syscall.EMFILE, 100 },
	} {
		log, device, mount := openSimulatedLog(t, 1)
		startShortage(device)
		log.runScrubs()
		require.Zero(t, log.env.Probes["sequencer_log_repaired"], name)
		isSynced := false
		require.NoError(t, log.InstallSnapshot(Snapshot{Index: 5, Term: 2}))
		log.AfterSync(func() { isSynced = true })
		log.completeWrite()
		require.False(t, isSynced, name)
		require.Equal(t, name == "quota", log.IsDiskFull())

		device.Space, device.TransientError = disk.SpaceSufficient, 0
		log.runScrubs()
		require.NoError(t, log.env.Failure, name)
		require.True(t, isSynced, name)
		device.LosePower()
		require.Equal(t, uint64(5), openLog(t, mount).GetSnapshot().Index)
	}
}

func TestDivergenceSurvivesPowerLoss(t *testing.T) {
	log, device, mount := openSimulatedLog(t, 1)
	require.ErrorContains(t, log.RecordDivergence(errors.New("entry 2 was replaced")), "entry 2 was replaced")
	device.LosePower()
	_, err := Open(log.env, mount, testDirectory)
	require.ErrorContains(t, err, "entry 2 was replaced")
}
