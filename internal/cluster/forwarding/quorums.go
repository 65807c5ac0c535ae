package forwarding

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file lets one frame answer an epoch. The replies wait until the lane can use them: when each quorum has
// a majority, and each lookup its results. Later ones share the frame of the next epoch. Only timing depends on this.

const (
	// maxReplyDelay bounds the wait for the quorums.
	maxReplyDelay = 30 * time.Millisecond
	// maxSpareReplyDelay applies afterwards. It exceeds the interval between the epochs of a busy lane with one core.
	maxSpareReplyDelay = 50 * time.Millisecond
	// maxResultDelay bounds the wait of complete quorums for a lookup, which the lane may repeat on another replica.
	maxResultDelay = 5 * time.Millisecond
	// roundTimeout ends the wait for a lost reply.
	roundTimeout = 250 * time.Millisecond
)

// round is the requests of one envelope that belong to a quorum.
type round struct {
	lane      protocol.Address
	startedAt time.Duration
	requests  []awaitedRequest
}

type awaitedRequest struct {
	id, quorumID                      uint64
	needsAcknowledgment, needsResults bool
}

// newRound returns nil unless envelope has such requests.
func newRound(envelope *protocol.Envelope, now time.Duration) (started *round) {
	for _, part := range envelope.Parts {
		if request, isRequest := part.Message.(*protocol.EpochRequest); isRequest && request.QuorumID != 0 {
			if started == nil {
				started = &round{lane: part.From, startedAt: now, requests: make([]awaitedRequest, 0, len(envelope.Parts))}
			}
			started.requests = append(started.requests, awaitedRequest{request.ID, request.QuorumID, true, len(request.Keys)+len(request.Totals) > 0})
		}
	}
	return started
}

func (r *round) hasEnded(now time.Duration) bool {
	return now-r.startedAt >= roundTimeout || !slices.ContainsFunc(r.requests, func(a awaitedRequest) bool { return a.needsAcknowledgment || a.needsResults })
}

func (r *round) hasQuorums() bool {
	return !slices.ContainsFunc(r.requests, func(a awaitedRequest) bool { return a.needsAcknowledgment && !r.hasMajority(a.quorumID) })
}

func (r *round) isUsable() bool {
	return r.hasQuorums() && !slices.ContainsFunc(r.requests, func(a awaitedRequest) bool { return a.needsResults })
}

func (r *round) hasMajority(quorumID uint64) bool {
	memberCount, answerCount := 0, 0
	for _, member := range r.requests {
		if member.quorumID == quorumID {
			if memberCount++; !member.needsAcknowledgment {
				answerCount++
			}
		}
	}
	return answerCount > memberCount/2
}

// recordReply returns for how long part may wait.
func recordReply(rounds []*round, part protocol.Part) time.Duration {
	reply, isReply := part.Message.(*protocol.EpochReply)
	if !isReply {
		return 0
	}
	for _, open := range rounds {
		index := slices.IndexFunc(open.requests, func(a awaitedRequest) bool { return a.id == reply.ID })
		if index < 0 || open.lane != part.To {
			continue
		}
		request, wasUsable := &open.requests[index], open.isUsable()
		// The lane must act on a refusal, and then needs the other replicas.
		if reply.IsUnavailable || reply.HasAcknowledgment && (reply.Status != protocol.PrepareStored || len(reply.Ready) == 0) {
			request.needsResults = request.needsResults && !reply.HasResults
			return 0
		}
		request.needsAcknowledgment = request.needsAcknowledgment && !reply.HasAcknowledgment
		request.needsResults = request.needsResults && !reply.HasResults
		switch {
		case wasUsable:
			return maxSpareReplyDelay
		case !open.hasQuorums():
			return maxReplyDelay
		case open.isUsable():
			return 0
		default:
			return maxResultDelay
		}
	}
	return 0
}
