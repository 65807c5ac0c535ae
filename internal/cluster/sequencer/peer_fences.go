package sequencer

import (
	"maps"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// rosterQueryInterval separates the queries to all members. They lift fences
// before an election needs the votes, and keep the connections between followers open.
const rosterQueryInterval = time.Second

// peerFences keeps a leader or candidate from completing a majority with an
// acknowledgment or vote that its sender has since lost in a disk rollback.
//
// A recovering member learns from each reporter what that reporter may still
// count. It cannot learn that from a silent node, so the reporters fence it:
// they send it no vote or acknowledgment. They intersect every majority, so the
// silent node completes none. A fence is lifted when the node shows, in replies
// to queries sent after the fence was raised, that it counts nothing older:
//
//   - it is neither candidate nor leader, or
//   - its term has changed, or
//   - it leads, and has committed all entries that it had at its first reply.
//
// Fences are not stored. A process starts with every node fenced instead.
type peerFences struct {
	env    machine.Environment
	roster *protocol.Roster
	epochs *protocol.ProcessEpochs
	// fences lacks the nodes that are fenced and have not been queried yet.
	fences map[protocol.NodeID]*peerFence
	// roundNonces holds the latest recovery round of each member, so that a
	// repeated request does not raise a lifted fence again.
	roundNonces map[protocol.NodeID]uint64
	nextQuery   deadline
}

type peerFence struct {
	nonce          uint64
	lifted         bool
	firstReply     *protocol.RecoveryReply
	firstReplyTime time.Duration
}

func newPeerFences(env machine.Environment, roster *protocol.Roster, epochs *protocol.ProcessEpochs) *peerFences {
	return &peerFences{env: env, roster: roster, epochs: epochs, fences: map[protocol.NodeID]*peerFence{}, roundNonces: map[protocol.NodeID]uint64{}}
}

// generateNonce returns a random non-zero number.
func generateNonce(env machine.Environment) uint64 { return env.Random().Uint64N(math.MaxUint64) + 1 }

func (p *peerFences) getFence(node protocol.NodeID) *peerFence {
	fence := p.fences[node]
	if fence == nil {
		fence = &peerFence{nonce: generateNonce(p.env)}
		p.fences[node] = fence
	}
	return fence
}

// applyRequest fences every node whose report the sender of request does not await.
func (p *peerFences) applyRequest(from protocol.NodeID, request *protocol.RecoveryRequest) {
	if len(request.Reporters) == 0 || p.roundNonces[from] == request.Nonce {
		return
	}
	p.roundNonces[from] = request.Nonce
	maps.DeleteFunc(p.fences, func(node protocol.NodeID, _ *peerFence) bool {
		return node != from && !slices.Contains(request.Reporters, node)
	})
}

// isQueryReply reports whether reply answers a query of the current fence of node.
func (p *peerFences) isQueryReply(node protocol.NodeID, reply *protocol.RecoveryReply) bool {
	fence := p.fences[node]
	return fence != nil && fence.nonce == reply.Nonce
}

// applyReply lifts the fence of node if reply permits it. Otherwise it returns
// for how long node has been answering without lifting it.
func (p *peerFences) applyReply(node protocol.NodeID, reply *protocol.RecoveryReply) (blockedDuration time.Duration) {
	fence := p.fences[node]
	if !p.isQueryReply(node, reply) || fence.lifted {
		return 0
	}
	if fence.firstReply == nil {
		fence.firstReply, fence.firstReplyTime = reply, p.env.Now()
	}
	isCounting := reply.IsCandidate || reply.IsLeader && reply.CommitIndex < fence.firstReply.LastIndex
	if fence.lifted = !isCounting || reply.Term != fence.firstReply.Term; fence.lifted {
		return 0
	}
	return p.env.Now() - fence.firstReplyTime
}

// admitMessage reports whether message may be sent to node. If not, it queries node instead.
func (p *peerFences) admitMessage(node protocol.NodeID, message *raftpb.Message) bool {
	if messageType := message.GetType(); messageType != raftpb.MsgAppResp && messageType != raftpb.MsgVoteResp || message.GetReject() {
		return true
	}
	if fence := p.getFence(node); fence.lifted || fence.firstReply != nil && message.GetTerm() > fence.firstReply.Term {
		return true
	}
	p.env.Probe("sequencer_response_fenced")
	p.sendQuery(node)
	return false
}

func (p *peerFences) sendQuery(node protocol.NodeID) {
	p.env.Send(protocol.GetSequencerAddress(node), &protocol.RecoveryRequest{Nonce: p.getFence(node).nonce, Roster: *p.roster, Epochs: *p.epochs})
}

func (p *peerFences) queryRosterIfDue() {
	if !p.nextQuery.renewIfDue(p.env.Now(), rosterQueryInterval) {
		return
	}
	for _, voter := range p.roster.Voters {
		if voter.Node != p.env.Address().Node {
			p.sendQuery(voter.Node)
		}
	}
}
