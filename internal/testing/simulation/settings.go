package simulation

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
)

const (
	allRoles = protocol.RoleGateway | protocol.RoleSequencer | protocol.RoleStorage
	// One in largeClusterRarity clusters is large enough to use heartbeat relays.
	largeClusterRarity    = 200
	largeClusterNodeCount = 70
)

// settings are fixed for one simulation.
type settings struct {
	// nodeRoles has one element per initial node.
	nodeRoles        []protocol.Roles
	partitionCount   int
	laneCount        int
	gateway          lane.Config
	sequencer        sequencer.Config
	replica          blockstore.Config
	minFaultDuration time.Duration
	// trustsAcknowledgments spares a large scenario the search of the disks for each commit.
	trustsAcknowledgments bool

	// The remaining fields are means.
	networkLatency    time.Duration
	syncLatency       time.Duration
	flushDelay        time.Duration
	operationInterval time.Duration
	faultInterval     time.Duration
}

func repeatRoles(roles protocol.Roles, count int) []protocol.Roles {
	return slices.Repeat([]protocol.Roles{roles}, count)
}

// listSeparateRoles returns a cluster in which each node has one role.
func listSeparateRoles(sequencerCount, storageCount, gatewayCount int) []protocol.Roles {
	return slices.Concat(repeatRoles(protocol.RoleSequencer, sequencerCount),
		repeatRoles(protocol.RoleStorage, storageCount), repeatRoles(protocol.RoleGateway, gatewayCount))
}

// drawSettings mixes defaults, which are 0, with limits so small that a few
// hundred appends reach them.
func drawSettings(s *scheduler) settings {
	drawn := settings{
		nodeRoles:         repeatRoles(allRoles, drawElement(s.random, 1, 2, 3, 3, 3, 3, 3, 3, 4, 4, 4, 5, 5, 5, 6)),
		partitionCount:    drawElement(s.random, 1, 2, 3, 4, 8),
		laneCount:         drawElement(s.random, 1, 1, 2),
		sequencer:         drawSequencerConfig(s),
		replica:           drawReplicaConfig(s),
		minFaultDuration:  drawElement(s.random, 20*time.Millisecond, 20*time.Millisecond, 500*time.Millisecond),
		networkLatency:    s.drawDuration(100*time.Microsecond, 8*time.Millisecond),
		syncLatency:       s.drawDuration(200*time.Microsecond, 12*time.Millisecond),
		flushDelay:        s.drawDuration(10*time.Microsecond, time.Millisecond),
		operationInterval: s.drawDuration(25*time.Millisecond, 200*time.Millisecond),
		faultInterval:     s.drawDuration(150*time.Millisecond, 1200*time.Millisecond),
	}
	if s.drawOneIn(5) {
		drawn.nodeRoles = listSeparateRoles(3, drawElement(s.random, 3, 4, 5), 2)
	}
	if s.drawOneIn(largeClusterRarity) {
		drawn.nodeRoles = repeatRoles(allRoles, largeClusterNodeCount)
	}
	drawn.gateway = lane.Config{
		FrameInterval: drawElement(s.random, 0, 100*time.Microsecond, 3*time.Millisecond),
		MaxEpochWait:  drawElement(s.random, 0, 5*time.Millisecond),
		// A bound below the number of storage nodes makes epochs use routers. Another draw would change the timing of every scenario.
		MaxEpochFrames: []int{1, 2, 0, 0}[drawn.flushDelay%4],
	}
	return drawn
}

// simplifyCluster spends a simulation on the applications, which then commit most of the time.
func (drawn *settings) simplifyCluster(s *scheduler) {
	drawn.nodeRoles, drawn.partitionCount = repeatRoles(allRoles, drawElement(s.random, 1, 1, 3)), min(drawn.partitionCount, 2)
	drawn.replica = blockstore.Config{MemoryBytes: 1 << 20, SegmentBytes: 16 << 10}
	drawn.operationInterval, drawn.faultInterval = faultPhaseDuration/4, faultPhaseDuration/3
}

func drawSequencerConfig(s *scheduler) sequencer.Config {
	return sequencer.Config{
		WindowCapacity:     drawElement(s.random, 1, 4, 16, 64, 1024),
		ScanLimit:          drawElement[uint64](s.random, 30, 0),
		SnapshotInterval:   drawElement(s.random, 3, 16, 100, 0),
		SnapshotChunkBytes: drawElement(s.random, 100, 1000, 0),
		MaxFrameCommits:    drawElement(s.random, 2, 16, 0),
		MaxDirectGateways:  drawElement(s.random, 1, 0, 0),
		LeaseTimeout:       drawElement(s.random, 400*time.Millisecond, 0),
		DownTimeout:        drawElement(s.random, 1500*time.Millisecond, 0),
		DeadTimeout:        drawElement(s.random, 2*time.Second, 5*time.Second),
	}
}

func drawReplicaConfig(s *scheduler) blockstore.Config {
	return blockstore.Config{
		MemoryBytes:       drawElement[int64](s.random, 8<<10, 128<<10, 4<<20),
		SegmentBytes:      drawElement(s.random, 16<<10, 32<<10, 64<<10),
		MaxReplayBytes:    drawElement[uint64](s.random, 32<<10, 0, 0),
		MaxUnsyncedBytes:  drawElement[uint64](s.random, 6<<10, 0, 0),
		ScrubInterval:     drawElement(s.random, 0, time.Second),
		MaxPreparedRows:   drawElement(s.random, 64, 0, 0),
		MaxPendingCommits: drawElement(s.random, 4, 32, 0),
		MaxFeedLag:        drawElement[uint64](s.random, 16, 0, 0),
		MaxTransferBytes:  drawElement(s.random, 200, 2000, 0),
		MaxShortRead:      drawElement(s.random, 1, 1, 12, 0),
		PageSpanCount:     drawElement(s.random, 2, 16, 0),
		Index: entryindex.Config{
			MemoryBytes:      drawElement[int64](s.random, 6<<10, 24<<10, 0),
			MergeFanIn:       drawElement(s.random, 2, 3, 0),
			MaxRoutingTables: drawElement(s.random, 1, 2, 0),
			BlockBytes:       drawElement(s.random, 60, 240, 0),
			MaxScanPostings:  drawElement(s.random, 7, 50, 0),
		},
	}
}
