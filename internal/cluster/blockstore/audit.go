package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// auditBudget ends a step of an audit after the block that reaches one of its limits.
type auditBudget struct{ byteCount, blockCount int }

// audit verifies, on the device, all references of the directory into a range of addresses.
type audit struct {
	addresses recordlog.AddressRange
	// remaining lists the runs that are not verified yet, once isListed is set.
	remaining           []reference
	isListed, isRunning bool
	// unusedBudget is what remained after the last run.
	unusedBudget auditBudget
	// failures are damage. err is any other failure, after which the step is repeated.
	failures []reference
	err      error
}

func (a *audit) isComplete() bool { return a.isListed && len(a.remaining) == 0 }

// startStep calls done after the step.
func (a *audit) startStep(d *directory, budget auditBudget, done func()) {
	var sections []section
	if !a.isListed {
		sections = d.listSections(d.hosted, 0, maxPosition)
	}
	log := d.log.NewAuditReader()
	a.isRunning = true
	d.env.RunInBackground(func() {
		defer log.Close()
		if a.err = nil; !a.isListed {
			a.listRuns(log, sections)
		}
		a.verifyRuns(log, budget)
	}, func() {
		if a.isRunning = false; a.err != nil {
			d.reportDiskError(a.err)
		}
		done()
	})
}

func (a *audit) listRuns(log *recordlog.Reader, sections []section) {
	list := listReferences(log, sections, a.addresses)
	failures := slices.DeleteFunc(list.entries, func(entry reference) bool { return entry.err == nil })
	if index := slices.IndexFunc(failures, func(failure reference) bool { return !isLogDamage(failure.err) }); index >= 0 {
		a.err = failures[index].err
	} else {
		a.isListed, a.failures, a.remaining = true, failures, list.runs
	}
}

func (a *audit) verifyRuns(log *recordlog.Reader, budget auditBudget) {
	reader := rangeReader{log: log}
	var loaded logExtent
	var loadError error
	for ; len(a.remaining) > 0; a.remaining = a.remaining[1:] {
		next := a.remaining[0]
		if next.extent != loaded {
			if budget.byteCount <= 0 || budget.blockCount <= 0 {
				return
			}
			loaded, loadError = next.extent, reader.loadBlock(next.extent)
			budget = auditBudget{budget.byteCount - int(loaded.length), budget.blockCount - 1}
		}
		if next.err = loadError; next.err == nil {
			reader.rows, next.err = next.run.resolveRows(reader.rows, &reader.block.Columns, next.chainPartitions, next.after, next.through)
		}
		if isLogDamage(next.err) {
			a.failures = append(a.failures, next)
		} else if a.err = next.err; a.err != nil {
			return
		}
	}
	a.unusedBudget = budget
}

// listFailedRanges returns the positions of failures, without overlaps.
func listFailedRanges(failures []reference) (ranges []positionRange) {
	slices.SortStableFunc(failures, func(a, b reference) int {
		return cmp.Or(slices.Compare(a.partitions, b.partitions), cmp.Compare(a.after, b.after))
	})
	for _, failure := range failures {
		if last := len(ranges) - 1; last >= 0 && areSetsEqual(ranges[last].partitions, failure.partitions) && ranges[last].through >= failure.after {
			ranges[last].through = max(ranges[last].through, failure.through)
		} else {
			ranges = append(ranges, failure.positionRange)
		}
	}
	return ranges
}
