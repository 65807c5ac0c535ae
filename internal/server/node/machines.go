package node

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/forwarding"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/cluster/transport"
)

const (
	// frameProcessorTime is the processor time of the machine that passes per frame from its lanes to storage nodes.
	// A frame and its reply take up to a fifth of that at each end. See journal/epochs.md.
	frameProcessorTime = 1300 * time.Microsecond
	maxEpochWait       = 5 * time.Millisecond
)

// actor is a machine with the loop that owns it. loop is nil if the node lacks the role.
type actor[Machine machine.Machine] struct {
	loop    *eventloop.Loop
	machine Machine
}

func startActor[Machine machine.Machine](n *Node, loop *eventloop.Loop, target Machine) actor[Machine] {
	loop.Start(target)
	n.addCleanup(loop.Stop)
	return actor[Machine]{loop: loop, machine: target}
}

func getActorName(id protocol.Actor) string {
	if id >= protocol.ActorGateway {
		return fmt.Sprintf("gateway%d", id-protocol.ActorGateway)
	}
	return [...]string{protocol.ActorMembership: "membership", protocol.ActorSequencer: "sequencer", protocol.ActorReplica: "replica", protocol.ActorRouter: "router"}[id]
}

// startMachines creates every loop first, so that messages and views queue for
// a machine that is still opening its files.
func (n *Node) startMachines() error {
	n.createLoops()
	n.identity.loop = n.loops[protocol.ActorMembership]
	nonce := rand.Uint64() | 1
	n.transport = transport.Start(transport.Config{
		Node:      n.info.ID,
		Listener:  n.listeners.peer,
		ClusterID: n.identity.ClusterID,
		Nonce:     nonce,
		Seeds:     n.config.Seeds,
		TLS:       n.credentials.newPeerTLS(),
		Logger:    n.config.Logger,
		Deliver:   n.deliverMessage,

		ReplyMemory: n.memory.Replies,

		Versions:            n.info.Versions,
		VersionStore:        n.versionMarker,
		UsesRawSyscalls:     true,
		OnLaterRegistration: n.reportLaterRegistration,
	})
	n.addCleanup(n.transport.Close)
	if n.runsReplica {
		n.startPreload()
	}
	if err := n.startSequencer(n.loops[protocol.ActorSequencer]); err != nil {
		return fmt.Errorf("open the sequencer: %w", err)
	}
	if err := n.startReplica(n.loops[protocol.ActorReplica]); err != nil {
		return fmt.Errorf("open the replica: %w", err)
	}
	routerLoop := n.loops[protocol.ActorRouter]
	startActor(n, routerLoop, forwarding.NewRouter(routerLoop))
	laneConfig := lane.Config{
		FrameInterval:     frameProcessorTime * time.Duration(n.config.LaneCount) / time.Duration(runtime.GOMAXPROCS(0)),
		MaxEpochWait:      maxEpochWait,
		KeepaliveInterval: transport.IdleTimeout * 2 / 3,
	}
	for _, loop := range n.loops[protocol.ActorGateway:] {
		n.lanes = append(n.lanes, startActor(n, loop, lane.New(loop, laneConfig)))
	}
	loop := n.loops[protocol.ActorMembership]
	threads := new(leaderThreads)
	n.addCleanup(threads.restoreDefault)
	onView := func(view *protocol.View) {
		threads.adoptView(view, n.info.ID)
		n.publishView(view)
	}
	agent := membership.New(loop, membership.Config{
		Info: n.info, ClusterID: n.identity.ClusterID, Seeds: n.listConfiguredSeeds(), OnView: onView,
		IdentifySeed: func(seed protocol.NodeID, done func([]protocol.NodeID)) {
			n.newSeedIdentifier(loop)(seed, protocol.SeedMajority, done)
		},
		Nonce: nonce, KnownPeers: n.identity.KnownPeers, KnownVoters: n.identity.KnownVoters,
		KnownVersion: n.identity.getKnownVersion(),
		Initializers: n.identity.Initializers, StoreInitializers: n.identity.storeInitializers,
		ChosenVoters: n.identity.ChosenVoters, StoreChosenVoters: n.identity.storeChosenVoters,
	})
	n.membership = startActor(n, loop, agent)
	return nil
}

func (n *Node) listConfiguredSeeds() (seeds []protocol.NodeID) {
	for _, seed := range n.config.Seeds {
		seeds = append(seeds, protocol.NodeID(seed))
	}
	slices.Sort(seeds)
	return slices.Compact(seeds)
}

// newSeedIdentifier returns the IdentifySeed function of the machine on loop.
func (n *Node) newSeedIdentifier(loop *eventloop.Loop) func(protocol.NodeID, protocol.SeedScope, func([]protocol.NodeID)) {
	return func(seed protocol.NodeID, scope protocol.SeedScope, done func([]protocol.NodeID)) {
		n.transport.IdentifySeed(seed, scope, func(nodes []protocol.NodeID) { loop.Post(func() { done(nodes) }) })
	}
}

func (n *Node) createLoops() {
	n.loops = make([]*eventloop.Loop, protocol.ActorGateway)
	n.loops[protocol.ActorMembership] = n.newLoop(protocol.ActorMembership)
	n.loops[protocol.ActorRouter] = n.newLoop(protocol.ActorRouter)
	if n.info.Roles&protocol.RoleSequencer != 0 {
		n.loops[protocol.ActorSequencer] = n.newLoop(protocol.ActorSequencer)
	}
	if n.runsReplica {
		n.loops[protocol.ActorReplica] = n.newLoop(protocol.ActorReplica)
	}
	if n.info.Roles&protocol.RoleGateway != 0 {
		for range n.config.LaneCount {
			n.loops = append(n.loops, n.newLoop(protocol.Actor(len(n.loops))))
		}
	}
}

func (n *Node) newLoop(id protocol.Actor) *eventloop.Loop {
	// No credit of this node covers the commit batches of other gateways. A loop holds the messages that it runs, and those that wait.
	maxLargeMessageBytes := 0
	if id == protocol.ActorSequencer {
		maxLargeMessageBytes = int(n.memory.OverheadBytes / 2)
	}
	return eventloop.New(eventloop.Config{
		Address: protocol.Address{Node: n.info.ID, Actor: id},
		Logger:  n.config.Logger.With("loop", getActorName(id)),
		Send: func(from protocol.Actor, to protocol.Address, message protocol.Message) {
			n.transport.Send(from, to, message)
		},
		OnProbe:   func(name string) { n.probes.WithLabelValues(name).Inc() },
		OnFailure: func(err error) { n.reportFailure(fmt.Errorf("%s: %w", getActorName(id), err)) },

		MaxLargeMessageBytes: maxLargeMessageBytes,
	})
}

func (n *Node) startSequencer(loop *eventloop.Loop) error {
	if loop == nil {
		return nil
	}
	opened, err := sequencer.New(loop, sequencer.Config{
		FS:             vfs.Default,
		Directory:      n.getPath("sequencer"),
		ClusterID:      n.identity.ClusterID,
		WindowCapacity: int(n.memory.ConflictWindowBytes / windowEventBytes),
		SnapshotBytes:  int(n.memory.SequencerLogBytes),
		DeadTimeout:    n.config.DeadTimeout,
		IsLogCurrent:   n.config.isSequencerLogCurrent,
		GetBusyTime:    loop.BusyTime,
		Seeds:          n.listConfiguredSeeds(),
		KnownVoters:    n.identity.KnownVoters,
		KnownPeers:     n.identity.KnownPeers,
		KnownVersion:   n.identity.getKnownVersion(),
		IdentifySeed:   n.newSeedIdentifier(loop),

		AdoptVersion:            n.versionMarker.AdoptVersion,
		GetPeerProcesses:        n.transport.GetPeerProcesses,
		HasSeveralInitialVoters: n.identity.HasSeveralInitialVoters,
	})
	if err == nil {
		n.closers = append(n.closers, opened.Close)
		err = opened.CheckSeeds()
	}
	if err == nil {
		n.transport.SetStoredMap(opened.GetAppliedMap())
		n.transport.SetStoredPeers(opened.GetStoredPeers())
		n.sequencer = startActor(n, loop, opened)
	}
	return err
}

func (n *Node) startPreload() {
	ctx, cancel := context.WithCancel(context.Background())
	var preload sync.WaitGroup
	preload.Go(func() { blockstore.PreloadFiles(ctx, os.DirFS(n.getPath("replica")), getCacheableLogBytes()) })
	n.addCleanup(func() {
		cancel()
		preload.Wait()
	})
}

func (n *Node) startReplica(loop *eventloop.Loop) error {
	if loop == nil {
		return nil
	}
	config := newStoreSizes(n.memory)
	config.FS, config.Directory, config.Sleep = vfs.Default, n.getPath("replica"), time.Sleep
	config.CacheableLogBytes, config.CoreCount = getCacheableLogBytes(), runtime.GOMAXPROCS(0)
	config.Index.MemoryBytes = cmp.Or(n.config.indexBytes, config.Index.MemoryBytes)
	config.Index.MaxOpenFiles, config.MaxOpenLogFiles = getOpenFileLimits()
	opened, err := conversion.NewStore(loop, config)
	if err == nil {
		n.closers = append(n.closers, opened.Close)
		n.replica = startActor(n, loop, opened)
	}
	return err
}

func (n *Node) deliverMessage(from protocol.Address, to protocol.Actor, message protocol.Message, size int) {
	if envelope, isEnvelope := message.(*protocol.Envelope); isEnvelope {
		forwarding.OpenEnvelope(n.info.ID, envelope, func(from protocol.Address, to protocol.Actor, message protocol.Message) {
			n.deliverToLoop(from, to, message, protocol.EstimateBytes(message))
		})
	} else {
		n.deliverToLoop(from, to, message, size)
	}
}

func (n *Node) deliverToLoop(from protocol.Address, to protocol.Actor, message protocol.Message, size int) {
	if int(to) >= len(n.loops) || n.loops[to] == nil {
		return
	}
	// Behind a backlog of requests, the followers' answers would miss the leader's quorum check.
	if _, isRaft := message.(*protocol.RaftMessage); isRaft {
		n.loops[to].DeliverUrgently(from, message, size)
	} else {
		n.loops[to].Deliver(from, message, size)
	}
}

// reportLaterRegistration follows the first view, and so the start of the sequencer.
func (n *Node) reportLaterRegistration(peer protocol.NodeID, incarnation uint64) {
	if loop := n.loops[protocol.ActorSequencer]; loop != nil {
		loop.Post(func() { n.sequencer.machine.RecordLaterRegistration(peer, incarnation) })
	}
}

// publishView runs as a step of the membership machine.
func (n *Node) publishView(view *protocol.View) {
	if n.versionMarker.AdoptVersion(view.Map.GetClusterVersion()) != nil {
		return // The node is stopping.
	}
	n.transport.SetClusterID(view.Map.ClusterID)
	n.renewBindingDeadline()
	// The API must know the cluster ID before any lane answers a call.
	n.view.Store(view)
	n.transport.SetView(view)
	for _, loop := range n.loops[protocol.ActorMembership+1:] {
		if loop != nil {
			loop.PostMessage(protocol.Address{Node: n.info.ID, Actor: protocol.ActorMembership}, view)
		}
	}
	n.identity.updateIdentity()
}
