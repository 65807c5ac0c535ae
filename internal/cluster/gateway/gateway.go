// Package gateway coordinates appends and reads. It holds no durable state.
//
// An append is stored on a majority of each of its partitions (prepare.go)
// while one replica per item checks committed history (check.go). One commit
// request then lets the sequencer check the rest and decide (commit.go). A read
// takes a linearizable head (head.go) and merges lookups at it (read.go).
package gateway

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/translate"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// replicaTimeout bounds how long an operation waits for a head, a lookup or
	// a quorum. It also bounds how long an abandoned record stays unfenced.
	replicaTimeout = translate.ReplicaTimeout
	// An append whose checks are still being answered gets another replicaTimeout,
	// on a Pipeline stream up to maxRenewalCount times. Its client gives up on a gateway after 20 s.
	maxRenewalCount = 4
	// verdictTimeout bounds an append whose commit request is outstanding.
	verdictTimeout = 4 * time.Second
	// sweepInterval is the period of the checks of late appends, and of the ranking of peers.
	sweepInterval = credit.Interval
	// expiryInterval is the period of the removal of idle soft state.
	expiryInterval = time.Second
)

// Config tunes how a lane batches.
type Config struct {
	// MinForwardedBytes is the size from which a prepare batch may be forwarded, by a lane that prepares as much per millisecond. 0 selects the default.
	MinForwardedBytes int
	// FrameInterval is the least mean time between two frames of a busy lane to storage nodes.
	FrameInterval time.Duration
	// MaxEpochWait bounds how long an incomplete epoch delays the next.
	MaxEpochWait time.Duration
	// KeepaliveInterval, unless 0, is the period of the messages that keep the connections of an idle node open.
	KeepaliveInterval time.Duration
}

// laneContext is all that the parts of a lane share. Each part owns the rest of its state.
type laneContext struct {
	env       machine.Environment
	config    Config
	now       time.Duration
	topology  topology
	isolation isolationDetector
	// storageProbe is used only in the first lane of a node.
	storageProbe storageProbe
}

// Gateway is one gateway lane. It implements machine.Machine.
type Gateway struct {
	laneContext

	// hasher, clusterID, CallScopes and keys are shared with the goroutines that submit calls.
	hasher    atomic.Pointer[protocol.Hasher]
	clusterID atomic.Pointer[string]
	translate.CallScopes
	keys *translate.KeyGenerator

	leader   leaderLink
	session  session
	heads    headQueue
	lookups  lookupTable
	prepares prepareTable
	epoch    epoch
	stages   stageRecorder

	forwards     forwardTable
	forwardTasks forwardTasks
	runningReads runningReads
	admission    admission
	// operationCount counts the unfinished calls.
	operationCount int

	// head is the highest position known to be committed.
	head uint64
	// verdictToken is the moment of the latest verdicts.
	verdictToken dcb.FenceToken
	// publishedToken is nil or the latest element of tokenHistory.
	publishedToken atomic.Pointer[dcb.FenceToken]
	tokenHistory   ring[learnedToken]
	// windowStart is the leader's last reported conflict window start.
	windowStart uint64

	// appends holds the unfinished appends by serial number, with nil for a
	// finished one. Its start is therefore the fence watermark.
	appends ring[*appendOperation]
	// sweepCursor is the first serial number that is younger than prepareResendDelay. appendDeadlines holds the earlier ones.
	sweepCursor     uint64
	appendDeadlines deadlineQueue
	// runnable holds the appends whose state changed since the last Flush.
	runnable  []*appendOperation
	chains    chainTable
	contended contentionTable
	hotTags   hotTagSampler
	locks     lockLink

	sweptAt, expiredAt time.Duration
	// The next keepalives are due at keepaliveAt, or once the map is newer than keepaliveMapVersion.
	keepaliveAt         time.Duration
	keepaliveMapVersion uint64
}

// New returns a gateway that refuses calls until it receives a protocol.View.
func New(env machine.Environment, config Config) *Gateway {
	config.MinForwardedBytes = cmp.Or(config.MinForwardedBytes, defaultMinForwardedBytes)
	g := &Gateway{
		laneContext: laneContext{env: env, config: config, now: env.Now()},
		keys:        translate.NewKeyGenerator(env.Random()),
		chains:      chainTable{},
		contended:   contentionTable{},
		admission:   newAdmission(),
	}
	// Request IDs start at a random number, so that a reply addressed to an
	// earlier process start matches nothing.
	firstID := env.Random().Uint64()>>2 + 1
	g.locks = newLockLink(firstID)
	g.lookups.scans.start = firstID
	g.lookups.largeOperations = largeOperations{}
	g.forwards.unanswered.start = firstID
	g.lookups.sharedTotals = map[totalRange]*sharedTotal{}
	g.heads.sentID, g.heads.answeredID = firstID, firstID
	g.prepares = prepareTable{lastID: firstID, batches: map[uint64]*prepareBatch{}}
	shared := &g.laneContext
	g.leader.laneContext, g.lookups.laneContext, g.prepares.laneContext, g.forwards.laneContext = shared, shared, shared, shared
	g.appends.start = 1
	g.expiredAt = g.now
	return g
}

// Step implements machine.Machine.
func (g *Gateway) Step(from protocol.Address, message protocol.Message) {
	g.now = g.env.Now()
	if from.Node != g.env.Address().Node {
		g.isolation.RecordReply()
	}
	if from.Actor == protocol.ActorReplica {
		if p := g.topology.peers[from.Node]; p != nil {
			p.hasAnswered = true
		}
	}
	switch message := message.(type) {
	case *protocol.View:
		g.handleView(message)
	case *protocol.NotLeader:
		g.leader.handleNotLeader(from.Node)
	case *protocol.UseRelay:
		g.leader.handleUseRelay(message.Follower)
	case *protocol.RelayReplies:
		g.handleRelayReplies(message)
	case *protocol.LeaseGrant:
		g.handleLeaseGrant(from.Node, message)
	case *protocol.LeaseExpired:
		g.handleLeaseExpired(message)
	case *protocol.VerdictBatch:
		g.handleVerdicts(from.Node, message)
	case *protocol.LockNotices:
		g.handleLockNotices(message)
	case *protocol.HeadReply:
		g.handleHeadReply(from.Node, message)
	case *protocol.PrepareReply:
		g.forwardTasks.collectPrepareReply(from.Node, message, g.now)
		g.handlePrepareReply(from.Node, message)
	case *protocol.LookupReply:
		g.forwardTasks.collectLookupResults(from.Node, message.Results, g.now)
		g.handleLookupResults(from.Node, message.Results)
	case *protocol.ForwardRequest:
		g.handleForwardRequest(from, message)
	case *protocol.ForwardReply:
		g.handleForwardReply(message)
	}
	g.recordFenceToken()
}

// Flush implements machine.Machine.
func (g *Gateway) Flush() {
	g.now = g.env.Now()
	if g.topology.clusterMap == nil {
		return
	}
	if g.now-g.sweptAt >= sweepInterval {
		g.sweptAt = g.now
		g.sweepLocks()
		g.sweepAppends()
		g.rankPeers()
		g.forwards.decayRates()
		g.probePeers()
		g.admission.adjustLimits(g.now)
	}
	if elapsed := g.now - g.expiredAt; elapsed >= expiryInterval {
		g.expiredAt = g.now
		g.expireChains()
		g.keepLinksOpen()
		g.expireContendedItems()
		g.hotTags.publishRates(elapsed)
	}
	g.sendOverdueReplies()
	g.hedgeLookups()
	g.advanceAppends()
	g.forwards.resendForwarded()
	g.sendForwardReplies()
	g.flushEpoch()
}

// GetIdleDuration implements machine.Idler.
func (g *Gateway) GetIdleDuration() time.Duration {
	if g.session.lease != 0 || g.locks.needsLease() || len(g.prepares.batches)+len(g.forwardTasks)+g.operationCount > 0 {
		return 0
	}
	return expiryInterval
}

// Status is a snapshot of a gateway lane.
type Status struct {
	// Ready is true once the lane knows the cluster map.
	Ready bool
	// IsIsolated is set while no other node answers the lane, or ProbeStorage reports that it is cut off.
	IsIsolated bool
	HotTags    []dcb.HotTag
	// Stages is indexed by Stage.
	Stages [stageCount]StageHistogram
}

// Status must be called as a step of the machine.
func (g *Gateway) Status() Status {
	isIsolated := g.isolation.isIsolated(g.now) || g.storageProbe.isCutOff()
	return Status{Ready: g.topology.clusterMap != nil, IsIsolated: isIsolated, HotTags: g.hotTags.published, Stages: g.stages.histograms}
}

// operation is the state that appends, reads and counts share.
type operation struct {
	startedAt time.Duration
	// answeredAt is the time of the latest lookup result.
	answeredAt time.Duration
	finished   bool
	// runsDuringRestore marks the operations of the Backup service, which alone may see an incomplete history.
	runsDuringRestore bool
	lifetime          lifetime
	// pendingScans counts the scans that have not delivered their last result.
	pendingScans int
}

func (o *operation) getOperation() *operation { return o }

// coordinator is an unfinished call.
type coordinator interface {
	getOperation() *operation
	// handleScanResult receives a LookupComplete or LookupPartial result.
	handleScanResult(g *Gateway, s *scan, result *protocol.LookupResult)
	// failOperation finishes the call because a peer did not answer or refused work.
	failOperation(g *Gateway, err *dcb.Error)
}
