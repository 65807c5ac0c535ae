package membership

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// failoverTimeout is the time without an answer after which heartbeats go
	// to every known contact. It tolerates one lost heartbeat.
	failoverTimeout = placement.HeartbeatInterval * 5 / 2
	// minHeartbeatInterval bounds the rate of urgent heartbeats, and so sets
	// the size of a relay's batches.
	minHeartbeatInterval = 50 * time.Millisecond
)

// upstream is the agent's link towards the leader.
type upstream struct {
	// address answered last, at lastReplyAt: the leader's sequencer or a relay's agent.
	address     protocol.Address
	lastReplyAt time.Duration
	// contacts are where the map says to send heartbeats, best first.
	contacts []protocol.Address
	// hints are contacts learned from other nodes, which may have a newer map.
	hints []protocol.Address
	// advertiser sent the latest hints. firstHintAt is when an agent without a map received the first.
	advertiser  protocol.NodeID
	firstHintAt time.Duration
	// redirect is a leader named by a follower, to be tried with the next heartbeat.
	redirect protocol.NodeID

	sentAt time.Duration
	// urgent requests a heartbeat before the interval has elapsed.
	urgent bool
}

func (a *Agent) isUpstreamResponsive() bool {
	return a.env.Now()-a.upstream.lastReplyAt < failoverTimeout
}

// listContacts returns where node id should send its heartbeats, best first.
func (a *Agent) listContacts(id protocol.NodeID) []protocol.Address {
	var contacts []protocol.Address
	for _, relayID := range a.tree.GetRelays(id) {
		contacts = append(contacts, protocol.GetAgentAddress(relayID))
	}
	if len(contacts) == 0 && a.leader != "" {
		contacts = append(contacts, protocol.GetSequencerAddress(a.leader))
	}
	return contacts
}

// recordUpstream notes an answer from address, and switches to it unless the
// current upstream is responsive and at least as good.
func (a *Agent) recordUpstream(address protocol.Address) {
	// The conversion ranks an address that is not a contact last.
	getRank := func(address protocol.Address) uint { return uint(slices.Index(a.upstream.contacts, address)) }
	if address == a.upstream.address || !a.isUpstreamResponsive() || getRank(address) < getRank(a.upstream.address) {
		a.upstream.address, a.upstream.lastReplyAt = address, a.env.Now()
	}
}

// getFallbackRelay returns the upstream node if it stands in for a direct connection to the leader, and otherwise "".
func (a *Agent) getFallbackRelay() protocol.NodeID {
	if u := &a.upstream; u.address.Actor == protocol.ActorMembership && len(u.contacts) > 0 && u.contacts[0].Actor == protocol.ActorSequencer {
		return u.address.Node
	}
	return ""
}

func (a *Agent) setHints(hints []protocol.Address) {
	if len(a.upstream.hints) == 0 {
		a.upstream.firstHintAt = a.env.Now()
	}
	if len(hints) > 0 && !slices.Equal(hints, a.upstream.hints) {
		a.upstream.hints = hints
		a.upstream.urgent = a.upstream.urgent || !a.isUpstreamResponsive()
	}
}

func (a *Agent) handleNotLeader(leader protocol.NodeID) {
	if leader != "" {
		a.upstream.redirect = leader
		a.upstream.urgent = a.upstream.urgent || leader != a.leader
	}
}

func (a *Agent) flushHeartbeat() {
	now, interval := a.env.Now(), placement.HeartbeatInterval
	if a.upstream.urgent {
		interval = minHeartbeatInterval
	}
	if a.clusterID == 0 || a.awaitingSequencer || now-a.upstream.sentAt < interval {
		return
	}
	heartbeat := &protocol.Heartbeat{MapVersion: a.getMapVersion()}
	a.relay.moveBatchTo(heartbeat)
	if a.view == nil && a.clusterMap != nil {
		heartbeat.Registrations = append(heartbeat.Registrations, protocol.Register{Info: a.config.Info, Nonce: a.nonce, MapVersion: a.clusterMap.Version})
	}
	if a.acceptsTokenBindings() {
		heartbeat.TokenBindings = heartbeat.TokenBindings.AddBindings(a.offeredBindings)
	}
	targets := a.listHeartbeatTargets()
	for index, target := range targets {
		if !slices.Contains(targets[:index], target) {
			a.env.Send(target, heartbeat)
		}
	}
	a.upstream.sentAt, a.upstream.urgent, a.upstream.redirect = now, false, ""
}

// listHeartbeatTargets may repeat an address.
func (a *Agent) listHeartbeatTargets() []protocol.Address {
	var targets []protocol.Address
	if a.upstream.redirect != "" {
		targets = append(targets, protocol.GetSequencerAddress(a.upstream.redirect))
	}
	contacts := a.upstream.contacts
	if a.isUpstreamResponsive() {
		// Including the best contact makes the agent return to it after a failover.
		return append(append(targets, a.upstream.address), contacts[:min(1, len(contacts))]...)
	}
	hints := a.upstream.hints
	if a.clusterMap == nil && len(hints) > 1 {
		// Each would answer with the whole map.
		hints = hints[int((a.env.Now()-a.upstream.firstHintAt)/failoverTimeout)%len(hints):][:1]
	}
	targets = slices.Concat(targets, contacts, hints)
	if a.clusterMap == nil {
		// After a restart of all nodes, only the sequencers know the cluster.
		if a.config.Info.Roles&protocol.RoleSequencer != 0 {
			targets = append(targets, protocol.GetSequencerAddress(a.config.Info.ID))
		}
		// Only the link to the leader may be cut. The node that named the leader then relays.
		if u := &a.upstream; u.advertiser != "" && a.env.Now()-u.firstHintAt >= failoverTimeout {
			targets = append(targets, protocol.GetAgentAddress(u.advertiser))
		}
	} else if a.tree.GetRelays(a.config.Info.ID) == nil {
		for _, voter := range a.clusterMap.Voters {
			targets = append(targets, protocol.GetSequencerAddress(voter.Node))
			// If only the link to the leader is cut, the agents of the other voters relay.
			if voter.Node != a.leader && voter.Node != a.config.Info.ID {
				targets = append(targets, protocol.GetAgentAddress(voter.Node))
			}
		}
	} else {
		// A lost zone may include all contacts. Only a new map names others, and that needs a relay.
		targets = append(targets, protocol.GetAgentAddress(a.tree.DrawRelay(a.env.Random())), protocol.GetAgentAddress(a.tree.DrawRelay(a.env.Random())))
	}
	return targets
}
