package gateway

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// This file serves the epochs that other gateways forward; see forward.go. Storage nodes answer
// this lane. Each lane starts its IDs at a random number, so an ID tells whose reply it is.

const (
	// maxReplyHold bounds how long replies wait for those of a slow node.
	maxReplyHold = 15 * time.Millisecond
	// A task ends after forwardTaskTimeout, or when maxForwardTaskCount later ones exist. Its origin resends what it lacks.
	forwardTaskTimeout  = maxHedgeDelay
	maxForwardTaskCount = 32
)

// forwardTask collects the replies to one request.
type forwardTask struct {
	origin    protocol.Address
	id        uint64
	expiresAt time.Duration
	// prepareIDs holds the unanswered prepare batches.
	prepareIDs map[protocol.NodeID]uint64
	// All lookups have IDs from firstLookup to lastLookup. Those in readIDs may wait for the
	// feed, so no reply waits for them. Of the others, checkCount are unanswered.
	readIDs                 map[uint64]bool
	checkCount              int
	firstLookup, lastLookup uint64
	// held is sent at sendAt, or when hasQuorums becomes true.
	held       []protocol.ForwardedReply
	sendAt     time.Duration
	hasQuorums bool
}

// forwardTasks holds the unfinished tasks, oldest first.
type forwardTasks []*forwardTask

// sendFrames sends the batches of request to their storage nodes.
func sendFrames(env machine.Environment, request *protocol.ForwardRequest) {
	for _, frame := range request.Targets {
		replica := protocol.Address{Node: frame.Node, Actor: protocol.ActorReplica}
		isMalformed := slices.ContainsFunc(frame.RecordIndexes, func(index uint32) bool { return int(index) >= len(request.Records) })
		if frame.PrepareID != 0 && !isMalformed {
			env.Send(replica, &protocol.PrepareBatch{ID: frame.PrepareID, Lease: request.Lease, Records: selectRecords(request.Records, frame.RecordIndexes)})
		}
		sendLookups(env, replica, frame.Lookups)
	}
}

func (g *Gateway) handleForwardRequest(from protocol.Address, request *protocol.ForwardRequest) {
	sendFrames(g.env, request)
	g.forwardTasks.addTask(from, request, g.now)
	if !g.forwards.isBusy() {
		// The lane's own next epoch shares the frames.
		g.epoch.nextAt = g.now - g.config.MaxEpochWait
	}
}

func (tasks *forwardTasks) addTask(origin protocol.Address, request *protocol.ForwardRequest, now time.Duration) {
	t := &forwardTask{
		origin: origin, id: request.ID, expiresAt: now + forwardTaskTimeout,
		prepareIDs: make(map[protocol.NodeID]uint64, len(request.Targets)), readIDs: map[uint64]bool{}, firstLookup: math.MaxUint64,
	}
	for _, frame := range request.Targets {
		if frame.PrepareID != 0 {
			t.prepareIDs[frame.Node] = frame.PrepareID
		}
		for index := range frame.Lookups {
			if lookup := &frame.Lookups[index]; lookup.Through == 0 {
				t.checkCount++
			} else {
				t.readIDs[lookup.ID] = true
			}
			t.firstLookup, t.lastLookup = min(t.firstLookup, frame.Lookups[index].ID), max(t.lastLookup, frame.Lookups[index].ID)
		}
	}
	*tasks = append(slices.Delete(*tasks, 0, max(0, len(*tasks)+1-maxForwardTaskCount)), t)
}

func (t *forwardTask) holdReply(reply protocol.ForwardedReply, now time.Duration) {
	if t.held = append(t.held, reply); len(t.held) == 1 {
		t.sendAt = now + maxReplyHold
	}
}

func (tasks forwardTasks) collectPrepareReply(from protocol.NodeID, reply *protocol.PrepareReply, now time.Duration) {
	for _, t := range tasks {
		if t.prepareIDs[from] == reply.ID {
			delete(t.prepareIDs, from)
			t.holdReply(protocol.ForwardedReply{Node: from, Prepare: reply}, now)
		}
	}
}

// collectLookupResults holds each run of results that belongs to a task.
func (tasks forwardTasks) collectLookupResults(from protocol.NodeID, results []protocol.LookupResult, now time.Duration) {
	for _, t := range tasks {
		start := 0
		for end := range len(results) + 1 {
			if end < len(results) && results[end].ID >= t.firstLookup && results[end].ID <= t.lastLookup {
				if !t.readIDs[results[end].ID] {
					t.checkCount--
				}
				delete(t.readIDs, results[end].ID)
				continue
			}
			if end > start {
				t.holdReply(protocol.ForwardedReply{Node: from, Results: results[start:end]}, now)
			}
			start = end + 1
		}
	}
}

// lacksQuorum reports whether fewer than a majority of replicas have answered or got no batch.
func (t *forwardTask) lacksQuorum(replicas []*peer) bool {
	return !hasMajority(replicas, func(p *peer) bool { return t.prepareIDs[p.address.Node] == 0 })
}

// sendForwardReplies usually sends two replies per task: one when the origin can commit, and one with the slowest replicas.
func (g *Gateway) sendForwardReplies() {
	g.forwardTasks = slices.DeleteFunc(g.forwardTasks, func(t *forwardTask) bool {
		hadQuorums := t.hasQuorums
		t.hasQuorums = hadQuorums || t.checkCount <= 0 && !slices.ContainsFunc(g.topology.replicas, t.lacksQuorum)
		isFinished := t.hasQuorums && len(t.prepareIDs)+len(t.readIDs) == 0 || g.now >= t.expiresAt
		if len(t.held) > 0 && (isFinished || t.hasQuorums != hadQuorums || g.now >= t.sendAt) {
			g.env.Send(t.origin, &protocol.ForwardReply{ID: t.id, Replies: t.held})
			t.held = nil
		} else if len(t.held) > 0 {
			g.env.ScheduleFlush(t.sendAt)
		}
		return isFinished
	})
}
