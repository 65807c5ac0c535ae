package lane

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file sends empty requests to storage nodes. They keep the connections of an idle node open, and tell a lost
// peer from a node that is cut off, alone or with its zone. That node then refers its clients to others, long before their calls time out.

const (
	// isolationRoundCount unanswered rounds of probes, one per sweepInterval, mean isolation.
	// Counting rounds, not time, tolerates a pause of this process.
	isolationRoundCount = 5
	probesPerRound      = 3
	// storageRoundCount rounds of ProbeStorage, at least storageRoundInterval apart, outlast the time in which the leader marks a node down.
	storageRoundCount    = 6
	storageRoundInterval = 900 * time.Millisecond
)

// prober owns the state of all three kinds of probes.
type prober struct {
	*laneContext
	// isolationRounds counts the rounds since another node was heard.
	isolationRounds int
	// storageRounds counts the rounds of ProbeStorage since the lane last reached a replica set.
	storageRounds      int
	nextStorageRoundAt time.Duration
	// The next keepalives are due at keepaliveAt. isPreferred is set if the map with keepaliveMapVersion prefers this gateway.
	keepaliveAt         time.Duration
	keepaliveMapVersion uint64
	isPreferred         bool
}

// sendProbes uses the ID 0, which no other request has.
func (p *prober) sendProbes(peers []*peer) {
	for _, target := range peers {
		p.env.Send(target.address, &protocol.EpochRequest{})
	}
}

// listRunningPeers omits the local node.
func (t *topology) listRunningPeers() (peers []*peer) {
	for _, group := range t.groups {
		for _, member := range group.hosts {
			if !member.isDown && !member.isLocal {
				peers = append(peers, member.peer)
			}
		}
	}
	return peers
}

// findZoneNodes returns those in the zone of localNode, or nil unless most voters and most storage nodes are elsewhere.
func (t *topology) findZoneNodes(localNode protocol.NodeID) map[protocol.NodeID]bool {
	local := t.clusterMap.FindNode(localNode)
	if local == nil {
		return nil
	}
	nodes, hostCount, voterCount := map[protocol.NodeID]bool{}, 0, 0
	for index := range t.clusterMap.Nodes {
		if node := &t.clusterMap.Nodes[index]; node.Zone == local.Zone {
			if nodes[node.ID] = true; t.peers[node.ID] != nil {
				hostCount++
			}
		}
	}
	for _, voter := range t.clusterMap.Voters {
		if nodes[voter.Node] {
			voterCount++
		}
	}
	if 2*hostCount >= len(t.peers) || 2*voterCount >= len(t.clusterMap.Voters) {
		return nil
	}
	return nodes
}

// probeIfSilent runs every sweepInterval.
func (p *prober) probeIfSilent() {
	var peers []*peer
	if p.otherNodes.GetSilence(p.now) >= leaderTimeout && len(p.topology.peers) >= probesPerRound {
		peers = slices.DeleteFunc(p.topology.listRunningPeers(), func(target *peer) bool { return p.topology.zoneNodes[target.address.Node] })
	}
	if len(peers) == 0 {
		p.isolationRounds = 0
		return
	}
	p.isolationRounds++
	start := p.isolationRounds * probesPerRound % len(peers)
	p.sendProbes(slices.Concat(peers[start:], peers[:start])[:min(len(peers), probesPerRound)])
}

func (p *prober) isIsolated() bool {
	return p.otherNodes.GetSilence(p.now) > 0 && p.isolationRounds >= isolationRoundCount || p.storageRounds > storageRoundCount
}

// keepLinksOpen spares a sudden load the TLS handshakes on all paths of a preferred gateway. After a change of the
// map it probes only new processes, since a fault changes the map often, and the other nodes then have no time to spare.
func (p *prober) keepLinksOpen(leader protocol.NodeID) {
	clusterMap, wasPreferred := p.topology.clusterMap, p.isPreferred
	if p.config.KeepaliveInterval == 0 || p.now < p.keepaliveAt && p.keepaliveMapVersion == clusterMap.Version {
		return
	}
	p.keepaliveMapVersion, p.isPreferred = clusterMap.Version, slices.Contains(placement.ChoosePreferredGateways(clusterMap, leader), p.env.Address().Node)
	isDue := p.now >= p.keepaliveAt || !wasPreferred
	if isDue {
		p.keepaliveAt = p.now + p.config.KeepaliveInterval
	}
	if !p.isPreferred {
		return
	}
	for _, group := range p.topology.groups {
		for _, member := range group.hosts {
			if member.isDown || member.isLocal || !isDue && member.probedIncarnation == member.incarnation {
				continue
			}
			member.probedIncarnation = member.incarnation
			p.sendProbes([]*peer{member.peer})
			for _, router := range group.route.listRouters() {
				if p.usesRouters() && router != member.peer && !router.isDown {
					p.sendKeepalive(member.address.Node, router.address.Node)
				}
			}
		}
	}
	// Followers route requests to a leader with many gateways, and any may come to lead.
	for _, voter := range clusterMap.Voters {
		if isDue {
			p.sendKeepalive(voter.Node, "")
		}
	}
}

// sendKeepalive addresses the router machine of node, which answers nothing.
func (p *prober) sendKeepalive(node, router protocol.NodeID) {
	p.env.Send(protocol.Address{Node: node, Actor: protocol.ActorRouter, Via: router}, &protocol.HeadRequest{})
}

// isReached reports whether at least half of the running replicas, and at least one, have answered.
// Half suffices, so that one unresponsive node beside one that is down does not cut off every gateway.
func (s *replicaSet) isReached() bool {
	runningCount, answerCount := 0, 0
	for _, member := range s.peers {
		if !member.isDown {
			if runningCount++; member.hasAnswered {
				answerCount++
			}
		}
	}
	return answerCount > 0 && 2*answerCount >= runningCount
}

// ProbeStorage reports whether the lane reaches no partition although the map has running storage nodes, which is
// possible while the leader answers. Only calls send probes, so repeat it. It must be called as a step of the machine.
func (l *Lane) ProbeStorage() (isCutOff bool) {
	p, t := &l.prober, l.topology
	if t == nil || t.peers[l.env.Address().Node] != nil || len(t.listRunningPeers()) == 0 {
		p.storageRounds = 0
		return false
	}
	if slices.ContainsFunc(t.sets, (*replicaSet).isReached) {
		p.storageRounds = 0
		for _, member := range t.peers {
			member.hasAnswered = false
		}
	}
	if now := l.env.Now(); now >= p.nextStorageRoundAt {
		// Round 0 follows a reply and needs no probe. Round 1 usually succeeds, and asks only one replica set.
		if p.storageRounds == 1 {
			p.sendProbes(t.sets[0].peers)
		} else if p.storageRounds > 1 {
			p.sendProbes(t.listRunningPeers())
		}
		p.storageRounds, p.nextStorageRoundAt = p.storageRounds+1, now+storageRoundInterval
	}
	return p.storageRounds > storageRoundCount
}
