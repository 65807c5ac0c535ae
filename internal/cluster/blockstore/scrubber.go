package blockstore

import (
	"bytes"
	"cmp"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	// The files are listed, and failed work is repeated, once in maintenanceSteps steps of the scrub.
	maintenanceSteps = 4
	// A pass of the scrub takes at least minPassSteps, so that a small store is not read all the time.
	minPassSteps = 40
	// busyScrubDivisor divides the budget while the log grows faster than the scrub reads, or a small machine is under load.
	busyScrubDivisor = 8
	// segmentBlockCost is what the listing of a segment's references takes from the blockCount of a step.
	segmentBlockCost = 16
	// segmentListingPause lengthens the interval of the listing for each segment, so that it takes about 1% of a core.
	segmentListingPause = 200 * time.Microsecond
)

// scrubBudget is that of one step.
var scrubBudget = auditBudget{2 << 20, 256}

func (n *node) getMaintenanceInterval() time.Duration {
	return maintenanceSteps * n.config.ScrubInterval
}

// scrubber finds the faults that no read has met. It audits one segment after another, and compares the files with what was written.
type scrubber struct {
	*node
	writer      *logWriter
	directory   *directory
	repairer    *repairer
	searcher    *logSearcher
	checkpoints *checkpointer

	// current is nil between two segments. cursor is the address of the next one.
	current *audit
	cursor  uint64
	// unusedBudget is what a step has left for the next segment, or the zero value.
	unusedBudget auditBudget
	// stepLogEnd is the end of the log at the latest step.
	stepLogEnd                         uint64
	stepDueAt, passDueAt, listingDueAt time.Duration
	isListing                          bool
	// incomplete is the result of the latest listing.
	incomplete []recordlog.SegmentSize
}

func (s *scrubber) advanceScrub() {
	if !s.isListing && s.env.Now() >= s.listingDueAt {
		s.startListing()
	}
	if budget := s.unusedBudget; budget.byteCount > 0 && budget.blockCount > 0 {
		s.current, s.unusedBudget = &audit{addresses: s.log.FindSegment(s.cursor)}, auditBudget{}
		s.current.startStep(s.directory, budget, s.finishStep)
	}
	if s.current != nil && s.current.isRunning || !s.isDue(&s.stepDueAt, s.config.ScrubInterval) {
		return
	}
	if s.current == nil {
		if s.cursor == 0 && !s.isDue(&s.passDueAt, minPassSteps*s.config.ScrubInterval) {
			s.stepDueAt = s.passDueAt
			return
		}
		s.current = &audit{addresses: s.log.FindSegment(s.cursor)}
	}
	s.current.startStep(s.directory, s.takeBudget(), s.finishStep)
}

// takeBudget returns that of the step that starts now.
func (s *scrubber) takeBudget() auditBudget {
	budget := scrubBudget
	if s.log.GetEnd()-s.stepLogEnd > uint64(budget.byteCount/s.getLoadGrowthDivisor()) {
		budget = auditBudget{budget.byteCount / busyScrubDivisor, budget.blockCount / busyScrubDivisor}
	}
	s.stepLogEnd = s.log.GetEnd()
	return budget
}

func (s *scrubber) finishStep() {
	for _, failure := range s.current.failures {
		s.repairer.addFailure(failure.extent.getAddresses())
	}
	if s.current.failures = nil; !s.current.isComplete() {
		return
	}
	// The last segment grows, so the pass ends there.
	if s.cursor = s.current.addresses.End; s.log.FindSegment(s.cursor).Start != s.cursor {
		s.cursor = 0
	} else {
		s.unusedBudget = auditBudget{s.current.unusedBudget.byteCount, s.current.unusedBudget.blockCount - segmentBlockCost}
		s.env.ScheduleFlush(s.env.Now())
	}
	s.current = nil
}

// fileListing is what the disk has.
type fileListing struct {
	incomplete []recordlog.SegmentSize
	names      []string
	checkpoint []byte
	err        error
}

func (s *scrubber) startListing() {
	var listing fileListing
	log, durableEnd, path := s.log.NewSnapshot(), s.log.GetDurableEnd(), s.getPath(checkpointName)
	lacksData, written := len(s.repairer.suspects) > 0 || s.searcher.searchFrom != maxAddress, s.checkpoints.durable
	s.isListing = true
	s.env.RunInBackground(func() {
		var listError, readError error
		if listing.incomplete, listing.err = log.ListIncompleteSegments(durableEnd); lacksData {
			listing.names, listError = log.ListFileNames()
		}
		if listing.checkpoint, readError = recordlog.ReadCheckpoint(durablefs.DeviceFS{FS: s.config.FS}, path); isLogDamage(readError) || errors.Is(readError, os.ErrNotExist) {
			readError = nil
		}
		listing.err = cmp.Or(listing.err, listError, readError)
	}, func() {
		s.isListing, s.listingDueAt = false, s.env.Now()+max(s.getMaintenanceInterval(), time.Duration(len(s.log.ListSegments()))*segmentListingPause)
		if listing.err != nil {
			s.reportDiskError(listing.err)
		} else if written == s.checkpoints.durable && s.checkpoints.next == nil && !s.checkpoints.isOutdated() && len(written.encoded) > 0 && !bytes.Equal(written.encoded, listing.checkpoint) {
			s.env.Probe("blockstore.checkpoint_rewritten")
			s.env.Logger().Error("the checkpoint is damaged, missing or old, and will be written again", "path", path)
			s.isCheckpointRequested = true
		}
		s.inspectSegments(&listing)
	})
}

// inspectSegments makes each segment suspect whose file has disappeared, shrunk or returned.
func (s *scrubber) inspectSegments(listing *fileListing) {
	for _, size := range listing.incomplete {
		if size.LossCount > 0 || !slices.Contains(s.incomplete, size) {
			s.env.Probe("blockstore.segment_changed")
			s.repairer.addSuspect(s.log.FindSegment(size.Base))
			s.searcher.restartSearch()
		}
	}
	s.log.ClearLosses(listing.incomplete)
	if s.incomplete = listing.incomplete; s.log.RequestRestore(listing.incomplete) {
		s.writer.isRequested = true
	}
	// A file that returns may have erased events, which only a start erases again.
	if s.erasures.lastTombstone > 0 {
		return
	}
	for _, base := range s.log.AdoptSegments(listing.names) {
		s.env.Probe("blockstore.segment_returned")
		s.directory.repeatPurge(base)
		s.repairer.missingBases = slices.DeleteFunc(s.repairer.missingBases, func(missing uint64) bool { return missing == base })
		s.repairer.addSuspect(s.log.FindSegment(base))
		s.searcher.restartSearch()
	}
}

func (s *scrubber) getIdleDuration() time.Duration {
	if len(s.repairer.suspects) > 0 {
		return 0
	}
	return max(0, min(s.stepDueAt, s.listingDueAt)-s.env.Now())
}
