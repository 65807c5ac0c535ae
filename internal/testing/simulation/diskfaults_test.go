package simulation

import (
	"syscall"
	"testing"
	"time"

	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// restartAfterFailedLogSync lets the only storage node restart on an append that its page cache holds.
func restartAfterFailedLogSync(s scenario, space disk.Space) {
	storage := s.listReplicas(0)[0]
	for stopCount := 1; stopCount <= 5; stopCount++ {
		s.requireCommit(s.buildAppend("a"))
		s.advanceTime(time.Second)
		storage.process.mount.FailsNextSync, storage.process.mount.FailingSuffix = true, ".frames"
		s.submitAppend(s.getGateway().lanes[0], s.buildAppend("a"))
		// The supervisor may start the node again within one pollInterval.
		for deadline := s.now + recoveryTimeout; storage.process != nil && s.err == nil && s.now < deadline; {
			s.advanceTime(100 * time.Microsecond)
		}
		s.True(storage.process == nil, "expected that the storage node stops")
		storage.disk.Space = space
		s.startProcess(storage)
		for storage.process.view == nil && s.err == nil {
			s.advanceTime(100 * time.Microsecond)
		}
		storage.disk.Space = disk.SpaceSufficient
		s.waitUntilConverged()
		s.advanceTime(time.Second)
		s.restartNode(storage, true)
		s.startProcess(storage)
		s.waitUntilConverged()
	}
}

func TestRestartAfterFailedSyncAcknowledgesNothingFromThePageCache(t *testing.T) {
	runScenario(t, listSeparateRoles(1, 1, 1), func(s scenario) { restartAfterFailedLogSync(s, disk.SpaceSufficient) })
}

func TestRestartOnFullDiskAcknowledgesNothingFromThePageCache(t *testing.T) {
	runScenario(t, listSeparateRoles(1, 1, 1), func(s scenario) { restartAfterFailedLogSync(s, disk.SpaceExhausted) })
}

func TestScrubsFindDamageBelowThePageCache(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		// Only so small an index has files after these appends.
		s.settings.replica.Index.MemoryBytes = 6 << 10
		damaged := s.nodes[0]
		s.killProcess(damaged)
		s.startProcess(damaged)
		s.waitUntilConverged()
		for range 30 {
			s.requireCommit(s.buildAppend("a"))
		}
		s.advanceTime(65 * time.Second)
		damaged.hasFlippedBits = true
		store := s.getStoreDirectory()
		for _, scrubbed := range []struct{ prefix, probe string }{
			{sequencerDirectory, "sequencer_log_repaired"}, {store + "log", "blockstore.log_repaired"}, {store + "index", "blockstore.index_damaged"},
		} {
			s.Zero(s.counters[scrubbed.probe], "%s precedes the damage", scrubbed.probe)
			// Many bytes of the record log are garbage.
			for flipCount := 0; flipCount < 30 && s.counters[scrubbed.probe] == 0; flipCount++ {
				s.NotEmpty(damaged.disk.FlipBit(scrubbed.prefix))
				s.advanceTime(2 * time.Second)
			}
			s.Positive(s.counters[scrubbed.probe], scrubbed.probe)
		}
	})
}

func TestRunningNodesOutlastAShortageOfFileDescriptors(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.startClients()
		s.advanceTime(2 * time.Second)
		for _, n := range s.nodes {
			n.disk.TransientError, n.disk.TransientErrorPercent = syscall.EMFILE, 100
		}
		s.advanceTime(10 * time.Second)
		for _, n := range s.nodes {
			n.disk.TransientError = 0
		}
		s.Positive(s.counters["blockstore.disk_operation_repeated"])
		s.Zero(s.counters["stop after a disk error"])
	})
}

func TestExhaustedQuotaStopsNoNode(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		s.startClients()
		full := s.findLeader().disk
		full.Space = disk.SpaceOverQuota
		s.waitForCounter("sequencer_disk_full", 1)
		s.waitForCounter("blockstore.write_out_of_space", 1)
		full.Space = disk.SpaceSufficient
		s.Zero(s.counters["stop after a disk error"])
	})
}
