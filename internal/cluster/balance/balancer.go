// Package balance assigns clients to gateways by measured load, and moves
// clients and the leadership away from slow machines.
//
// The node of the sequencer leader works in rounds. Each round it sends a
// LoadProbe to the preferred gateways, of which there is a bounded number, and
// every voter sends one to the other voters. The reports give it, for one
// period and on one clock:
//
//   - each gateway's processor utilization and clients, from which it plans moves (plan.go);
//   - round trips and stalls (stall.go), from which it finds slow gateways and a better leader (delay.go).
//
// One node plans all moves, so two gateways never choose the same idle target.
// The next probe carries the resulting table, with which each gateway places new
// clients and names a fallback for the others (registry.go). See journal/balancing.md.
package balance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// RoundInterval is the time between two probes of one peer.
	RoundInterval = 200 * time.Millisecond
	// maxRoundLateness keeps a process that was paused from starting several rounds at once.
	maxRoundLateness = RoundInterval / 2
	// reportTimeout is the age at which a peer's latest report no longer counts.
	reportTimeout = 3 * RoundInterval
	// tableTimeout is how long a gateway uses a table. It outlasts an election.
	tableTimeout = placement.DefaultDownTimeout
	// maxTablePartSize bounds the gateways that learn each other's load. The leader's traffic would otherwise grow with the square of their number.
	maxTablePartSize = 48
)

// Config configures a Balancer. Its functions must not block.
type Config struct {
	Registry  *Registry
	CoreCount int
	// GetBusyTimes leaves BusyTimes.Machine and Stolen 0 unless includesMachine is set.
	GetBusyTimes func(includesMachine bool) BusyTimes
	// IsReady reports whether the node accepts clients.
	IsReady func() bool
	// HandOver asks the local sequencer to pass the leadership to one of successors, best first.
	HandOver func(successors []protocol.NodeID)
}

// Balancer is the balancing machine of one process, attached to its
// membership agent. It has no durable state.
type Balancer struct {
	env    machine.Environment
	config Config
	// view is nil until the process has registered.
	view *protocol.View
	// voters are the other voters if this node votes, and gateways the preferred gateways if it leads.
	voters, gateways []protocol.NodeID
	// peers has an entry for each of voters and gateways.
	peers map[protocol.NodeID]*peer

	// roundStartedAt is when the round was due. Round trips count from then, since a
	// starved process sends late, but often gets its answers within the same time slice.
	roundStartedAt time.Duration
	// isRoundOpen is set until the leader has acted on the reports of the round.
	isRoundOpen bool
	// table is the latest one that this node has built or received. The leader's probes carry it.
	table          []protocol.GatewayLoad
	tableExpiresAt time.Duration
	// mayLeadAt follows this node's latest handover by slownessPenalty.
	mayLeadAt time.Duration

	meter loadMeter
	// stalls runs while this node leads, or the leader probes it. leaderStalls has its samples since this node became the leader.
	stalls       stallMeter
	leaderStalls stallAverage
	// ownsMachine reports whether no other node of the map shares the machine. Nodes that nobody probes never evaluate it.
	ownsMachine func() bool
}

// peer is what this node knows of a node that it probes.
type peer struct {
	// report answers the latest answered probe. reportedAt is 0 until there is one.
	report     protocol.LoadReport
	reportedAt time.Duration
	roundTrips delayWindow
	// stalls is 0 unless this node leads, since only the leader's probes ask for them.
	stalls stallAverage
	// slowUntil is when a gateway stops counting as slow.
	slowUntil time.Duration
	// mayReturnEarlyAt follows an early end of slowUntil by twice slownessPenalty.
	mayReturnEarlyAt time.Duration
	// Until settledAt the reports do not yet reflect a move, and planned replaces them.
	settledAt time.Duration
	planned   protocol.GatewayLoad
}

// New returns a balancer that does nothing until it has a view.
func New(env machine.Environment, config Config) *Balancer {
	return &Balancer{env: env, config: config, peers: map[protocol.NodeID]*peer{}}
}

// Step implements machine.Machine.
func (b *Balancer) Step(from protocol.Address, message protocol.Message) {
	if view, isView := message.(*protocol.View); isView {
		b.adoptView(view)
	} else if b.view == nil {
		return
	}
	switch message := message.(type) {
	case *protocol.LoadProbe:
		b.handleProbe(from, message)
	case *protocol.LoadReport:
		b.handleReport(from.Node, message)
	case *protocol.ClientMoves:
		for _, move := range message.Moves {
			if target := b.view.Map.FindNode(move.Target); target != nil {
				b.config.Registry.moveClient(move.ClientID, target.GRPCAddress, b.env.Now())
			}
		}
	}
}

// Flush implements machine.Machine.
func (b *Balancer) Flush() {
	now := b.env.Now()
	if b.table != nil && now >= b.tableExpiresAt {
		b.adoptTable(nil)
	}
	isDue := len(b.peers) > 0 && now >= b.roundStartedAt+RoundInterval
	if b.isRoundOpen && (isDue || b.hasAllReports()) {
		b.isRoundOpen = false
		b.markSlowGateways()
		b.balanceGateways()
		b.handOverIfSlow()
	}
	if isDue {
		b.startRound()
	}
	if len(b.peers) > 0 {
		b.env.ScheduleFlush(b.roundStartedAt + RoundInterval)
	}
	if b.stalls.addSamples(now); b.stalls.isRunning() {
		b.env.ScheduleFlush(b.stalls.dueAt)
	}
}

// GetIdleDuration implements machine.Idler.
func (b *Balancer) GetIdleDuration() time.Duration { return machine.MaxIdleDuration }

func (b *Balancer) getNodeID() protocol.NodeID { return b.env.Address().Node }

func (b *Balancer) sendToNode(id protocol.NodeID, message protocol.Message) {
	b.env.Send(protocol.Address{Node: id, Actor: protocol.ActorMembership}, message)
}

func (b *Balancer) adoptView(view *protocol.View) {
	wasLeading := len(b.gateways) > 0
	b.view, b.voters, b.gateways = view, nil, nil
	b.ownsMachine = sync.OnceValue(func() bool { return isOnlyNodeOnMachine(view.Map, b.getNodeID()) })
	isVoter := false
	for _, voter := range view.Map.Voters {
		if voter.Node == b.getNodeID() {
			isVoter = !voter.Learner
		} else if !voter.Learner {
			b.voters = append(b.voters, voter.Node)
		}
	}
	if !isVoter {
		b.voters = nil
	}
	if view.Leader == b.getNodeID() && len(view.Map.Nodes) > 1 {
		b.gateways = placement.ChoosePreferredGateways(view.Map, view.Leader)
	} else {
		b.isRoundOpen = false
	}
	previous := b.peers
	b.peers = map[protocol.NodeID]*peer{}
	for _, id := range slices.Concat(b.voters, b.gateways) {
		if b.peers[id] = previous[id]; previous[id] == nil {
			b.peers[id] = &peer{}
		}
	}
	if !wasLeading && len(b.gateways) > 0 {
		b.leaderStalls = stallAverage{}
		b.inheritSlowGateways()
	}
}

// inheritSlowGateways keeps the judgments of the previous leader.
func (b *Balancer) inheritSlowGateways() {
	for _, gateway := range b.table {
		if p := b.peers[gateway.Node]; p != nil && gateway.IsSlow {
			p.slowUntil = b.env.Now() + slownessPenalty
		}
	}
}

func (b *Balancer) startRound() {
	b.roundStartedAt = max(b.roundStartedAt+RoundInterval, b.env.Now()-maxRoundLateness)
	b.measureLoad()
	if b.isRoundOpen = len(b.gateways) > 0; b.isRoundOpen {
		b.leaderStalls.addSample(b.takeStallDelay())
	}
	probes := make([]protocol.LoadProbe, max(1, (len(b.gateways)+maxTablePartSize-1)/maxTablePartSize))
	getPartIndex := func(id protocol.NodeID) int {
		index, _ := slices.BinarySearch(b.gateways, id)
		return index % len(probes)
	}
	for index := range probes {
		if probes[index].SentAt = b.roundStartedAt; b.isRoundOpen {
			probes[index].Gateways = slices.DeleteFunc(slices.Clone(b.table), func(g protocol.GatewayLoad) bool { return !g.IsSlow && getPartIndex(g.Node) != index })
		}
	}
	for _, id := range slices.Sorted(maps.Keys(b.peers)) {
		b.sendToNode(id, &probes[getPartIndex(id)])
	}
}

// hasAllReports ignores the gateways that are slow or have stopped answering, so that they delay no move.
func (b *Balancer) hasAllReports() bool {
	return !slices.ContainsFunc(b.gateways, func(id protocol.NodeID) bool {
		p := b.peers[id]
		return b.isResponsive(p) && b.env.Now() >= p.slowUntil && p.report.ProbeSentAt != b.roundStartedAt
	}) && slices.ContainsFunc(b.gateways, func(id protocol.NodeID) bool { return b.isResponsive(b.peers[id]) })
}

func (b *Balancer) isResponsive(p *peer) bool {
	return p.reportedAt != 0 && b.env.Now()-p.reportedAt < reportTimeout
}

func (b *Balancer) handleProbe(from protocol.Address, probe *protocol.LoadProbe) {
	if len(probe.Gateways) > 0 && len(b.gateways) == 0 {
		b.adoptTable(probe.Gateways)
	}
	report := &protocol.LoadReport{ProbeSentAt: probe.SentAt, CoreCount: uint32(b.config.CoreCount)}
	if from.Node == b.view.Leader {
		b.measureLoad()
		report.Utilization, report.MachineUtilization, report.IsReady = b.meter.process, b.meter.machine, b.config.IsReady()
		report.ClientCount, report.Clients = b.config.Registry.sampleClients(report.GetLoad(), b.env.Now())
		if from.Node != b.getNodeID() {
			report.StallDelay = b.takeStallDelay()
		}
		quorumDelay, isKnown := b.estimateQuorumDelay()
		report.QuorumDelay, report.CanLead = quorumDelay.high, isKnown && b.env.Now() >= b.mayLeadAt
	}
	b.env.Send(from, report)
}

func (b *Balancer) adoptTable(table []protocol.GatewayLoad) {
	gateways, own := make([]Gateway, 0, len(table)), b.view.Map.FindNode(b.getNodeID())
	for _, load := range table {
		if node := b.view.Map.FindNode(load.Node); node != nil {
			gateways = append(gateways, Gateway{GatewayLoad: load, Address: node.GRPCAddress, IsLocal: node == own, SharesZone: own != nil && node.Zone == own.Zone})
		}
	}
	b.table, b.tableExpiresAt = table, b.env.Now()+tableTimeout
	b.config.Registry.setGateways(gateways)
}

func (b *Balancer) handleReport(from protocol.NodeID, report *protocol.LoadReport) {
	p, now := b.peers[from], b.env.Now()
	// A report from the future answers an earlier process.
	if p == nil || report.ProbeSentAt > now || b.isResponsive(p) && report.ProbeSentAt <= p.report.ProbeSentAt {
		return
	}
	p.report, p.reportedAt = *report, now
	p.roundTrips.addSample(now-report.ProbeSentAt, b.roundStartedAt)
	p.stalls.addSample(report.StallDelay)
}

// balanceGateways plans and sends the moves of one round, and builds the table.
func (b *Balancer) balanceGateways() {
	now := b.env.Now()
	var gateways []*plannedGateway
	for _, id := range b.gateways {
		p := b.peers[id]
		isSlow := now < p.slowUntil
		if !isSlow && (!b.isResponsive(p) || !p.report.IsReady) {
			continue
		}
		gateway := &plannedGateway{GatewayLoad: p.planned, isSettling: true}
		if now >= p.settledAt {
			gateway = &plannedGateway{coreCount: p.report.CoreCount, clients: slices.Clone(p.report.Clients)}
			gateway.Utilization, gateway.ClientCount = p.report.GetLoad(), p.report.ClientCount
		}
		gateway.Node, gateway.IsSlow = id, isSlow
		gateways = append(gateways, gateway)
	}
	if planMoves(gateways); lacksCapacity(gateways) {
		b.readmitGateway()
	}
	table := make([]protocol.GatewayLoad, len(gateways))
	for index, gateway := range gateways {
		table[index] = gateway.GatewayLoad
		if p := b.peers[gateway.Node]; gateway.isTarget || len(gateway.moves) > 0 {
			p.planned, p.settledAt = gateway.GatewayLoad, b.roundStartedAt+settlingTime
		}
		if len(gateway.moves) > 0 {
			b.env.Probe("balance.clients_moved")
			b.sendToNode(gateway.Node, &protocol.ClientMoves{Moves: gateway.moves})
		}
	}
	b.adoptTable(table)
}
