package decide

import "time"

const (
	// maxFoldEventCount bounds the events of a page that one batch folds into an entry, unless Config.HasRemoteHost is set. A process that is
	// busy with a whole page serves no other item, loses its locks, and counts as blocked, so that its successor reads the page too.
	maxFoldEventCount = 256
	minFoldEventCount = 16
	// A grown slice takes sliceDuration longer than two of the smallest, so the fixed costs of batches at most double the time of a page.
	sliceDuration        = 100 * time.Millisecond
	maxSliceGrowthFactor = 16
)

// sliceSizer chooses the number of events in each slice of one page.
type sliceSizer struct {
	eventCount, sliceCount int
	// baseDuration is that of a batch with a slice of maxFoldEventCount events.
	baseDuration time.Duration
	// isPageSlow is set if folding the page takes longer than a lock may be kept.
	isPageSlow bool
}

// recordSlice takes the duration of the last batch. That may precede the first slice, so the second one is measured.
func (s *sliceSizer) recordSlice(batchDuration time.Duration) {
	if s.sliceCount++; s.sliceCount == 1 {
		return
	}
	if s.sliceCount == 2 || batchDuration < s.baseDuration {
		s.baseDuration = batchDuration
	}
	factor := min(float64(sliceDuration+2*s.baseDuration)/float64(max(batchDuration, 1)), maxSliceGrowthFactor)
	s.eventCount = max(int(factor*float64(s.eventCount)), maxFoldEventCount)
}

// recordLocalSlice shrinks the slices of a slow fold to sharedBatchDuration. Each step of another decision waits for one batch,
// so longer ones would exceed the timeout of its locks. A slice has at least one event per run, since the runs may be what is slow.
func (s *sliceSizer) recordLocalSlice(batchDuration time.Duration, stepCount, runCount int) {
	if stepCount > 0 && batchDuration > 0 {
		s.eventCount = int(min(max(sharedBatchDuration*time.Duration(stepCount)/batchDuration, minFoldEventCount, time.Duration(runCount)), maxFoldEventCount))
	}
}
