package sequencer

import (
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxHeadRounds bounds the ReadIndex rounds in flight. Later requests share the next round.
	maxHeadRounds = 2
	// maxHeadRequestsPerRound bounds the requests of one round. Further ones are dropped.
	maxHeadRequestsPerRound = 1 << 16
)

// headRequests answers HeadRequests through Raft's ReadIndex. A request only
// joins a round that starts after its arrival, which makes the head linearizable.
// A busy leader needs no round: an entry that it proposes after the arrival proves
// the same by committing. If that entry stalls, the resent request gets a round.
type headRequests struct {
	waiting []headRequest
	rounds  []headRound
	// voterChangeIndex is that of the state in which the rounds started.
	voterChangeIndex uint64
}

type headRequest struct {
	from protocol.Address
	id   uint64
}

type headRound struct {
	// nonce is random, so the confirmation of a previous leader's round never matches.
	nonce    uint64
	requests []headRequest
}

func (h *headRequests) addRequest(from protocol.Address, id uint64) {
	if len(h.waiting) < maxHeadRequestsPerRound {
		h.waiting = append(h.waiting, headRequest{from, id})
	}
}

// takeWaiting removes the requests that no round has taken.
func (h *headRequests) takeWaiting() []headRequest {
	waiting := h.waiting
	h.waiting = nil
	return waiting
}

func (h *headRequests) startRound(m *member) {
	h.answerConfirmed(m)
	// Raft confirms a pending round only at a heartbeat response, and the last voter receives none.
	if h.voterChangeIndex != m.state.voterChangeIndex {
		h.voterChangeIndex = m.state.voterChangeIndex
		h.restartRounds()
	}
	if len(h.waiting) == 0 || len(h.rounds) >= maxHeadRounds {
		return
	}
	round := headRound{nonce: m.env.Random().Uint64(), requests: h.takeWaiting()}
	h.rounds = append(h.rounds, round)
	m.node.ReadIndex(binary.LittleEndian.AppendUint64(nil, round.nonce))
}

// restartRounds discards the confirmations that the rounds in flight have received.
func (h *headRequests) restartRounds() {
	for _, round := range h.rounds {
		for _, request := range round.requests {
			h.addRequest(request.from, request.id)
		}
	}
	h.rounds = nil
}

// answerConfirmed must follow processReady, which applies every committed
// entry and therefore reaches the index of each confirmed read.
func (h *headRequests) answerConfirmed(m *member) {
	for _, read := range m.confirmedReads {
		nonce := binary.LittleEndian.Uint64(read.RequestCtx)
		if index := slices.IndexFunc(h.rounds, func(round headRound) bool { return round.nonce == nonce }); index >= 0 {
			for _, request := range h.rounds[index].requests {
				m.env.Send(request.from, &protocol.HeadReply{ID: request.id, Head: m.state.head, Restore: m.state.clusterMap.Restore, PurgeVersion: m.state.clusterMap.PurgeVersion})
			}
			h.rounds = slices.Delete(h.rounds, index, index+1)
		}
	}
	m.confirmedReads = m.confirmedReads[:0]
}

// listClients returns the sender of each unanswered request.
func (h *headRequests) listClients() []protocol.Address {
	var clients []protocol.Address
	for _, round := range append(slices.Clip(h.rounds), headRound{requests: h.waiting}) {
		for _, request := range round.requests {
			clients = append(clients, request.from)
		}
	}
	return clients
}
