package backup

import (
	"errors"
	"fmt"
)

// A file that is cut at a line end is still valid JSON Lines. So each part of a file must state its end.

const (
	partialExportAdvice = "repeat the export, or pass --allow-partial to import a part of it on purpose"
	partialReadAdvice   = "repeat `tagstore read`, or pass --allow-partial to import a part of its output on purpose"
)

const exportVersion = 2

var errUnknownEnd = errors.New(`the lines state no end, so they may be truncated; add "isLast":true to the last event; ` +
	"or pass --expected-events N, where N is the number of events that the file's producer wrote " +
	"(for an export of an earlier release, the position that it printed minus its --after); or pass --allow-partial to import the file unchecked")

// exportRange states that an export has the events in (After, Through]. Every line repeats it, so any
// part of an export shows what is missing, and each line is still an event. Only the first has Histories.
type exportRange struct {
	After   uint64 `json:"after"`
	Through uint64 `json:"through"`
	Version int    `json:"version"`
	origin
	// Only the fifth release wrote FirstHash and AfterHash. They are ignored.
	FirstHash string `json:"firstHash,omitzero"`
	AfterHash string `json:"afterHash,omitzero"`
}

func (r *exportRange) isSet() bool { return r.Through != 0 }

// completenessChecker verifies that a file has all lines of each export, output of `tagstore read` or other part in it.
type completenessChecker struct {
	// hasExpectedCount states that the caller compares the number of lines with ImportOptions.ExpectedEventCount.
	hasExpectedCount bool
	// exported is the range of the latest exported line, and exportedPosition is that line's.
	// Through grows within an export that was resumed at a later head.
	exported         exportRange
	exportedPosition uint64
	// nextPosition is that of the latest line. hasPosition is false if a program has removed that line's own position.
	nextPosition uint64
	hasPosition  bool
	// hasEnded is set if the latest line is the stated end of a part that is no export. lacksEnd is set if it states nothing.
	hasEnded, lacksEnd bool
}

func (c *completenessChecker) addLine(line *eventLine) error {
	isAnnounced := c.nextPosition != 0
	if isAnnounced && c.hasPosition && line.Position != c.nextPosition {
		return fmt.Errorf("position is %d; expected %d, the nextPosition of the previous line; %s", line.Position, c.nextPosition, partialReadAdvice)
	}
	if line.Export.isSet() || line.NextPosition != 0 && !isAnnounced {
		if err := c.checkOtherLines(); err != nil {
			return fmt.Errorf("before this line, %w", err)
		}
	}
	mayBeLast := !line.Export.isSet() && line.NextPosition == 0
	// The `read` of the fifth release wrote no IsLast.
	c.hasEnded = mayBeLast && (line.IsLast || isAnnounced)
	c.lacksEnd, c.nextPosition, c.hasPosition = mayBeLast && !c.hasEnded, line.NextPosition, line.Position != 0
	if !line.Export.isSet() {
		return nil
	}
	if isResumed := line.Export.After == c.exported.After && line.Position == c.exportedPosition+1; !isResumed && c.checkExport() == nil {
		c.exportedPosition = line.Export.After
	}
	if line.Position != c.exportedPosition+1 {
		return fmt.Errorf("the export is incomplete: position is %d; expected %d; %s", line.Position, c.exportedPosition+1, partialExportAdvice)
	}
	c.exported, c.exportedPosition = line.Export, line.Position
	return nil
}

// checkExport fails unless the latest export has ended.
func (c *completenessChecker) checkExport() error {
	if c.exportedPosition < c.exported.Through {
		return fmt.Errorf("the export is truncated: it ends at position %d; expected %d; %s", c.exportedPosition, c.exported.Through, partialExportAdvice)
	}
	return nil
}

// checkOtherLines fails unless the lines that are from no export have ended.
func (c *completenessChecker) checkOtherLines() error {
	switch {
	case c.nextPosition != 0:
		return fmt.Errorf("the file is truncated: the last line has the nextPosition %d; %s", c.nextPosition, partialReadAdvice)
	case c.lacksEnd && !c.hasExpectedCount:
		return errUnknownEnd
	}
	return nil
}
