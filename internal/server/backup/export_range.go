package backup

import (
	"cmp"
	"errors"
	"fmt"
)

const partialExportAdvice = "repeat the export, or pass --allow-partial to import a part of it on purpose"

const exportVersion = 2

var errUnknownExportEnd = errors.New("the file has the format of an earlier release's export, which does not state its end and may be truncated; " +
	"pass --expected-events N, where N is the position that the export printed (the source cluster's head) minus its --after; " +
	"or export again with this release; or pass --allow-partial to import the file unchecked")

// exportRange states that an export has the events in (After, Through]. Every line
// repeats it, so any part of an export shows what is missing, and each line is still an event.
type exportRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	// Version is 0 in an export of the fourth release, which omits SharedPosition even if the source has one.
	Version int `json:"version"`
	// ClusterID and SharedPosition are as in a backup's manifest.
	ClusterID      string  `json:"clusterId,omitempty"`
	SharedPosition *uint64 `json:"sharedPosition,omitempty"`
	// FirstHash and AfterHash are hashCommit of the source's events at positions 1 and After. Only an export's first line has them.
	FirstHash uint64 `json:"firstHash,omitzero,string"`
	AfterHash uint64 `json:"afterHash,omitzero,string"`
}

// exportChecker verifies that a file has all lines of each export in it, in order.
type exportChecker struct {
	// current is the range of the latest exported line, and position is that line's.
	// Through grows within an export that was resumed at a later head.
	current  exportRange
	position uint64
	// hasExpectedCount states that the caller compares the number of lines with ImportOptions.ExpectedEventCount.
	hasExpectedCount bool
	// covered has the positions of the exports so far, by their cluster ID.
	covered       map[string]exportRange
	lastClusterID string
	// initialAfter is After of the latest export that was unrelated to the preceding ones.
	initialAfter uint64
	history      historyChecker
}

func newExportChecker(hasExpectedCount bool) exportChecker {
	return exportChecker{hasExpectedCount: hasExpectedCount, history: historyChecker{startHashes: map[uint64]uint64{}, endHashes: map[uint64]bool{}}}
}

// hasExportFields reports whether line has the fields that every release has exported.
// The output of `tagstore read` has no keys.
func (l *eventLine) hasExportFields() bool {
	return l.Position != 0 && l.Timestamp != "" && (l.IdempotencyKey != "" || l.EventCount != 0)
}

// addLine ignores a line that is not from an export.
func (c *exportChecker) addLine(line *eventLine) error {
	if line.Export == (exportRange{}) {
		if line.hasExportFields() && !c.hasExpectedCount {
			return errUnknownExportEnd
		}
		return c.history.addLine(line)
	}
	if isResumed := line.Export.After == c.current.After && line.Position == c.position+1; !isResumed && c.checkEnd() == nil {
		c.position = line.Export.After
	}
	if line.Position != c.position+1 {
		return fmt.Errorf("the export is incomplete: position is %d; expected %d; %s", line.Position, c.position+1, partialExportAdvice)
	}
	c.current, c.position = line.Export, line.Position
	return cmp.Or(c.addExport(line.Export), c.history.addLine(line))
}

// addExport accepts any export without a cluster ID, since that may have another source than the earlier ones.
func (c *exportChecker) addExport(exported exportRange) error {
	if exported.ClusterID == "" {
		return nil
	}
	covered, exists := c.covered[exported.ClusterID]
	earlier, mustContinue := covered, exists
	if !exists {
		covered = exported
		if isRelated, err := c.history.addExport(exported); err != nil {
			return err
		} else if !isRelated {
			earlier, mustContinue = c.inferPredecessor(exported)
		}
	}
	if mustContinue && (exported.After < earlier.After || exported.After > earlier.Through) {
		return fmt.Errorf("the export after position %d does not continue the earlier exports of its cluster, which have positions %d to %d; %s",
			exported.After, earlier.After+1, earlier.Through, partialExportAdvice)
	}
	if c.covered == nil {
		c.covered = map[string]exportRange{}
	}
	covered.Through = max(covered.Through, exported.Through)
	c.covered[exported.ClusterID], c.lastClusterID = covered, exported.ClusterID
	return nil
}

// inferPredecessor returns the preceding cluster's range, and whether exported must continue it. A shared position
// may be the only evidence of a copy: an import can keep the source's positions without its timestamps or keys.
func (c *exportChecker) inferPredecessor(exported exportRange) (earlier exportRange, mustContinue bool) {
	earlier, exists := c.covered[c.lastClusterID]
	if !exists || exported.SharedPosition == nil && earlier.SharedPosition == nil {
		c.initialAfter = exported.After
		return earlier, false
	}
	return earlier, exported.After > 0 || c.initialAfter > 0
}

func (c *exportChecker) checkEnd() error {
	if c.position < c.current.Through {
		return fmt.Errorf("the export is truncated: it ends at position %d; expected %d; %s", c.position, c.current.Through, partialExportAdvice)
	}
	return nil
}
