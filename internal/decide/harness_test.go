package decide

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

var countFold = &Fold{Initial: 0, CodeHash: 1, IsPortable: true, HasExactEquality: true}

// sale writes one event with tags, unless its first item has capacity events. Its result is that item's count.
type sale struct {
	tags     []string
	capacity int
}

// harness is the host of one executor. A test plays the store.
type harness struct {
	// rules replaces those of the harness, unless it is nil.
	rules Rules
	*Executor
	t        testing.TB
	time     time.Duration
	requests []Request
	answered []*Command
	keyCount int
}

func newHarness(t testing.TB) *harness {
	h := &harness{t: t}
	h.Executor = NewExecutor(Config{Random: rand.New(rand.NewPCG(1, 2)), CodeHash: 1, StateCodec: h, CacheItemCount: 1000})
	h.SetPeerCount(1)
	return h
}

func (*harness) EncodeState(_ *Fold, state any) ([]byte, error) {
	return []byte(strconv.Itoa(state.(int))), nil
}

func (*harness) DecodeState(_ *Fold, data []byte) (any, error) { return strconv.Atoi(string(data)) }

func (*harness) CopyState(_ *Fold, state any) (any, bool) { return state, true }

func (*harness) ApplyEvent(_ *Fold, state any, _ FoldEvent) (any, error) {
	return state.(int) + 1, nil
}

func (*harness) Decide(run *Run) {
	command, count := run.Command.(sale), run.Inputs[0].State.(int)
	if run.IsMismatch = command.capacity == mismatchedCapacity; run.IsMismatch {
		run.Err = dcb.Errorf(dcb.CodeInvalidArgument, "the command is local to its origin")
		return
	}
	if run.Result, run.EncodedResult = count, []byte{}; count < command.capacity {
		run.Events = []dcb.Event{{Type: "Sold", Tags: command.tags}}
	}
}

// newItem takes tags that are separated by "+".
func newItem(tags string) Item { return NewItem(countFold, strings.Split(tags, "+")) }

// newSale returns an owned command that writes all its items.
func (h *harness) newSale(capacity int, items ...string) *Command {
	h.keyCount++
	command, value := &Command{Call: context.Background(), IsOwned: true, Key: strconv.Itoa(h.keyCount), Hash: HasResultBit}, sale{capacity: capacity}
	for _, tags := range items {
		command.Items = append(command.Items, newItem(tags))
		value.tags = append(value.tags, strings.Split(tags, "+")...)
	}
	slices.Sort(value.tags)
	value.tags = slices.Compact(value.tags)
	command.Value = value
	return command
}

func (h *harness) submitSale(capacity int, items ...string) *Command {
	command := h.newSale(capacity, items...)
	h.Submit(command)
	h.flushAll()
	return command
}

// assumeOverload makes the bounds on the age of a backlog apply to owned commands.
func (h *harness) assumeOverload() { h.scheduler.monitor.overloadedUntil = Never }

func (h *harness) flushAll() {
	for {
		output := h.Flush(h.time)
		h.requests, h.answered = append(h.requests, output.Requests...), append(h.answered, output.Answered...)
		if output.Batch != nil {
			output.Batch.Evaluate(cmp.Or[Rules](h.rules, h))
		}
		if output.FlushAt > h.time {
			return
		}
	}
}

func takeRequests[T Request](h *harness) (taken []T) {
	h.requests = slices.DeleteFunc(h.requests, func(request Request) bool {
		typed, matches := request.(T)
		if matches {
			taken = append(taken, typed)
		}
		return matches
	})
	return taken
}

func takeRequest[T Request](h *harness) T {
	h.t.Helper()
	taken := takeRequests[T](h)
	require.Len(h.t, taken, 1)
	return taken[0]
}

func (h *harness) completeRequest(request Request) {
	h.Complete(request)
	h.flushAll()
}

func (h *harness) answerRead(head uint64, events ...dcb.SequencedEvent) {
	h.t.Helper()
	read := takeRequest[*Read](h)
	read.Page = dcb.ReadPage{Events: events, Head: head, Position: head}
	h.completeRequest(read)
}

func newEvent(position uint64, tags ...string) dcb.SequencedEvent {
	return dcb.SequencedEvent{Event: dcb.Event{Type: "Sold", Tags: tags}, Position: position}
}

func (h *harness) commitAppend(m *Append, position uint64) {
	m.Result = dcb.AppendResult{FirstPosition: position, LastPosition: position}
	h.completeRequest(m)
}

func (h *harness) failAppend(m *Append, code dcb.Code) {
	m.Err = &dcb.Error{Code: code}
	h.completeRequest(m)
}

func (h *harness) grantLock(grant dcb.LockGrant) *Acquisition {
	h.t.Helper()
	a := takeRequest[*Acquisition](h)
	a.Grant = grant
	h.completeRequest(a)
	return a
}

// loadShow leaves the item "show" cached with one event, at position 10.
func (h *harness) loadShow() {
	h.submitSale(1, "show", "first+show")
	h.answerRead(9)
	h.commitAppend(takeRequest[*Append](h), 10)
	h.answered, h.scheduler.window = nil, window{}
}

func (h *harness) encodeCount(tags string, count int) []byte {
	return h.items.notes.appendRecord(nil, newItem(tags), version{state: count, eventCount: uint64(count)})
}

func getCondition(m *Append) *dcb.AppendCondition { return m.BuildRequest(&AppendBuffer{}).Condition }
