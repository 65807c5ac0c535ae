package standby

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// A source that has lost the end of an earlier history can have an erased event without its tombstone. A standby that had the event before
// never reads it again, and cannot append a tombstone itself, since each position belongs to the source. So one gateway compares
// the erased events before the fork, and has the source append the tombstones of those that the standby still has.

const (
	// erasureCheckInterval separates the attempts after a failure.
	erasureCheckInterval = 250 * time.Millisecond
	// maxTombstoneItemCount items, each with the type and all tags of an event, stay within dcb.MaxQueryBytes.
	maxTombstoneItemCount = dcb.MaxQueryBytes / ((dcb.MaxEventTags + 1) * dcb.MaxNameBytes)
	// Erased appends within maxComparedSpan positions share a read of the standby.
	maxComparedSpan = 1024
)

const missingTombstoneAction = "upgrade the source if it runs an earlier release, or repeat on it each `tagstore erase --yes` that a restore or a forced promotion may have cut off"

// missingTombstoneError names no tag, since a token that may only monitor gets the status.
type missingTombstoneError struct {
	position uint64
	cause    error
}

func (e *missingTombstoneError) Error() string {
	return fmt.Sprintf("the standby has the data of the event at position %d, which its source has erased, and the request for the missing tombstone has failed: %v", e.position, e.cause)
}

func (e *missingTombstoneError) Unwrap() error { return e.cause }

// findLastSuspectPosition returns the last position that a standby may have copied before its source lost a tombstone of it.
// The standby had startPosition when it began to follow histories.
func findLastSuspectPosition(histories dcb.Histories, sourceID string, startPosition uint64) (position uint64) {
	// The entries after that of the source are the standby's own.
	for _, history := range histories {
		if history.ClusterID == sourceID {
			break
		}
		// A complete history counts too: `restore --complete` may be combined with --through.
		position = max(position, min(history.ForkPosition, startPosition))
	}
	return position
}

// erasureComparison connects a standby and its source.
type erasureComparison struct {
	readStandby transfer.PageReader
	readSource  func(context.Context, *tagstorev1.ReadAppendsRequest) (*tagstorev1.ReadAppendsResponse, error)
	// waitForSource returns once the standby has all events that the source had at the call.
	waitForSource     func(context.Context) error
	requestTombstones func(context.Context, dcb.Query) error
}

// comparePage returns a position through which the source has a tombstone of each event that only it has erased. That is after if it fails.
func (c *erasureComparison) comparePage(ctx context.Context, after, through uint64) (covered uint64, _ error) {
	page, err := c.readSource(ctx, &tagstorev1.ReadAppendsRequest{After: after, Through: min(through, after+transfer.MaxRangePositions), OmitsIntactAppends: true})
	if err != nil {
		return after, err
	}
	erased := slices.DeleteFunc(page.Appends, func(stored *tagstorev1.StoredAppend) bool { return !stored.HasErasedEvent() })
	missed, err := c.listMissedEvents(ctx, erased)
	if err == nil && len(missed) > 0 {
		// Their tombstones may be among the events that the standby has yet to copy.
		if err = c.waitForSource(ctx); err == nil {
			missed, err = c.listMissedEvents(ctx, erased)
		}
	}
	if err != nil {
		return after, err
	}
	for items := range slices.Chunk(listDistinctItems(missed), maxTombstoneItemCount) {
		if err := c.requestTombstones(ctx, dcb.Query{Items: items}); err != nil {
			return after, &missingTombstoneError{missed[0].position, err}
		}
	}
	return page.Covered, nil
}

// missedEvent is one that only the source has erased.
type missedEvent struct {
	*tagstorev1.Event
	position uint64
}

// listMissedEvents takes appends of the source, in the order of their positions.
func (c *erasureComparison) listMissedEvents(ctx context.Context, erased []*tagstorev1.StoredAppend) (missed []missedEvent, _ error) {
	for len(erased) > 0 {
		count := 1
		for count < len(erased) && erased[count].Position-erased[0].Position < maxComparedSpan {
			count++
		}
		own, err := c.readStandby(ctx, erased[0].Position-1, erased[count-1].Position)
		if err != nil {
			return nil, err
		}
		for _, stored := range own.Appends {
			if len(erased) == 0 || stored.Position != erased[0].Position {
				continue
			}
			for index, event := range erased[0].Events[:min(len(stored.Events), len(erased[0].Events))] {
				if event.Erased && !stored.Events[index].Erased {
					missed = append(missed, missedEvent{event, stored.Position + uint64(index)})
				}
			}
			erased = erased[1:]
		}
		if len(erased) > 0 && erased[0].Position <= own.Covered {
			return nil, fmt.Errorf("%w: only the source has an append at position %d", errDiverged, erased[0].Position)
		}
	}
	return missed, nil
}

// listDistinctItems returns the narrowest items that match events.
func listDistinctItems(events []missedEvent) []dcb.QueryItem {
	items := map[string]dcb.QueryItem{}
	for _, event := range events {
		item := dcb.QueryItem{Tags: event.Tags}
		// No item may name dcb.ErasureType, so an ordinary event of that type was erased by a tag.
		if event.Type != dcb.ErasureType {
			item.Types = []string{event.Type}
		}
		items[fmt.Sprintf("%q %q", item.Types, item.Tags)] = item
	}
	return slices.Collect(maps.Values(items))
}

// RequestTombstones makes the source of standby append the tombstones that it lacks for the erased events that match query.
func RequestTombstones(ctx context.Context, standby *protocol.Standby, query dcb.Query) error {
	source, err := dialSource(standby.Link)
	if err != nil {
		return err
	}
	defer source.closeConnections()
	source.clusterID = standby.SourceID
	return source.requestTombstones(ctx, query)
}

// erasureCheck is the progress of a gateway's comparison. It outlasts the sessions with the same histories.
type erasureCheck struct {
	histories       dcb.Histories
	checkedPosition uint64
	// failure belongs to the page after checkedPosition, or is nil.
	failure *missingTombstoneError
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
	comparison := erasureComparison{
		readStandby: s.readOwnPage, waitForSource: s.waitUntilCurrent,
		readSource: func(ctx context.Context, request *tagstorev1.ReadAppendsRequest) (*tagstorev1.ReadAppendsResponse, error) {
			return s.source.readAnnouncedPage(ctx, request, acceptAnyPage)
		},
		requestTombstones: func(ctx context.Context, query dcb.Query) error {
			return RequestTombstones(ctx, s.state.Standby, query)
		},
	}
	for through := findLastSuspectPosition(s.state.Histories, s.state.Standby.SourceID, s.state.Position); after < through && ctx.Err() == nil; {
		var err error
		covered := after
		if s.isFirstCopier() {
			covered, err = comparison.comparePage(ctx, after, through)
		}
		if failure, isMissing := errors.AsType[*missingTombstoneError](err); err == nil || isMissing && ctx.Err() == nil {
			s.updateLocked(func() { s.erasures.checkedPosition, s.erasures.failure = covered, failure })
		}
		if covered == after {
			_ = waitFor(ctx, erasureCheckInterval) // The loop tests ctx.
		}
		after = covered
	}
}

// waitUntilCurrent implements erasureComparison.waitForSource.
func (s *session) waitUntilCurrent(ctx context.Context) (err error) {
	for startTime, isCurrent := time.Now(), false; !isCurrent && err == nil; {
		err = waitFor(ctx, copyPollInterval)
		s.updateLocked(func() { isCurrent = s.lag.currentAt.After(startTime) })
	}
	return err
}

func (c *erasureCheck) listProblems() []dcb.Problem {
	if c.failure == nil {
		return nil
	}
	return []dcb.Problem{{Description: c.failure.Error(), Action: missingTombstoneAction}}
}
