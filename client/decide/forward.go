package decide

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// contentionSignalCount uses of items that another process wrote last, within
	// contentionWindow, turn forwarding and turns on for contentionDuration.
	contentionSignalCount = 8
	contentionWindow      = time.Second
	contentionDuration    = 10 * time.Second
	// maxPayloadBytes bounds a serialized command or result. Larger ones are not sent.
	maxPayloadBytes = 256 << 10
)

var (
	errUndecodable   = errors.New("the forwarded command cannot be decoded")
	errNotOwner      = errors.New("another process owns the route item of the forwarded command")
	errTokenOutdated = errors.New("the fence token of the forwarded command is outdated")
)

type forwarding struct {
	// decisions wait for their owners' replies, at the index that is their command
	// ID. An ID is free again once its owner has replied or left.
	decisions      []*decision
	freeIDs        []uint64
	windowEnd      time.Time
	signalCount    int
	contendedUntil time.Time
}

func (f *forwarding) addDecision(d *decision) (id uint64) {
	if len(f.freeIDs) == 0 {
		f.freeIDs, f.decisions = append(f.freeIDs, uint64(len(f.decisions))), append(f.decisions, nil)
	}
	id, f.freeIDs = f.freeIDs[len(f.freeIDs)-1], f.freeIDs[:len(f.freeIDs)-1]
	f.decisions[id] = d
	return id
}

// takeDecision returns the decision that waits for a reply of owner with id, or nil.
func (f *forwarding) takeDecision(id uint64, owner *peer) *decision {
	if id >= uint64(len(f.decisions)) || f.decisions[id] == nil || f.decisions[id].owner != owner {
		return nil
	}
	d := f.decisions[id]
	f.decisions[id], f.freeIDs = nil, append(f.freeIDs, id)
	return d
}

// recordSharedItem records that several processes write one item. Forwarding
// pays before any conflict, because each of them would read all its events.
func (e *engine) recordSharedItem() {
	f := &e.forwarding
	if e.now.After(f.windowEnd) {
		f.windowEnd, f.signalCount = e.now.Add(contentionWindow), 0
	}
	if f.signalCount++; f.signalCount == contentionSignalCount {
		f.contendedUntil = e.now.Add(contentionDuration)
	}
}

func (e *engine) isContended() bool {
	return e.group.hasPeers() && e.now.Before(e.forwarding.contendedUntil)
}

// encodePayload reports false if value cannot be sent to another process.
func encodePayload(codec Codec[any], value any) ([]byte, bool) {
	data, err := codec.Encode(value)
	return data, err == nil && len(data) <= maxPayloadBytes
}

func (e *engine) isForwardable(d *decision) bool {
	return !d.staysLocal && !e.options.DisableForwarding && e.isContended()
}

// forwardDecision sends d to the owner of its route item, or reports false.
func (e *engine) forwardDecision(d *decision) bool {
	if !e.isForwardable(d) {
		return false
	}
	routeKey := d.items[d.routeIndex].key
	owner := e.group.home.findOwner(routeKey)
	if d.isOwned = owner.processID == e.group.processID; d.isOwned {
		return false
	}
	command, ok := encodePayload(e.rules.commandCodec, d.command)
	if !ok {
		d.staysLocal = true
		return false
	}
	if !e.renewFenceToken(d) {
		return true
	}
	if key, exists := d.predictFirstTurn(); exists && !e.options.DisableTurns && e.group.reserveHomeBytes(len(command)) {
		owner.turnKeys = append(owner.turnKeys, key)
	} else {
		owner = e.group.findRelayedOwner(owner, routeKey)
	}
	d.owner = owner
	e.group.relay.byteCount += len(command) + relayOverheadBytes
	owner.enqueueBatch(&tagstorev1.PeerBatch{Commands: []*tagstorev1.ForwardedCommand{{
		Id: e.forwarding.addDecision(d), Command: command, RouteIndex: uint32(d.routeIndex),
		IdempotencyKey: []byte(d.key), KeyMayBeUsed: d.keyMayBeUsed, KeyCreatedAfter: d.keyCreatedAfter, NeedsProbe: d.needsProbe,
		CommandHash: d.commandHash, FencePosition: d.fenceToken.Position, FenceLogIndex: d.fenceToken.LogIndex, FoldsHash: hashFolds(d.items),
	}}})
	return true
}

func (e *engine) resendLostCommands() {
	var lost []*decision
	for id, d := range e.forwarding.decisions {
		if d != nil && d.owner.hasLeft {
			lost = append(lost, e.forwarding.takeDecision(uint64(id), d.owner))
		}
	}
	slices.SortFunc(lost, func(a, b *decision) int { return cmp.Compare(a.arrivedAt, b.arrivedAt) })
	for _, d := range lost {
		d.keyMayBeUsed, d.needsProbe, d.mayHaveCommitted = true, true, true
		e.routeDecision(d)
	}
}

// sendReply declines on an error of the decider or a codec, since only a run in
// the caller's process can give the caller that error with its type.
func (e *engine) sendReply(d *decision, a answer, err error) {
	if d.origin.hasLeft || e.lifetime.Err() != nil {
		// The origin learns that the session ended, and resends the command.
		return
	}
	reply := &tagstorev1.ForwardedReply{
		Id: d.originID, EventCount: uint32(a.eventCount), DecidedAt: a.decidedAt,
		ExecutionCount: uint32(a.executionCount), Shared: d.isShared, MayHaveCommitted: d.mayHaveCommitted,
		Declined: true, Redirected: errors.Is(err, errNotOwner) || errors.Is(err, errTokenOutdated),
	}
	if reply.Redirected {
		reply.FencePosition, reply.FenceLogIndex = e.minFenceToken.Position, e.minFenceToken.LogIndex
	}
	if storeError, ok := err.(*dcb.Error); ok && storeError.Code.IsTransient() && d.original == nil { //nolint:errorlint // A wrapper would be lost.
		reply.Declined, reply.ErrorCode, reply.ErrorMessage = false, string(storeError.Code), []byte(storeError.Message)
	} else if a.encodedResult != nil {
		reply.Declined, reply.Result = false, a.encodedResult
	} else if err == nil {
		if result, ok := encodePayload(e.rules.resultCodec, a.result); ok {
			reply.Declined, reply.Result = false, result
		}
	}
	d.origin.enqueueBatch(&tagstorev1.PeerBatch{Replies: []*tagstorev1.ForwardedReply{reply}})
}

func (e *engine) handleReply(d *decision, reply *tagstorev1.ForwardedReply) {
	e.group.relay.byteCount += len(reply.Result)
	d.executionCount += int(reply.ExecutionCount)
	e.raiseMinFenceToken(dcb.FenceToken{Position: reply.FencePosition, LogIndex: reply.FenceLogIndex})
	if reply.Shared {
		e.recordSharedItem()
	}
	if reply.ErrorCode != "" {
		e.failDecision(d, &dcb.Error{Code: dcb.Code(reply.ErrorCode), Message: string(reply.ErrorMessage), RetryAfter: errOverloaded.RetryAfter})
		return
	}
	a := answer{decidedAt: reply.DecidedAt, eventCount: int(reply.EventCount)}
	var err error
	if !reply.Declined {
		a.result, err = e.rules.resultCodec.Decode(reply.Result)
	}
	if reply.Declined || err != nil {
		d.mayHaveCommitted = d.mayHaveCommitted || reply.MayHaveCommitted || a.eventCount > 0
		d.staysLocal, d.needsProbe, d.keyMayBeUsed = !reply.Redirected, d.mayHaveCommitted, d.keyMayBeUsed || d.mayHaveCommitted
		e.routeDecision(d)
	} else {
		e.finishDecision(d, a, nil)
	}
}
