package simulation

import (
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/balance"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/forwarding"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

const (
	sequencerDirectory = "/sequencer"
	replicaDirectory   = "/replica"
	// changeLatencyDivisor relates the latency of other file operations to that of a sync.
	changeLatencyDivisor = 8
)

// process is one start of a node. It wires the machines as package node does.
type process struct {
	suspender
	cluster *cluster
	node    *node
	mount   *disk.Mount
	logger  *slog.Logger
	// seeds is the join setting at the start.
	seeds []protocol.NodeID

	// environments is indexed by actor, and nil for a role that the node lacks.
	environments []*environment
	agent        *membership.Agent
	sequencer    *sequencer.Sequencer
	replica      *blockstore.Store
	checker      *health.Checker
	lanes        []*gatewayLane
	clients      balance.Registry
	// routing is nil until an application uses the gateway.
	routing *routingService
	// tail is nil while the gateway has no subscriber that has caught up.
	tail *subscriptionTail
	// busyTimes advances only if a script adds to it.
	busyTimes balance.BusyTimes
	// view is the latest one that all machines have received.
	view *protocol.View

	tasks       []*task
	runningTask *task

	clockOffset    time.Duration
	hasClockJumped bool
	// changesUntilCrash, unless 0, counts down the file operations before a crash.
	changesUntilCrash int
}

// startProcess starts n, unless it runs or has been retired.
func (c *cluster) startProcess(n *node) {
	if n.process != nil || n.isRetired {
		return
	}
	c.writeTrace("%s starts", n.info.ID)
	p := &process{
		cluster: c, node: n, logger: c.logger.With("node", n.info.ID), clockOffset: -c.now,
		environments:      make([]*environment, int(protocol.ActorGateway)+c.settings.laneCount),
		changesUntilCrash: n.startupChangesUntilCrash,
	}
	p.mount = n.disk.Mount(p.interceptFileOperation)
	n.process, n.startupChangesUntilCrash = p, 0
	if err := p.createMachines(); err != nil {
		p.handleFailure(err)
	}
	p.scheduleWork(0, p.flushMachines)
}

func (p *process) createMachines() (err error) {
	settings, roles := &p.cluster.settings, p.node.info.Roles
	p.seeds = p.cluster.listSeeds()
	if roles&protocol.RoleSequencer != 0 {
		env, config := p.addEnvironment(protocol.ActorSequencer), settings.sequencer
		config.FS, config.Directory = p.mount, sequencerDirectory
		config.Seeds, config.IdentifySeed = p.cluster.listSeeds(), p.identifyRunningSeed
		if p.sequencer, err = sequencer.New(damageAuditor{env}, config); err != nil {
			return err
		}
		if err = p.sequencer.CheckSeeds(); err != nil {
			return err
		}
		env.machine = p.sequencer
	}
	if roles&protocol.RoleStorage != 0 {
		env, config := p.addEnvironment(protocol.ActorReplica), settings.replica
		config.FS, config.Directory = p.mount, replicaDirectory
		if p.replica, err = blockstore.New(damageAuditor{env}, config); err != nil {
			return err
		}
		env.machine = p.replica
	}
	for index := 0; index < settings.laneCount && roles&protocol.RoleGateway != 0; index++ {
		env := p.addEnvironment(protocol.ActorGateway + protocol.Actor(index))
		created := lane.New(env, settings.gateway)
		env.machine, p.lanes = created, append(p.lanes, &gatewayLane{Backend: lane.NewBackend(created, env.postStep, nil)})
	}
	env := p.addEnvironment(protocol.ActorRouter)
	env.machine = forwarding.NewRouter(env)
	env = p.addEnvironment(protocol.ActorMembership)
	p.agent = membership.New(env, membership.Config{Info: p.node.info, Seeds: p.cluster.listSeeds(), IdentifySeed: p.identifySeed, OnView: p.publishView})
	env.machine, p.checker = p.agent, health.New(env, p.takeSnapshot)
	p.agent.AttachMachine(p.checker)
	p.agent.AttachMachine(balance.New(env, balance.Config{
		Registry: &p.clients, CoreCount: 1,
		GetBusyTimes: func(bool) balance.BusyTimes { return p.busyTimes },
		IsReady:      func() bool { return len(p.lanes) > 0 },
		HandOver: func(successors []protocol.NodeID) {
			p.environments[protocol.ActorSequencer].postStep(func() { p.sequencer.StartHandoverTo(successors) })
		},
	}))
	return nil
}

func (p *process) addEnvironment(actor protocol.Actor) *environment {
	p.environments[actor] = &environment{process: p, actor: actor}
	return p.environments[actor]
}

func (p *process) publishView(view *protocol.View) {
	p.cluster.observeMap(view.Map)
	source := p.environments[protocol.ActorMembership]
	for _, env := range p.environments {
		if env != nil && env != source && env.actor != protocol.ActorRouter {
			env.postStep(func() { env.machine.Step(source.Address(), view) })
		}
	}
	p.scheduleWork(0, func() { p.view = view })
}

func (p *process) flushMachines() {
	for _, env := range p.environments {
		if env != nil && !p.hasEnded && env.Now() >= env.idleUntil {
			env.flushMachine()
		}
	}
	p.scheduleWork(machine.TickInterval, p.flushMachines)
}

func (p *process) scheduleWork(delay time.Duration, work func()) {
	p.cluster.scheduleAction(delay, func() { p.runUnlessSuspended(work) })
}

// interceptFileOperation crashes the process when that is due, and otherwise
// adds the disk's latency. File operations within a step take no time.
func (p *process) interceptFileOperation(isSync bool) {
	c := p.cluster
	if p.changesUntilCrash--; p.changesUntilCrash == 0 {
		c.crashAtFileOperation(p.node)
		return
	}
	latency := c.settings.syncLatency + p.node.extraSyncLatency
	if !isSync {
		latency /= changeLatencyDivisor
	}
	if p.runningTask != nil {
		p.runningTask.suspend(c.addJitter(latency))
	}
}

// handleFailure restarts a process that stopped itself, as a supervisor would.
func (p *process) handleFailure(err error) {
	switch {
	case p.hasEnded:
	case errors.Is(err, membership.ErrNewHistory):
		p.cluster.killProcess(p.node)
		p.cluster.scheduleAction(0, func() { p.cluster.startProcess(p.node) })
	case p.isInjectedDiskError(err):
		p.cluster.counters["stop after a disk error"]++
		p.cluster.restartNode(p.node, false)
	default:
		p.cluster.reportViolation("%s stopped: %w", p.node.info.ID, err)
	}
}

// checkReadiness returns nil if every role has recovered. The readiness endpoint demands more.
func (p *process) checkReadiness() error {
	if status := p.agent.Status(); p.view == nil || !status.Connected {
		return fmt.Errorf("%s has not joined: %+v", p.node.info.ID, status.Problems)
	}
	if p.sequencer != nil {
		if status := p.sequencer.Status(); !status.Ready || len(status.Warnings) > 0 {
			return fmt.Errorf("the sequencer of %s is not ready: %+v", p.node.info.ID, status)
		}
	}
	if p.replica != nil {
		if status := p.replica.Status(); !status.Ready {
			return fmt.Errorf("the replica of %s is not ready: %+v", p.node.info.ID, status)
		}
	}
	return nil
}
