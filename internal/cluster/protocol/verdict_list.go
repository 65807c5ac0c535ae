package protocol

import (
	"slices"
	"sort"
)

// VerdictList holds the verdicts of a batch. Most of them commit at the position after the previous one's, and take no memory.
type VerdictList struct {
	count int
	// runs omits a first run that starts at position 1.
	runs []verdictRun
}

// verdictRun is the verdict at index, followed by commits at consecutive positions.
type verdictRun struct {
	first Verdict
	index int
}

// ListVerdicts returns the list of verdicts.
func ListVerdicts(verdicts ...Verdict) (list VerdictList) {
	for index := range verdicts {
		list.Add(&verdicts[index])
	}
	return list
}

// Len returns the number of verdicts.
func (l *VerdictList) Len() int { return l.count }

// Reserve allocates capacity for count further verdicts, of which the usual share are refusals.
func (l *VerdictList) Reserve(count int) {
	const verdictsPerRun = 24
	l.runs = slices.Grow(l.runs, count/verdictsPerRun)
}

// Add appends a copy of verdict.
func (l *VerdictList) Add(verdict *Verdict) {
	if verdict.Code != VerdictCommitted || verdict.Position != l.continueRun(len(l.runs)-1, l.count) {
		l.runs = append(l.runs, verdictRun{*verdict, l.count})
	}
	l.count++
}

// AddCommits appends count verdicts, at least one, that commit at consecutive positions from firstPosition.
func (l *VerdictList) AddCommits(firstPosition uint64, count int) {
	l.Add(&Verdict{Position: firstPosition})
	l.count += count - 1
}

// continueRun returns the position at index, if that is in the run with runIndex.
func (l *VerdictList) continueRun(runIndex, index int) uint64 {
	if runIndex < 0 {
		return uint64(index + 1)
	}
	return l.runs[runIndex].first.Position + uint64(index-l.runs[runIndex].index)
}

// Get returns the verdict at index.
func (l *VerdictList) Get(index int) Verdict {
	runIndex := sort.Search(len(l.runs), func(runIndex int) bool { return l.runs[runIndex].index > index }) - 1
	if runIndex >= 0 && l.runs[runIndex].index == index {
		return l.runs[runIndex].first
	}
	return Verdict{Position: l.continueRun(runIndex, index)}
}

// FindRefusals returns the verdicts with code, which must not be VerdictCommitted. Their positions must not be changed.
func (l *VerdictList) FindRefusals(code VerdictCode) (found []*Verdict) {
	for index := range l.runs {
		if verdict := &l.runs[index].first; verdict.Code == code {
			found = append(found, verdict)
		}
	}
	return found
}
