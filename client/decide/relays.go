package decide

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxRelayBytes is the group's traffic per heartbeat (32 MB/s) that one gateway relays.
	// More relays make frames smaller, so they are added only for bandwidth.
	maxRelayBytes = 3_200_000
	// relayOverheadBytes estimates what a command and its result take beside their encodings.
	relayOverheadBytes = 64
)

// relay is the gateway that carries this process's commands and their replies.
// Processes need not agree on it, since each has a session with every gateway.
type relay struct {
	// session is nil for the home gateway.
	session *session
	// byteCount is the traffic of this process's commands since the last heartbeat.
	byteCount int
	// reservedBytes is the part of it that reserveHomeBytes was asked for.
	reservedBytes int
}

// chooseRelay runs once per heartbeat. It assumes that the other members send as much as this one.
func (g *group) chooseRelay() {
	byteCount := g.relay.byteCount
	g.relay = relay{}
	if g.home == nil || byteCount*len(g.home.peers) < maxRelayBytes {
		return
	}
	var others []*session
	for _, s := range g.sessions {
		if s != g.home && len(s.peers) == len(g.home.peers) && s.settlingHeartbeats == 0 {
			others = append(others, s)
		}
	}
	slices.SortFunc(others, func(a, b *session) int {
		return cmp.Compare(xxhash.Sum64String(a.address), xxhash.Sum64String(b.address))
	})
	otherCount := min(byteCount*len(g.home.peers)/maxRelayBytes, len(others))
	if index := int(g.processID % uint64(otherCount+1)); index < otherCount {
		g.relay.session = others[index]
	}
}

// reserveHomeBytes reports whether a command with a turn may use the home gateway, which saves it a round trip.
func (g *group) reserveHomeBytes(commandBytes int) bool {
	g.relay.reservedBytes += commandBytes
	return g.relay.session == nil || g.relay.reservedBytes*len(g.home.peers) < maxRelayBytes/4
}

// findRelayedOwner returns owner, which owns key, as reached through the relay, if that agrees on the owner.
func (g *group) findRelayedOwner(owner *peer, key uint64) *peer {
	if s := g.relay.session; s != nil && len(s.peers) > 0 {
		if relayed := s.findOwner(key); relayed.processID == owner.processID {
			return relayed
		}
	}
	return owner
}
