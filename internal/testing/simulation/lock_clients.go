package simulation

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// This file holds the writers that meet on locks. The state of a lock holder is the
// number of matching events, so the final log shows whether it relied on a false one.

const (
	lockedType = "Locked"
	// lockedTagCount is small, so that writers queue.
	lockedTagCount = 2
	// maxHoldDuration exceeds dcb.LockYieldTimeout.
	maxHoldDuration = 2 * time.Second
)

// logCheck returns an error if the final log contradicts an answer.
type logCheck func(log []dcb.SequencedEvent) error

// lockHolder is one chain's request for one lock, and the appends that follow the grant.
type lockHolder struct {
	*cluster
	lane    *gatewayLane
	client  backend.LockClient
	request dcb.LockRequest
	// count matching events lie through position, or through the append that handoffID names.
	count, position, handoffID uint64
	sentCount                  uint64
	isReleased, omitsNote      bool
	// useLock runs once the state is known.
	useLock func()
}

func (c *cluster) drawLockedTag() string {
	return "locked:" + strconv.Itoa(c.random.IntN(lockedTagCount))
}

// submitLockedWriters starts overlapping writers of every kind.
func (c *cluster) submitLockedWriters() {
	for range 2 + c.random.IntN(5) {
		c.scheduleAction(c.addJitter(c.getAppendLatency()/2), func() {
			c.useLane(drawElement(c.random, c.startLockHolder, c.startLockHolder, c.startLockHolder, c.submitUnlockedAppend))
		})
	}
}

// submitUnlockedAppend writes to locked tags without a lock: unconditionally, with a limit, or as a retry loop.
func (c *cluster) submitUnlockedAppend(lane *gatewayLane) {
	request := c.buildAppend(slices.Compact([]string{c.drawLockedTag(), c.drawLockedTag()})...)
	if !c.drawOneIn(4) {
		request.Events[0].Type = lockedType
	}
	tag := request.Events[0].Tags[0]
	switch c.random.IntN(3) {
	case 0:
		request.Limits = []dcb.Limit{{Item: dcb.QueryItem{Tags: []string{tag}}, MaxCount: new(c.random.Uint64N(200))}}
	case 1:
		request.Condition = buildCondition(tag, c.clients.head/2)
	}
	answer := c.submitAppend(lane, request)
	c.scheduleAction(c.addJitter(4*c.getAppendLatency()), func() {
		if dcb.GetCode(answer.err) == dcb.CodeConflict && c.clients.isRunning {
			retry := c.buildAppend(tag)
			retry.Condition = buildCondition(tag, c.clients.head)
			c.useLane(func(lane *gatewayLane) { c.submitAppend(lane, retry) })
		}
	})
}

func (c *cluster) startLockHolder(lane *gatewayLane) {
	h := &lockHolder{cluster: c, lane: lane, request: dcb.LockRequest{
		ChainID: c.random.Uint64() | 1, Name: dcb.LockName{Tag: c.drawLockedTag()}, Types: []string{lockedType},
		NoteFormat: drawElement[uint64](c.random, 1, 1, 1, 1, 1, 1, 2), AcceptsHandoff: !c.drawOneIn(4),
	}}
	// A format stands for the code, and so determines the item.
	if h.request.NoteFormat == 2 {
		h.request.Types = nil
	} else if c.drawOneIn(12) {
		h.request.Name, h.request.Types, h.request.NoteFormat = dcb.LockName{Type: lockedType}, nil, 3
	}
	h.client = backend.LockClient{Caller: backend.Caller{ID: drawElement[uint64](c.random, 0, 0, 0, 0, 0, 0, 1)}, Yield: func(uint64, dcb.LockName) {
		c.counters["lock yield"]++
		if !c.drawOneIn(8) {
			c.scheduleAction(0, h.releaseLock)
		}
	}}
	h.useLock, h.omitsNote = h.sendMembers, c.drawOneIn(10)
	h.requestLock(c.settings.networkLatency)
	if c.drawOneIn(15) {
		c.scheduleAction(c.addJitter(c.getAppendLatency()), func() { lane.SubmitLocks([]backend.LockCall{{Client: &h.client}}) })
	}
}

func (c *cluster) submitLockRequest(lane *gatewayLane, client *backend.LockClient, request *dcb.LockRequest, record func(dcb.LockGrant, error)) {
	submitCall(c, lane, func(calls []backend.Call[*dcb.LockRequest, dcb.LockGrant]) {
		lane.SubmitLocks([]backend.LockCall{{Client: client, Request: calls[0].Request, Done: calls[0].Done}})
	}, request, record)
}

// requestLock handles the grant after about clientDelay.
func (h *lockHolder) requestLock(clientDelay time.Duration) {
	h.submitLockRequest(h.lane, &h.client, &h.request, func(grant dcb.LockGrant, err error) {
		h.writeTrace("lock %+v: %+v %v", h.request, grant, err)
		if h.checkQueryError(err) {
			h.scheduleAction(h.addJitter(clientDelay), func() { h.handleGrant(grant) })
		}
	})
}

func (h *lockHolder) countMatches(events []dcb.SequencedEvent) (count uint64) {
	item := h.request.GetItem()
	for index := range events {
		if item.Matches(&events[index].Event) {
			count++
		}
	}
	return count
}

func (h *lockHolder) getNotePrefix() string {
	return fmt.Sprintf("token %d, format %d: ", h.client.Caller.ID, h.request.NoteFormat)
}

func (h *lockHolder) handleGrant(grant dcb.LockGrant) {
	note := grant.Note
	if !note.IsZero() {
		if _, err := fmt.Sscanf(string(note.Data), h.getNotePrefix()+"%d", &h.count); err != nil {
			h.reportViolation("a holder with %s received the note %q", h.getNotePrefix(), note.Data)
		}
	}
	noteCount := h.count
	h.clients.logChecks = append(h.clients.logChecks, func(log []dcb.SequencedEvent) error {
		if max(grant.Position, note.Position) > uint64(len(log)) || grant.ChangedAt > grant.Position ||
			h.countMatches(log[grant.ChangedAt:grant.Position]) > 0 || note.Position != 0 && h.countMatches(log[:note.Position]) != noteCount {
			return fmt.Errorf("the grant %+v for %+v is false", grant, h.request)
		}
		return nil
	})
	if note.HandoffID != 0 || note.Position >= grant.ChangedAt {
		h.position, h.handoffID = max(note.Position, grant.Position), note.HandoffID
		h.useLock()
		return
	}
	request := &dcb.CountRequest{Items: []dcb.QueryItem{h.request.GetItem()}}
	submitCall(h.cluster, h.lane, h.lane.SubmitCounts, request, func(result dcb.CountResult, err error) {
		if h.checkQueryError(err) {
			h.count, h.position = result.Totals[0].Count, result.Position
			h.scheduleAction(0, h.useLock)
		}
	})
}

// sendMembers releases the lock behind its members, later, or only when it is asked to.
func (h *lockHolder) sendMembers() {
	if !h.clients.isRunning || h.isReleased {
		return
	}
	for range drawElement(h.random, 0, 1, 1, 1, 2, 3) {
		if h.request.Name.Tag == "" || h.drawOneIn(8) {
			// Two chains can then each need the lock that the other holds.
			h.sendMember("locked:0", "locked:1")
		} else {
			h.sendMember(h.request.Name.Tag)
		}
	}
	switch h.random.IntN(8) {
	case 0:
	case 1:
		h.scheduleAction(h.drawDuration(time.Millisecond, maxHoldDuration), h.releaseLock)
	default:
		h.releaseLock()
	}
}

func (h *lockHolder) sendMember(tags ...string) *outcome[dcb.AppendResult] {
	request := h.buildAppend(tags...)
	request.IdempotencyKey = h.generateKey(request.IdempotencyKey, h.clients.head)
	request.Events[0].Type = lockedType
	link := dcb.ChainLink{ID: h.request.ChainID, Index: h.sentCount + 1, SeenCounts: []uint64{h.sentCount}, HandoffIDs: []uint64{h.handoffID}}
	if h.sentCount > 0 {
		link.DependsOn = []uint64{h.sentCount}
	}
	query, expectedCount := dcb.Query{Items: []dcb.QueryItem{h.request.GetItem()}}, h.count+h.sentCount
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: query, After: h.position, Chain: &link}
	// The history knows no handoffs. It gets the condition that the holder means.
	recorded, recordedLink := *request, link
	recordedLink.SeenCounts, recordedLink.HandoffIDs = []uint64{expectedCount}, nil
	recorded.Condition = &dcb.AppendCondition{FailIfEventsMatch: query, Chain: &recordedLink}
	answer := h.submitAppendAs(h.lane, h.client.Caller, request, &recorded)
	h.sentCount++
	h.clients.logChecks = append(h.clients.logChecks, func(log []dcb.SequencedEvent) error {
		if index := findEvent(log, request); index >= 0 && h.countMatches(log[:index]) != expectedCount {
			return fmt.Errorf("the holder of %+v assumed %d matching events before position %d", h.request, expectedCount, index+1)
		}
		if answer.err == nil && h.handoffID != 0 {
			h.counters["commit after a handoff"]++
		}
		return nil
	})
	return answer
}

func (h *lockHolder) releaseLock() {
	if h.isReleased {
		return
	}
	h.isReleased = true
	release := &dcb.LockRelease{ChainID: h.request.ChainID, Name: h.request.Name, LastIndex: h.sentCount, NotePosition: h.position}
	if !h.omitsNote {
		release.Note = []byte(h.getNotePrefix() + strconv.FormatUint(h.count+h.sentCount, 10))
	}
	h.lane.SubmitLocks([]backend.LockCall{{Client: &h.client, Release: release}})
}

// findEvent returns the index of the first event of request, or -1.
func findEvent(log []dcb.SequencedEvent, request *dcb.AppendRequest) int {
	return slices.IndexFunc(log, func(event dcb.SequencedEvent) bool { return slices.Equal(event.Data, request.Events[0].Data) })
}

func (p *process) checkNoLockWaiters() error {
	if p.cluster.isVoter(p.node) {
		for _, queue := range p.sequencer.Status().Locks.Queues {
			if queue.WaiterCount != 0 {
				return fmt.Errorf("%s has writers that wait for locks: %+v", p.node.info.ID, p.sequencer.Status().Locks)
			}
		}
	}
	return nil
}
