package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/contention"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/window"
)

const (
	// maxPipelinedEntries bounds the uncommitted entries before the leader lets the open command grow
	// instead. Under load an entry then shares its frames with the announcement that an earlier one committed.
	maxPipelinedEntries = 2
	// maxCommandBytes closes the open command regardless of the pipeline.
	maxCommandBytes = 128 << 10
	// batchHeaderBytes estimates the size of a batch without verdicts and commits.
	batchHeaderBytes = 16
	// At maxUncommittedEntries or maxPendingVerdicts, the leader drops requests
	// and suspends its own proposals until entries commit.
	maxUncommittedEntries = 4096
	maxPendingVerdicts    = 1 << 20
	// maintenanceInterval separates checks of leases, feeds, voters and the disk.
	maintenanceInterval = 100 * time.Millisecond
	// trimDelay is the least time for which the feed keeps a commit that one
	// replica lacks. It outlasts the interval between a replica's polls, so
	// only a replica that has failed or stalled must copy from a peer.
	trimDelay = 600 * time.Millisecond
)

// leader decides requests during one term. Its decider, leases and clusterMap
// are speculative: they equal what the state will be once every proposal and
// the open command have been applied. Nothing derived from them is sent before then.
type leader struct {
	env    machine.Environment
	member *member
	slots  *gatewaySlots
	state  *state
	term   uint64

	decider    decider
	leases     map[protocol.LeaseID]*leaderLease
	leaseIDs   map[uint64]protocol.LeaseID // by nonce
	clusterMap *protocol.ClusterMap

	// graceEndsAt is not 0 during the grace period of locks.
	graceEndsAt time.Duration
	// notifiedLeases may have unsent lock notices, which are due at noticesDueAt.
	notifiedLeases []protocol.LeaseID
	noticesDueAt   time.Duration

	// open accumulates the entry that will have nextIndex.
	open      command
	openBytes int
	nextIndex uint64
	// barrierIndex is the entry that the latest barrier waits for. It is proposed even if it is empty.
	barrierIndex uint64
	// proposedAt is the time of the latest proposal.
	proposedAt time.Duration
	// openCommits backs the commit lists of open. It and buffer are reused.
	openCommits commitList
	buffer      []byte
	// proposalDropped means that the speculative state is wrong. The leader
	// then proposes and answers nothing more, and is replaced in the next flush.
	proposalDropped bool

	// replies wait for their entries to be applied, in index order.
	replies             []pendingReply
	pendingVerdictCount int
	clocks              followerClocks

	heads           headRequests
	controller      *placement.Controller
	voters          voterChanges
	nextMaintenance deadline
	// sampledHead is renewed every trimDelay. delayedHead is its previous value.
	sampledHead, delayedHead uint64
	nextHeadSample           deadline
}

type pendingReply struct {
	index   uint64
	to      protocol.Address
	message protocol.Message
	// fenceIndexes is the argument of dateFences.
	fenceIndexes []uint64
}

// newLeader requires that m leads Raft and has applied its whole log.
func newLeader(m *member, slots *gatewaySlots) *leader {
	s, config := m.state, m.config
	l := &leader{
		env: m.env, member: m, slots: slots, state: s, term: s.applied.Term,
		decider: decider{
			env: m.env, window: window.New(s.head, config.WindowCapacity), fences: newFenceIndex(&s.keyFences),
			generation: m.getNextGeneration(), generationEnds: &s.generationEnds, importedThrough: s.head,
		},
		leases:     map[protocol.LeaseID]*leaderLease{},
		leaseIDs:   map[uint64]protocol.LeaseID{},
		clusterMap: s.clusterMap,
		clocks:     followerClocks{},
		open:       command{head: s.head, leaderNonce: generateNonce(m.env)},
		nextIndex:  s.applied.Index + 1,
		controller: placement.NewController(m.env, placement.ControllerConfig{
			Term: s.applied.Term, DownTimeout: config.DownTimeout, DeadTimeout: config.DeadTimeout, DownSince: s.downSince,
		}, s.clusterMap),
	}
	l.decider.window.ScanLimit, l.decider.locks = config.ScanLimit, contention.NewTable(lockHost{l})
	for index := range s.leases {
		l.trackLease(&s.leases[index])
		l.leases[s.leases[index].id].mayReclaim = true
	}
	l.graceEndsAt = l.env.Now() + maxGracePeriod
	l.decider.locks.SetGracePeriod(true)
	return l
}

func (l *leader) handleRequest(from protocol.Address, message protocol.Message) {
	if l.proposalDropped || l.isFromEarlierHistory(from) {
		return
	}
	switch message := message.(type) {
	case *protocol.CommitBatch:
		l.handleCommitBatch(from, message)
	case *protocol.LockBatch:
		l.handleLockBatch(from, message)
	case *protocol.LeaseRequest:
		l.handleLeaseRequest(from, message.Nonce)
	case *protocol.HeadRequest:
		l.heads.addRequest(from, message.ID)
	case *protocol.BarrierRequest:
		l.handleBarrierRequest(from, message.ID)
	case *protocol.RestoreChange:
		l.proposeRestoreChange(message)
	case *protocol.PurgeRequest:
		l.proposeMapChange(protocol.MapChange{Purge: message})
	default:
		l.controller.Step(from, message)
	}
}

// handleBarrierRequest answers after a commit. A ReadIndex would also succeed
// while the followers' disks are full or stalled.
func (l *leader) handleBarrierRequest(from protocol.Address, id uint64) {
	if !l.isOverloaded() {
		l.replies = append(l.replies, pendingReply{index: l.nextIndex, to: from, message: &protocol.Barrier{ID: id, Leader: l.env.Address().Node}})
		l.barrierIndex = l.nextIndex
	}
}

func (l *leader) countUncommittedEntries() uint64 { return l.nextIndex - 1 - l.state.applied.Index }

func (l *leader) isOverloaded() bool {
	return l.countUncommittedEntries() >= maxUncommittedEntries || l.pendingVerdictCount+len(l.replies) >= maxPendingVerdicts
}

// submitPendingWork passes the proposals and head requests of this flush to Raft.
func (l *leader) submitPendingWork() {
	for _, change := range l.controller.Flush(l.state.clusterMap) {
		l.proposeMapChange(change)
	}
	if l.nextMaintenance.renewIfDue(l.env.Now(), maintenanceInterval) && !l.isOverloaded() {
		l.expireLeases()
		l.trimFeeds()
		l.slots.measureLoad(l.clusterMap)
		l.maintainVoters()
	}
	// With many gateways a second entry would always be in flight, and double the frames of Raft.
	if count := l.countUncommittedEntries(); count == 0 || count < maxPipelinedEntries && !l.slots.isShared {
		l.proposeIfNotEmpty()
	}
	// While entries flow, the next one confirms the leadership for head requests too.
	if len(l.open.batches) == 0 && l.countUncommittedEntries() == 0 || l.env.Now()-l.proposedAt >= machine.TickInterval {
		l.heads.startRound(l.member)
	}
	l.decider.window.GrowIfDue(l.env.RunInBackground)
}

func (l *leader) proposeMapChange(change protocol.MapChange) {
	change.Nodes = placement.DropRefusedDrains(l.clusterMap, change.Nodes)
	changed := placement.Apply(l.clusterMap, change, l.nextIndex, l.decider.window.Head())
	if changed != l.clusterMap && !l.isOverloaded() {
		l.clusterMap, l.open.mapChange, l.open.restoreChange = changed, &change, newHistoriesRepair(changed)
		l.proposeCommand()
	}
}

func (l *leader) trimFeeds() {
	if l.nextHeadSample.renewIfDue(l.env.Now(), trimDelay) {
		l.delayedHead, l.sampledHead = l.sampledHead, l.state.head
	}
	l.open.trims = nil
	for index := range l.state.feed.partitions {
		partition := protocol.PartitionID(index)
		durable := min(l.controller.GetDurablePosition(partition), max(l.delayedHead, l.controller.GetLowestDurablePosition(partition)))
		if l.state.feed.canTrimThrough(partition, durable) {
			l.open.trims = append(l.open.trims, protocol.PartitionProgress{Partition: partition, Durable: durable})
		}
	}
}

func (l *leader) proposeIfNotEmpty() {
	if len(l.open.batches) > 0 || len(l.open.expired) > 0 || len(l.open.trims) > 0 || l.barrierIndex == l.nextIndex {
		l.proposeCommand()
	}
}

// proposeCommand proposes the open command and opens the next one.
func (l *leader) proposeCommand() {
	l.open.timestamp, l.proposedAt = max(l.open.timestamp, l.member.getTimestamp()), l.env.Now()
	l.open.fences, l.open.generation = l.decider.fences.closeGroup(), l.decider.generation
	if len(l.open.batches) > 0 {
		for _, request := range l.heads.takeWaiting() {
			l.replies = append(l.replies, pendingReply{index: l.nextIndex, to: request.from, message: &protocol.HeadReply{ID: request.id}})
		}
	}
	// Raft copies the data, so the buffer is reusable.
	l.buffer = l.state.encodeValue(l.buffer[:0], &l.open)
	l.proposeEntry(func() error { return l.member.node.Propose(l.buffer) })
	l.open, l.openBytes = command{head: l.decider.window.Head(), batches: l.open.batches[:0]}, 0
	l.openCommits = l.openCommits[:0]
}

// proposeEntry calls propose, which appends one entry, unless an earlier
// proposal was dropped: this one would then commit without its predecessor.
func (l *leader) proposeEntry(propose func() error) {
	if !l.proposalDropped && propose() != nil {
		l.env.Probe("sequencer_proposal_dropped")
		l.proposalDropped = true
	}
	l.nextIndex++
}

// releaseReplies sends the replies whose entries have been applied. The term
// must not have changed, so that those entries are this leader's.
func (l *leader) releaseReplies() {
	count := 0
	for ; count < len(l.replies) && l.replies[count].index <= l.state.applied.Index; count++ {
		reply := l.replies[count]
		switch message := reply.message.(type) {
		case *protocol.VerdictBatch:
			l.dateFences(&message.Verdicts, reply.fenceIndexes)
			l.releaseVerdicts(reply.to, message)
		case *protocol.HeadReply:
			message.Head, message.Restore, message.PurgeVersion = l.state.head, l.state.clusterMap.Restore, l.state.clusterMap.PurgeVersion
			l.env.Send(reply.to, message)
		case *protocol.LeaseGrant:
			message.Head = l.state.head
			l.env.Send(reply.to, message)
		case *protocol.Barrier:
			message.Index, message.Head, message.MapVersion = reply.index, l.state.head, l.state.clusterMap.Version
			l.env.Send(reply.to, message)
		}
	}
	l.replies = slices.Delete(l.replies, 0, count)
	l.heads.answerConfirmed(l.member)
}

// redirectClients tells each client with an unanswered request to resend it to successor.
func (l *leader) redirectClients(successor protocol.NodeID) {
	clients := l.heads.listClients()
	for _, reply := range l.replies {
		clients = append(clients, reply.to)
	}
	redirected := map[protocol.Address]bool{}
	for _, client := range clients {
		if !redirected[client] {
			redirected[client] = true
			l.env.Send(client, &protocol.NotLeader{Leader: successor})
		}
	}
}
