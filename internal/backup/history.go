package backup

import (
	"fmt"
	"math"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const joinAdvice = "pass --allow-partial to join the events unchecked"

// unknownHistories is the list of a copy whose source is not recorded.
var unknownHistories = dcb.Histories{{}}

// origin names the source of a backup or an export. It is zero in those of the fourth release and earlier ones.
type origin struct {
	ClusterID string        `json:"clusterId,omitempty"`
	Histories dcb.Histories `json:"histories,omitempty"`
	// SharedPosition is the earliest fork of the source, which the fifth release wrote instead of Histories.
	SharedPosition *uint64 `json:"sharedPosition,omitempty"`
}

func newOrigin(source *tagstorev1.RestoreState) origin {
	return origin{ClusterID: source.ClusterId, Histories: source.Histories.ToDCB().Truncate(source.Head)}
}

// listHistories returns the list of a copy that has the source's events through position.
// isComplete is the statement of RestoreOptions.IsComplete.
func (o origin) listHistories(position uint64, isComplete bool) dcb.Histories {
	histories := o.Histories
	if o.SharedPosition != nil {
		histories = histories.Merge(dcb.History{ForkPosition: *o.SharedPosition})
	}
	if o.ClusterID != "" {
		histories = histories.Merge(dcb.History{ClusterID: o.ClusterID, ForkPosition: position, IsComplete: isComplete})
	} else if !isComplete {
		histories = unknownHistories
	}
	return histories.Truncate(position)
}

// listHistories extends the statement isComplete to the histories that a standby follows.
func (d *directory) listHistories(position uint64, isComplete bool) dcb.Histories {
	source := d.origin
	if isComplete && d.HasCompleteHistories {
		source.Histories = slices.Clone(source.Histories)
		for index := range source.Histories {
			source.Histories[index].IsComplete = true
		}
	}
	return source.listHistories(position, isComplete)
}

// fileHistory verifies that the parts of a file are ranges of one history, without a gap.
type fileHistory struct {
	// The parts so far have the positions in (after, through].
	after, through uint64
	// earlier has the lists of the parts before the current one.
	earlier dcb.Histories
	// current is the first range that the current part states, and position its latest event.
	current  exportRange
	position uint64
	// sharedPosition is the position through which the current part is known to agree with the others.
	sharedPosition uint64
	// isJoined is set once an append has failed the check.
	isJoined bool
}

func (h *fileHistory) listHistories() dcb.Histories {
	if h.position == 0 {
		return nil
	}
	return h.earlier.Merge(h.current.listHistories(h.position, false)...)
}

// addAppend takes each append that states its position.
func (h *fileHistory) addAppend(parsed parsedAppend) (err error) {
	first, last := parsed.linePosition, parsed.linePosition+uint64(len(parsed.Events))-1
	exported, current := parsed.export, h.current
	switch {
	case h.position == 0:
		h.current, h.after, h.through, h.sharedPosition = exported, first-1, first-1, math.MaxUint64
	case parsed.continuesPart && !exported.isSet() && !current.isSet():
		// One output of `tagstore read` is one event sequence, even where its historyId changes.
		if exported.ClusterID != current.ClusterID {
			h.earlier, h.current = h.listHistories(), exported
		}
	case !exported.isSet() || !current.isSet() || first <= h.position || exported.ClusterID != current.ClusterID || exported.After != current.After:
		h.earlier, h.current = h.listHistories(), exported
		h.sharedPosition = h.earlier.FindSharedPosition(exported.listHistories(math.MaxUint64, false))
	}
	switch {
	case first <= h.after || first > h.through+1:
		err = fmt.Errorf("position %d does not continue the earlier lines, which have positions %d to %d; add the missing export, correct the order, or", first, h.after+1, h.through)
	case min(last, h.through) > h.sharedPosition:
		err = fmt.Errorf("position %d does not continue the history of the earlier lines, which end at position %d: their sources are not known to have the same events beyond position %d; "+
			"remove the events that a restore or recovery discarded, import unrelated clusters separately, or", first, h.through, h.sharedPosition)
	case last > h.through:
		h.sharedPosition = math.MaxUint64
	}
	h.position, h.through = last, max(h.through, last)
	if err != nil {
		h.isJoined = true
		return fmt.Errorf("line %d: %w %s", parsed.lineNumber, err, joinAdvice)
	}
	return nil
}

// checkStore fails unless the store is known to have the events that precede the file in its source.
func (h *fileHistory) checkStore(state *tagstorev1.RestoreState) error {
	if shared := h.listHistories().FindSharedPosition(newOrigin(state).listHistories(state.Head, false)); shared < h.after {
		return fmt.Errorf("the file starts at position %d, but the store is not known to have the events of its source beyond position %d; "+
			"import a file that starts at position %d, or %s", h.after+1, shared, shared+1, joinAdvice)
	}
	return nil
}
