package backup

import "fmt"

const partialReadAdvice = "repeat `tagstore read`, or pass --allow-partial to import a part of its output on purpose"

// readChecker verifies that a file has the line that each line of `tagstore read` announces.
type readChecker struct {
	// nextPosition is that of the latest line. hasPosition is false if a program has removed that line's own position.
	nextPosition uint64
	hasPosition  bool
}

func (c *readChecker) addLine(line *eventLine) error {
	if c.nextPosition != 0 && c.hasPosition && line.Position != c.nextPosition {
		return fmt.Errorf("position is %d; expected %d, the nextPosition of the previous line; %s", line.Position, c.nextPosition, partialReadAdvice)
	}
	c.nextPosition, c.hasPosition = line.NextPosition, line.Position != 0
	return nil
}

func (c *readChecker) checkEnd() error {
	if c.nextPosition != 0 {
		return fmt.Errorf("the file is truncated: its last line has the nextPosition %d; %s", c.nextPosition, partialReadAdvice)
	}
	return nil
}
