package api

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// sparseLog has an erased event at every wordPositionCount-th position through forkPosition, and then tombstones.
type sparseLog struct {
	backend.Backend
	forkPosition uint64
	tombstones   []dcb.Event
}

func newErasedEvent(position uint64) *dcb.SequencedEvent {
	return &dcb.SequencedEvent{Event: dcb.Event{Type: "T", Erased: true}, Position: position}
}

func (l *sparseLog) SubmitAppends(calls []backend.AppendCall) {
	l.tombstones = append(l.tombstones, calls[0].Request.Events...)
	calls[0].Done(dcb.AppendResult{}, nil)
}

func (l *sparseLog) SubmitReads(calls []backend.ReadCall) {
	request, head := calls[0].Request, l.forkPosition+uint64(len(l.tombstones))
	page := dcb.ReadPage{Head: head, Position: request.After}
	for last := min(head, request.Before-1); page.Position < last && !page.HasMore; page.HasMore = len(page.Events) == 4096 {
		if page.Position++; page.Position <= l.forkPosition && page.Position%wordPositionCount == 0 {
			page.Events = append(page.Events, *newErasedEvent(page.Position))
		} else if page.Position > l.forkPosition && request.Query.IncludesErasures {
			page.Events = append(page.Events, dcb.SequencedEvent{Event: l.tombstones[page.Position-l.forkPosition-1], Position: page.Position})
		}
	}
	calls[0].Done(page, nil)
}

func TestErasureFindsMoreMissingTombstonesThanItsMemoryHolds(t *testing.T) {
	const eventCount = maxOrphanWordCount + 100
	log := &sparseLog{forkPosition: eventCount * wordPositionCount}
	for _, number := range []uint64{1, maxOrphanWordCount, maxOrphanWordCount + 1, eventCount - 1} {
		log.tombstones = append(log.tombstones, dcb.NewTombstone(newErasedEvent(number*wordPositionCount)))
	}
	s := New(Config{Lanes: []backend.Backend{log}, GetHistories: func() (dcb.Histories, uint64, bool) {
		return dcb.Histories{{ForkPosition: log.forkPosition}}, 0, true
	}})
	defer s.GRPCServer().Stop()
	for _, isConfirmed := range []bool{false, true} {
		var result dcb.EraseResult
		require.NoError(t, s.runErasePass(t.Context(), erasure{EraseRequest: &dcb.EraseRequest{Confirm: isConfirmed}}, &result))
		require.EqualValues(t, eventCount-4, result.EventCount)
		require.EqualValues(t, 4, result.AlreadyErasedCount)
	}
	erased := map[string]bool{}
	for _, tombstone := range log.tombstones {
		erased[string(tombstone.Data)] = true
	}
	require.True(t, len(log.tombstones) == eventCount && len(erased) == eventCount)
}
