package standby

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A source that has lost the end of an earlier history can have an erased event without its tombstone. A standby that had the event before
// never reads it again, and cannot append a tombstone itself. So one gateway compares the erased events before the fork,
// and reports the first that the standby still has, until the erasure is repeated on the source.

// erasureCheckInterval separates the attempts after a failure, and the reads of an event that is not erased yet.
const erasureCheckInterval = 250 * time.Millisecond

// erasureCheck is the progress of the comparison. It outlasts the sessions with the same histories.
type erasureCheck struct {
	histories       dcb.Histories
	checkedPosition uint64
	// missedPosition is that of an event which only the source has erased, or 0.
	missedPosition uint64
}

// findLastSuspectPosition returns the last position that the standby may have copied before its source lost a tombstone of it.
func findLastSuspectPosition(state *protocol.Restore) (position uint64) {
	// The entries after that of the source are the standby's own.
	for _, history := range state.Histories {
		if history.ClusterID == state.Standby.SourceID {
			break
		}
		if !history.IsComplete {
			position = max(position, min(history.ForkPosition, state.Position))
		}
	}
	return position
}

// checkErasures returns when the comparison is complete, or ctx has ended.
func (s *session) checkErasures(ctx context.Context) {
	var after uint64
	s.updateLocked(func() {
		if !slices.Equal(s.erasures.histories, s.state.Histories) {
			s.erasures = erasureCheck{histories: s.state.Histories}
		}
		after = s.erasures.checkedPosition
	})
	for through := findLastSuspectPosition(&s.state.Restore); after < through && ctx.Err() == nil; {
		covered := after
		if state := s.GetState(); len(state.Standby.Copiers) > 0 && slices.Min(state.Standby.Copiers) == s.config.Node {
			covered = s.checkPage(ctx, after, min(through, after+transfer.MaxRangePositions))
		}
		if covered == after {
			_ = waitFor(ctx, erasureCheckInterval) // The loop tests ctx.
		}
		after = covered
		s.updateLocked(func() { s.erasures.checkedPosition = after })
	}
}

// checkPage returns the position through which the standby has all erasures of the source. That is after if the source has not answered.
func (s *session) checkPage(ctx context.Context, after, through uint64) (covered uint64) {
	page, err := s.source.readAnnouncedPage(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: through, OmitsIntactAppends: true}, acceptAnyPage)
	if err != nil {
		return after
	}
	readAt := time.Now()
	for _, stored := range page.Appends {
		if stored.HasErasedEvent() && s.waitForErasures(ctx, stored, readAt) != nil {
			return after
		}
	}
	return page.Covered
}

// waitForErasures returns nil once the standby has erased each event that is erased in expected, which the source had at readAt.
func (s *session) waitForErasures(ctx context.Context, expected *tagstorev1.StoredAppend, readAt time.Time) error {
	for {
		// Until then, the tombstone may be among the events that the standby has yet to copy.
		var hasTombstones bool
		s.updateLocked(func() { hasTombstones = s.lag.currentAt.After(readAt) })
		if own, err := s.readOwnPage(ctx, expected.Position-1, expected.Position); err == nil {
			position := findMissedErasure(expected, own.Appends)
			if position == 0 || hasTombstones {
				s.updateLocked(func() { s.erasures.missedPosition = position })
			}
			if position == 0 {
				return nil
			}
		}
		if err := waitFor(ctx, erasureCheckInterval); err != nil {
			return err
		}
	}
}

// findMissedErasure returns the position of the first event that is erased in expected and not in own, or 0.
func findMissedErasure(expected *tagstorev1.StoredAppend, own []*tagstorev1.StoredAppend) uint64 {
	for _, stored := range own {
		for index, event := range stored.Events[:min(len(stored.Events), len(expected.Events))] {
			if expected.Events[index].Erased && !event.Erased {
				return expected.Position + uint64(index)
			}
		}
	}
	return 0
}

// listProblems names no tag, since a token that may only monitor gets the status.
func (c *erasureCheck) listProblems() []dcb.Problem {
	if c.missedPosition == 0 {
		return nil
	}
	return []dcb.Problem{{
		Description: fmt.Sprintf("the standby has the data of the event at position %d, which its source has erased but has no tombstone of", c.missedPosition),
		Action:      "repeat `tagstore erase --yes` for that event on the source, and each other erasure that a restore or a forced promotion of the source may have cut off",
	}}
}
