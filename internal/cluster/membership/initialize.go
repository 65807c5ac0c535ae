package membership

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// initializeTimeout bounds one call of Initialize.
	initializeTimeout = time.Minute
	// initializeRetryInterval is the time between resends of Discover and Bootstrap.
	initializeRetryInterval = 100 * time.Millisecond
	// queryWindow bounds the connections that the initializer opens at once. Each first answer
	// admits another query, and each initializeRetryInterval admits as many as were not answered in it.
	queryWindow = 32
	// peerReplyTimeout is how long a known node that is not needed for the
	// expected count may take to report an existing cluster.
	peerReplyTimeout = 2 * time.Second
)

// ErrAlreadyInitialized reports that a discovered node belongs to a cluster.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// initialization is a call of Initialize in progress.
type initialization struct {
	agent             *Agent
	partitionCount    int
	expectedNodeCount int
	done              func(clusterID uint64, err error)
	startedAt         time.Duration
	resendAt          time.Duration
	// replies has the latest answer of each node that has stated, during this call, that it knows of no cluster.
	replies map[protocol.NodeID]*protocol.DiscoverReply
	// seedIdentities has an entry for every seed of those nodes.
	seedIdentities map[protocol.NodeID]seedIdentity
	// lastFoundAt is when replies last grew.
	lastFoundAt time.Duration
	// unqueried are the remaining targets of the current round of queries.
	unqueried []protocol.NodeID
	// answerCount counts the first answers in the current initializeRetryInterval.
	answerCount int
	// initialMap is nil during discovery.
	initialMap *protocol.ClusterMap
	// uncheckedInitializers are the other initializers that have not answered since initialMap was chosen; see concurrent_initialization.go.
	uncheckedInitializers []protocol.NodeID
	// pendingVoters have not confirmed initialMap yet.
	pendingVoters []protocol.Voter
	// voterNonces holds the latest BootstrapReply.Nonce of each of them.
	voterNonces map[protocol.NodeID]uint64
}

// Initialize bootstraps a cluster once at least expectedNodeCount uninitialized
// nodes, this one included, have been discovered. It calls done once, possibly
// before it returns: with success when every initial voter has stored the
// first map. A call that is still discovering nodes is cancelled by the next.
func (a *Agent) Initialize(partitionCount, expectedNodeCount int, done func(clusterID uint64, err error)) {
	if err := a.checkInitialize(partitionCount, expectedNodeCount); err != nil {
		done(a.clusterID, err)
		return
	}
	if a.initialization != nil {
		a.finishInitialization(0, errors.New("initialization was replaced by a later request"))
	}
	a.initialization = &initialization{
		agent: a, partitionCount: partitionCount, expectedNodeCount: expectedNodeCount, done: done,
		startedAt: a.env.Now(), resendAt: distantPast, voterNonces: map[protocol.NodeID]uint64{},
		replies: map[protocol.NodeID]*protocol.DiscoverReply{}, seedIdentities: map[protocol.NodeID]seedIdentity{},
	}
}

// CancelInitialization ends a call of Initialize that is still discovering
// nodes. One that has sent its map continues, since a voter may have stored it.
func (a *Agent) CancelInitialization() {
	if a.initialization != nil && !a.isBootstrapping() {
		a.finishInitialization(0, errors.New("initialization was cancelled"))
	}
}

func (a *Agent) isBootstrapping() bool {
	return a.initialization != nil && a.initialization.initialMap != nil && len(a.initialization.uncheckedInitializers) == 0
}

func (a *Agent) checkInitialize(partitionCount, expectedNodeCount int) error {
	if a.clusterID != 0 || a.isBootstrapping() {
		return ErrAlreadyInitialized
	}
	if expectedNodeCount < 1 || expectedNodeCount > placement.MaxNodeCount {
		return fmt.Errorf("expected node count %d is outside 1 to %d", expectedNodeCount, placement.MaxNodeCount)
	}
	return placement.CheckPartitionCount(partitionCount)
}

func (a *Agent) finishInitialization(clusterID uint64, err error) {
	done := a.initialization.done
	a.initialization = nil
	done(clusterID, err)
}

func (a *Agent) recordDiscoveredNode(reply *protocol.DiscoverReply) {
	call := a.initialization
	if call == nil || reply.ClusterID != 0 || !reply.IncludesPeers || len(call.replies) >= placement.MaxNodeCount {
		return
	}
	if call.isMissing(reply.Info.ID) {
		call.lastFoundAt = a.env.Now()
		if len(call.unqueried) > 0 {
			call.answerCount++
			call.sendQueries(1)
		}
	}
	call.replies[reply.Info.ID] = reply
	for _, seed := range reply.Seeds {
		if _, isKnown := call.seedIdentities[seed]; !isKnown {
			call.seedIdentities[seed] = seedIdentity{}
		}
	}
	for _, id := range slices.Concat(reply.Peers, slices.Concat(reply.EarlierVoters...)) {
		a.addPeer(id)
	}
}

func (a *Agent) flushInitialization() {
	call, now := a.initialization, a.env.Now()
	switch {
	case call == nil:
	case a.clusterID != 0 && (call.initialMap == nil || call.initialMap.ClusterID != a.clusterID):
		a.finishInitialization(a.clusterID, ErrAlreadyInitialized)
	case now-call.startedAt >= initializeTimeout:
		a.finishInitialization(0, call.describeTimeout())
	case now >= call.resendAt && !a.awaitingSequencer:
		call.resendAt = now + initializeRetryInterval
		if call.initialMap == nil {
			call.discoverInitialNodes()
		} else {
			call.sendBootstrap()
		}
	}
}

func (call *initialization) describeTimeout() error {
	if len(call.uncheckedInitializers) > 0 {
		return fmt.Errorf("node %s began an initialization and did not answer within %v", call.uncheckedInitializers[0], initializeTimeout)
	}
	if call.initialMap != nil {
		return fmt.Errorf("initial voter %s did not answer within %v", call.pendingVoters[0].Node, initializeTimeout)
	}
	return fmt.Errorf("discovered %d of %d expected nodes within %v: check that each node is running and has a reachable seed",
		len(call.replies), call.expectedNodeCount, initializeTimeout)
}

// discoverInitialNodes queries the nodes that have not answered, and bootstraps the
// cluster once enough have.
func (call *initialization) discoverInitialNodes() {
	if len(call.unqueried) == 0 {
		call.startQueryRound()
	}
	call.sendQueries(max(queryWindow-call.answerCount, 0))
	call.answerCount = 0
}

func (call *initialization) sendQueries(maxCount int) {
	queryCount := min(len(call.unqueried), maxCount)
	for _, id := range call.unqueried[:queryCount] {
		call.agent.sendDiscover(id, true)
	}
	call.unqueried = call.unqueried[queryCount:]
}

func (call *initialization) startQueryRound() {
	a := call.agent
	a.recordDiscoveredNode(a.buildDiscoverReply(a.config.Info.ID, true))
	for _, seed := range slices.Sorted(maps.Keys(call.seedIdentities)) {
		call.identifySeed(seed)
	}
	now, peers := a.env.Now(), slices.Sorted(maps.Keys(a.discovery.peers))
	unanswered := slices.DeleteFunc(slices.Clone(peers), func(id protocol.NodeID) bool { return !call.isMissing(id) })
	if len(call.replies) >= call.expectedNodeCount && (len(unanswered) == 0 && call.hasFoundAllSeeds() || now-call.startedAt >= peerReplyTimeout) {
		if err := call.checkSeedQuorums(); err == nil {
			call.bootstrapCluster()
			return
		} else if now-call.lastFoundAt >= seedQuorumTimeout {
			a.finishInitialization(0, err)
			return
		}
	}
	// A node that starts late is known only to its own seed, which is usually
	// one of config.Seeds but may be any peer.
	targets := slices.Concat(unanswered, a.config.Seeds)
	if len(peers) > 0 {
		targets = append(targets, peers[a.env.Random().IntN(len(peers))])
	}
	slices.Sort(targets)
	call.unqueried = slices.Compact(targets)
}

func (call *initialization) bootstrapCluster() {
	random := call.agent.env.Random()
	hasher := protocol.Hasher{Secret: [2]uint64{random.Uint64(), random.Uint64()}, PartitionCount: uint16(call.partitionCount)}
	var nodes []protocol.NodeInfo
	for _, reply := range call.replies {
		nodes = append(nodes, reply.Info)
	}
	initialMap, err := placement.NewInitialMap(generateID(call.agent.env), hasher, nodes, call.listPreferredVoters()...)
	if err == nil {
		err = call.checkSingleCluster(initialMap.Voters)
	}
	if err != nil {
		call.agent.finishInitialization(0, err)
		return
	}
	call.initialMap, call.pendingVoters = initialMap, slices.Clone(initialMap.Voters)
	call.uncheckedInitializers = call.listOtherInitializers()
	call.sendBootstrap()
}

// listPreferredVoters keeps a voter of an earlier call, without which checkSingleCluster would refuse this one.
func (call *initialization) listPreferredVoters() []protocol.NodeID {
	for _, id := range slices.Sorted(maps.Keys(call.replies)) {
		if found := slices.DeleteFunc(slices.Concat(call.replies[id].EarlierVoters...), call.isMissing); len(found) > 0 {
			return found[:1]
		}
	}
	return nil
}

func (call *initialization) listVoterNodes() (nodes []protocol.NodeID) {
	for _, voter := range call.initialMap.Voters {
		nodes = append(nodes, voter.Node)
	}
	return nodes
}

// sendBootstrap asks the first voter alone until it confirms. Of two concurrent
// initializations of the same nodes, one is thus refused before it has
// claimed any voter.
func (call *initialization) sendBootstrap() {
	if len(call.uncheckedInitializers) > 0 {
		call.queryInitializers()
		return
	}
	if !call.storeChosenVoters() {
		return
	}
	voters := call.pendingVoters
	if len(voters) == len(call.initialMap.Voters) {
		voters = voters[:1]
	}
	for _, voter := range voters {
		call.agent.env.Send(protocol.GetSequencerAddress(voter.Node), &protocol.Bootstrap{Map: call.initialMap, Nonce: call.voterNonces[voter.Node]})
	}
}

func (a *Agent) recordInitialVoter(from protocol.NodeID, reply *protocol.BootstrapReply) {
	call, clusterID := a.initialization, reply.ClusterID
	if call == nil {
		return
	}
	index := slices.IndexFunc(call.pendingVoters, func(voter protocol.Voter) bool { return voter.Node == from })
	switch {
	case index < 0:
	case clusterID == 0:
		if call.voterNonces[from] != reply.Nonce {
			call.voterNonces[from], call.resendAt = reply.Nonce, distantPast
		}
	case clusterID != call.initialMap.ClusterID:
		a.finishInitialization(clusterID, fmt.Errorf("node %s belongs to cluster %016x: %w", from, clusterID, ErrAlreadyInitialized))
	case len(call.pendingVoters) == 1:
		a.acceptCluster(from, clusterID)
		a.finishInitialization(clusterID, nil)
	default:
		call.pendingVoters, call.resendAt = slices.Delete(call.pendingVoters, index, index+1), distantPast
	}
}
