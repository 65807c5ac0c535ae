package membership

import (
	"maps"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// relay batches other nodes' heartbeats into the agent's own, and forwards map
// updates to those nodes.
type relay struct {
	publisher *placement.Publisher
	// batch has a key for each node heard since the agent's previous heartbeat.
	// The value is that node's registration, or nil.
	batch map[protocol.NodeID]*protocol.Register
	// progress holds the reports received since then, the agent's own too.
	progress map[protocol.NodeID]protocol.ProgressReport
	// tokenBindings are the offers received since then.
	tokenBindings protocol.TokenBindings
}

func newRelay(env machine.Environment) relay {
	return relay{
		publisher: placement.NewPublisher(env),
		batch:     map[protocol.NodeID]*protocol.Register{},
		progress:  map[protocol.NodeID]protocol.ProgressReport{},
	}
}

// relayHeartbeat answers only while the leader itself answers this agent. The
// sender otherwise fails over, and relays with different maps form no cycle.
func (a *Agent) relayHeartbeat(from protocol.NodeID, heartbeat *protocol.Heartbeat) {
	if !a.isUpstreamResponsive() || a.upstream.address.Actor != protocol.ActorSequencer || len(a.relay.batch) >= placement.MaxNodeCount {
		return
	}
	a.relay.batch[from] = nil
	for index := range heartbeat.Registrations {
		if registration := &heartbeat.Registrations[index]; registration.Info.ID == from {
			a.relay.batch[from], a.upstream.urgent = registration, true
		}
	}
	for _, progress := range heartbeat.Progress {
		if progress.Node == from {
			a.relay.progress[from] = progress.Report
		}
	}
	if len(heartbeat.TokenBindings) > 0 {
		a.relay.tokenBindings, a.upstream.urgent = a.relay.tokenBindings.AddBindings(heartbeat.TokenBindings), true
	}
	a.relay.publisher.AnswerHeartbeat(from, heartbeat.MapVersion)
}

func (r *relay) moveBatchTo(heartbeat *protocol.Heartbeat) {
	heartbeat.Relayed = slices.Sorted(maps.Keys(r.batch))
	for _, id := range heartbeat.Relayed {
		if registration := r.batch[id]; registration != nil {
			heartbeat.Registrations = append(heartbeat.Registrations, *registration)
		}
	}
	for _, id := range slices.Sorted(maps.Keys(r.progress)) {
		heartbeat.Progress = append(heartbeat.Progress, protocol.NodeProgress{Node: id, Report: r.progress[id]})
	}
	heartbeat.TokenBindings, r.tokenBindings = r.tokenBindings, nil
	clear(r.batch)
	clear(r.progress)
}
