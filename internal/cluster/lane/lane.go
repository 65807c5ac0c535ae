// Package lane coordinates appends and reads. It holds no durable state.
//
// The unit of work is the epoch, not the append. An append is a row of a batch, which its caller's
// goroutine has encoded and hashed (batch.go). The stages own their state, and pass rows on:
//
//	intake     queues the rows, and delivers their results (intake.go)
//	contended  defers or refuses the rows that compete for a recently contended item (contention.go)
//	preparer   makes the waiting rows an epoch, stores its blocks on a majority of each partition,
//	           and checks keys and guards against committed history (prepare.go)
//	committer  holds the lease, and has the sequencer decide the prepared rows (commit.go)
//	chains     holds a prepared row back until those on which it depends are submitted (chains.go)
//	locks      holds the claims of chains, and the rows that wait for another writer's lock (locks.go)
//	reader     answers reads, counts and key lookups at a linearizable head (reader.go)
//
// An attempt is one row in one epoch, and has one sequence number. A row that must be stored again returns
// to the intake and becomes a new attempt, so no replica ever gets two versions of one. See journal/columnar-lane.md.
package lane

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// replicaTimeout bounds how long an operation waits for a lease, a head, a lookup or a quorum.
	replicaTimeout = translate.ReplicaTimeout
	// verdictTimeout bounds an append whose commit request is outstanding.
	verdictTimeout = 4 * time.Second
	// sweepInterval is the period of the checks of timeouts, and of the ranking of peers.
	sweepInterval = credit.Interval
)

// Config tunes a lane.
type Config struct {
	// FrameInterval is the least mean time between two frames of a busy lane to storage nodes. Fast commits shorten it by up to 2/5.
	FrameInterval time.Duration
	// MaxEpochWait bounds how long an incomplete epoch delays the next one, and its own complete rows.
	MaxEpochWait time.Duration
	// MaxEpochFrames bounds the frames of an epoch in a cluster with over twice as many storage nodes. 0 selects DefaultMaxEpochFrames.
	MaxEpochFrames int
	// KeepaliveInterval, unless 0, is the period of the messages that keep the connections of an idle node open.
	KeepaliveInterval time.Duration
}

// laneContext is all that the stages share.
type laneContext struct {
	env    machine.Environment
	config Config
	now    time.Duration
	// topology is nil until the first view.
	topology *topology
	history  knownHistory
	// otherNodes treats all other nodes as one peer. Replies of topology.zoneNodes do not count.
	otherNodes peerhealth.Health
	contended  contentionTable
}

// Lane is one gateway lane. It implements machine.Machine.
type Lane struct {
	laneContext
	// identity, keys and CallScopes are shared with the goroutines that submit calls.
	identity atomic.Pointer[identity]
	keys     *translate.KeyGenerator
	translate.CallScopes

	leader             leaderLink
	prober             prober
	lookups            lookupTable
	intake             intake
	preparer           preparer
	committer          committer
	chains             chainTable
	locks              lockTable
	reader             reader
	sweptAt, expiredAt time.Duration
}

// identity is what a request needs of the cluster before it enters the lane.
type identity struct {
	hasher    protocol.Hasher
	historyID string
	// lostPartitions has those whose replicas are mostly down, unless that holds for all.
	lostPartitions protocol.PartitionSet
	// setIndexes has the replica set of each partition.
	setIndexes []int
}

// New returns a lane that refuses calls until it receives a protocol.View.
func New(env machine.Environment, config Config) *Lane {
	config.MaxEpochFrames = cmp.Or(config.MaxEpochFrames, DefaultMaxEpochFrames)
	l := &Lane{laneContext: laneContext{env: env, config: config, now: env.Now()}}
	shared := &l.laneContext
	l.expiredAt = l.now - machine.MaxIdleDuration
	l.keys = translate.NewKeyGenerator(env.Random())
	// Request IDs start at a random number, so that a reply to an earlier process matches nothing.
	firstID := env.Random().Uint64()>>2 + 1
	l.leader, l.prober = leaderLink{laneContext: shared}, prober{laneContext: shared}
	l.lookups = lookupTable{laneContext: shared, lastID: firstID, byID: map[uint64]*lookup{}}
	l.intake = intake{laneContext: shared, locks: &l.locks}
	l.chains = newChainTable(shared, &l.preparer.ready)
	l.locks = lockTable{laneContext: shared, leader: &l.leader, chains: &l.chains, preparer: &l.preparer}
	l.locks.initializeTables(firstID)
	l.contended = contentionTable{laneContext: shared, intake: &l.intake, locks: &l.locks, items: map[protocol.Fingerprint]*contendedItem{}, retryClaims: map[uint64]*retryClaim{}}
	l.reader = reader{laneContext: shared, lookups: &l.lookups, contended: &l.contended, heads: headQueue{laneContext: shared, leader: &l.leader, sentID: firstID, answeredID: firstID}}
	l.preparer = preparer{laneContext: shared, intake: &l.intake, lookups: &l.lookups, reader: &l.reader, locks: &l.locks, deliveries: map[uint64]*delivery{}}
	l.preparer.longChecks = longChecker{laneContext: shared, intake: &l.intake, reader: &l.reader, ready: &l.preparer.ready}
	l.preparer.checks.frequencies = &l.reader.frequencies
	l.committer = committer{
		laneContext: shared, intake: &l.intake, preparer: &l.preparer, reader: &l.reader, leader: &l.leader, chains: &l.chains, locks: &l.locks, callScopes: &l.CallScopes,
	}
	return l
}

// Step implements machine.Machine.
func (l *Lane) Step(from protocol.Address, message protocol.Message) {
	l.now = l.env.Now()
	if from.Node != l.env.Address().Node && (l.topology == nil || !l.topology.zoneNodes[from.Node]) {
		l.otherNodes.RecordReply()
	}
	if view, isView := message.(*protocol.View); isView {
		l.installMap(view.Map)
		l.leader.handleView(view)
	}
	if l.topology == nil {
		return
	}
	switch message := message.(type) {
	case *protocol.NotLeader:
		l.leader.handleNotLeader(from.Node)
	case *protocol.UseRouter:
		l.leader.handleUseRouter(message)
	case *protocol.LeaseGrant:
		l.committer.handleLeaseGrant(from.Node, message)
	case *protocol.LeaseExpired:
		l.committer.handleLeaseExpired(message.Lease)
	case *protocol.VerdictBatch:
		if message.Map != nil {
			l.installMap(message.Map)
		}
		l.committer.handleVerdicts(from.Node, message)
	case *protocol.LockNotices:
		l.locks.handleNotices(message)
	case *protocol.HeadReply:
		if message.ID == routeProbeID {
			l.leader.handleProbeReply(from.Via)
		} else {
			l.reader.heads.handleReply(from.Node, message)
		}
	case *protocol.EpochReply:
		if router := l.topology.idleRouters[from.Via]; router != nil {
			router.RecordReply()
		}
		l.topology.recordReply(from.Node)
		l.topology.recordStallLevel(from.Node, message.StallLevel, l.now)
		if message.HasResults {
			l.lookups.handleReply(from.Node, message.ID, message, message.IsUnavailable)
		}
		if message.HasAcknowledgment {
			l.preparer.handleAcknowledgment(from.Node, message)
		}
	case *protocol.EventReply:
		l.topology.recordReply(from.Node)
		l.topology.recordStallLevel(from.Node, message.StallLevel, l.now)
		l.lookups.handleReply(from.Node, message.ID, message, message.Status == protocol.LookupUnavailable)
	}
}

// installMap adopts clusterMap if it is newer than the current map.
func (l *Lane) installMap(clusterMap *protocol.ClusterMap) {
	if l.topology != nil && clusterMap.Version <= l.topology.clusterMap.Version {
		return
	}
	previous := l.topology
	if l.topology = newTopology(clusterMap, previous, l.env.Address().Node); previous != nil && l.topology.layoutVersion != previous.layoutVersion {
		// The parked members whose quorums are void must be stored again together, not each after its dependency.
		l.preparer.visitMembers(l.chains.wakeMember)
	}
	l.topology.formRouteGroups(l.config.MaxEpochFrames, xxhash.Sum64String(string(l.env.Address().Node)))
	if l.usesRouters() {
		l.topology.addIdleRouters(previous, l.env.Address().Node)
	}
	l.topology.rankPeers(l.env.Random(), l.now)
	l.history.recordRestore(&clusterMap.Restore, l.env.WallTime())
	l.identity.Store(&identity{clusterMap.Hasher, l.topology.historyID, l.topology.findLostPartitions(), l.topology.listSetIndexes()})
}

// Flush implements machine.Machine.
func (l *Lane) Flush() {
	l.now = l.env.Now()
	if l.topology == nil {
		return
	}
	if l.now-l.sweptAt >= sweepInterval {
		l.sweptAt = l.now
		l.topology.rankPeers(l.env.Random(), l.now)
		l.intake.sweepRows()
		l.preparer.sweepEpochs()
		l.preparer.longChecks.sweepChecks()
		l.committer.sweepBatches()
		l.locks.sweepLocks()
		l.contended.sweepItems()
		l.prober.probeIfSilent()
	}
	if elapsed := l.now - l.expiredAt; elapsed >= machine.MaxIdleDuration {
		l.expiredAt = l.now
		l.chains.expireChains()
		l.contended.expireItems()
		l.committer.hotTags.publishRates(elapsed)
		clear(l.preparer.blocks.loadCounts)
		l.prober.keepLinksOpen(l.leader.announced)
	}
	l.lookups.hedgeLookups()
	l.reader.advanceRereads()
	answerDuplicates(&l.intake, &l.reader)
	l.contended.sendOverdueReplies()
	l.contended.resumeRows()
	l.preparer.startRechecks()
	l.preparer.releaseReadyRows()
	l.preparer.bypassLateRouters()
	isIdle := len(l.committer.batches)+len(l.preparer.incomplete)+len(l.preparer.ready)+l.lookups.openCount == 0
	isDue := l.preparer.isEpochDue(isIdle)
	if isDue {
		l.intake.acceptArrivals()
	}
	hasCommitted := l.committer.flushSession()
	// A busy lane lets head requests and reads share the frames of its appends.
	l.reader.heads.flushRequests(hasCommitted || isDue, l.committer.needsLeader())
	if isDue {
		l.preparer.startEpochs(isIdle)
	}
	if l.locks.flushOperations(isIdle); len(l.preparer.ready)+len(l.contended.resumed) > 0 {
		l.env.ScheduleFlush(l.now)
	}
	l.intake.deliverResults()
}

// GetIdleDuration implements machine.Idler.
func (l *Lane) GetIdleDuration() time.Duration {
	if l.committer.needsLeader() || l.lookups.openCount+len(l.lookups.unsent)+len(l.reader.heads.waiters)+len(l.reader.rereads) > 0 {
		return 0
	}
	return machine.MaxIdleDuration
}

// GetFenceToken returns a token for calls that begin afterwards, or zero. It is safe for concurrent use.
func (l *Lane) GetFenceToken() (token dcb.FenceToken) {
	if published := l.history.published.Load(); published != nil {
		token = *published
	}
	return token
}
