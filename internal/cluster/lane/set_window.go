package lane

import (
	"time"

	"github.com/wildgate/tagstore/internal/runtime/credit"
)

const (
	// The window of a replica set counts rows, each once more per windowUnitBytes of its events.
	// So the smallest window holds more than the largest append, but less than the node's credit.
	windowUnitBytes = 48 << 10
	minSetWindow    = 256
	maxSetWindow    = 1 << 17
	// Rows with up to maxSmallRowBytes of events may queue for smallRowExtraDelay longer. They take little credit, and their refusal
	// hardly reduces the load of a replica, whose cost is per frame. While one replica is down, each stall of another is one of the set.
	maxSmallRowBytes   = 2 << 10
	smallRowExtraDelay = 3 * credit.MaxQueueDelay
)

// setWindow keeps a saturated replica set from taking all credit of the node. It counts the rows that wait for the set.
type setWindow struct {
	credit.Window
	// smallRows is never the smaller limit.
	smallRows credit.Window
	// progressedAt is the latest time at which the set completed its part of an epoch, or had none.
	progressedAt time.Duration
}

func newSetWindow() *setWindow {
	window := credit.NewWindow(minSetWindow, maxSetWindow)
	return &setWindow{Window: window, smallRows: window}
}

func (w *setWindow) adjustLimits(queueDelay time.Duration) {
	w.smallRows.Used = w.Used
	w.smallRows.AdjustLimit(queueDelay - smallRowExtraDelay)
	w.AdjustLimit(queueDelay)
}

func (w *setWindow) refusesRow(r *row) bool {
	w.smallRows.Used = w.Used
	return w.smallRows.IsFull() || len(r.events) > maxSmallRowBytes && w.IsFull()
}
