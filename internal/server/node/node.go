// Package node wires the state machines, the transport and the public API into
// one running node.
package node

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/cluster/transport"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/monitoring"
	"github.com/wildgate/tagstore/internal/server/standby"
)

// Node is a running node.
type Node struct {
	config      Config
	info        protocol.NodeInfo
	credentials credentials
	listeners   listeners
	transport   *transport.Transport
	probes      *prometheus.CounterVec
	deciders    *monitoring.Registry
	// listEndpoints lets a test compare the HTTP routes with docs/openapi.yaml.
	listEndpoints func() []string

	memory *memory.Plan

	// loops is indexed by actor, with nil for a role that the node lacks.
	loops      []*eventloop.Loop
	membership actor[*membership.Agent]
	sequencer  actor[*sequencer.Sequencer]
	replica    actor[*conversion.Store]
	checker    *health.Checker
	lanes      []actor[*lane.Lane]
	// view is nil until the node has registered.
	view atomic.Pointer[protocol.View]
	// bindingDeadline ends the waits of admitTokenBinding.
	bindingDeadline atomic.Pointer[time.Time]

	// follower is nil without the gateway role.
	follower atomic.Pointer[standby.Follower]

	versionMarker *versionMarker
	identity      identityStore

	failures chan error
	// historyChanges is separate from failures, so that it never displaces a fatal error.
	historyChanges chan error
	stopping       atomic.Bool
	stopOnce       sync.Once
	// closers run in reverse order.
	closers []func() error
	// runsReplica is also set for a node that has lost the storage role. It serves its replicas until they have moved, and then removes their events.
	runsReplica bool
}

// Start opens the data directory and the listeners, and begins to join the
// cluster. It never bootstraps one.
func Start(config Config) (*Node, error) {
	roles, err := parseRoles(config.Roles)
	if err := errors.Join(err, config.validateSettings()); err != nil {
		return nil, err
	}
	runsReplica := roles&protocol.RoleStorage != 0 || hasReplicaFiles(config.DataDirectory)
	n := &Node{
		runsReplica:    runsReplica,
		config:         config,
		memory:         memory.NewPlan(config.MemoryBytes, memory.Roles{HasStorage: runsReplica, HasSequencer: roles&protocol.RoleSequencer != 0}),
		info:           protocol.NodeInfo{Zone: config.Zone, Machine: config.Machine, Roles: roles, Release: config.Version, Versions: protocol.SupportedVersions, CoreCount: uint32(runtime.GOMAXPROCS(0))},
		probes:         newProbeCounter(),
		deciders:       monitoring.NewRegistry(),
		failures:       make(chan error, 1),
		historyChanges: make(chan error, 1),
	}
	n.credentials.config, n.credentials.getClusterBindings = &n.config, n.getTokenBindings
	for _, runPhase := range []func() error{n.credentials.loadFiles, n.openListeners, n.openDataDirectory, n.startMachines, n.startChecker, n.startServers} {
		if err := runPhase(); err != nil {
			return nil, errors.Join(err, n.Stop())
		}
	}
	config.Logger.Info("node started", "node", n.info.ID, "http", n.info.HTTPAddress, "grpc", n.info.GRPCAddress,
		"roles", roles.ListNames(), "version", config.Version)
	return n, nil
}

// Info returns the node's advertised addresses, labels and roles.
func (n *Node) Info() protocol.NodeInfo { return n.info }

// Failures delivers the first fatal error. The receiver must end the process or call Stop.
func (n *Node) Failures() <-chan error { return n.failures }

func (n *Node) reportFailure(err error) {
	receiver := n.failures
	if errors.Is(err, membership.ErrNewHistory) {
		receiver = n.historyChanges
	}
	select {
	case receiver <- err:
	default:
	}
}

// Stop answers the calls in flight, then ends the machines and closes the files.
func (n *Node) Stop() (err error) {
	n.stopOnce.Do(func() {
		n.stopping.Store(true)
		n.handOverLeadership()
		for _, closer := range slices.Backward(n.closers) {
			err = errors.Join(err, closer())
		}
	})
	return err
}

func (n *Node) addCleanup(cleanup func()) {
	n.closers = append(n.closers, func() error {
		cleanup()
		return nil
	})
}
