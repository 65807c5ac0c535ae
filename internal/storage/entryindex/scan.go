package entryindex

import (
	"cmp"
	"math"
	"slices"
)

// maxSampleCount samples stand for the postings that a scan may visit.
const maxSampleCount = 1024

type scanMatch struct {
	Match
	quantity int64
}

// scan collects all matches of query in its range. Whenever a limit stops it, it narrows that range to what it has visited.
//
// It visits one source, a run or a memtable, at a time, and in that one term after another. The terms overlap, so the
// matches and samples of a source are sorted, and the range is narrowed, whenever they are twice as many as it needs.
// The work for n matches among k terms is therefore about n × ln(k).
type scan struct {
	searcher *searcher
	query    *Query
	positionRange
	maxCount, maxPostings int
	isBackward            bool
	// matches is in the order of the scan up to sourceStart. Those of the current term follow termStart.
	matches                []scanMatch
	sourceStart, termStart int
	termCount              int
	// samples has a position for each sampleInterval of the source's work.
	samples        []uint64
	sampleInterval int
	// These are the values of searcher.work at which the next sample is due, and at which the term ends.
	nextSampleWork, termEndWork int
	// postings holds the postings of one record.
	postings []posting
}

// startScan returns a scan that is valid until the next call.
func (x *searcher) startScan(query *Query, positions positionRange, maxCount int, isBackward bool) *scan {
	c, maxPostings := &x.scan, x.getMaxPostings(query)
	*c = scan{
		searcher: x, query: query, positionRange: positions, maxCount: maxCount, maxPostings: maxPostings, isBackward: isBackward,
		matches: c.matches[:0], samples: c.samples, sampleInterval: max(1, maxPostings/maxSampleCount), postings: c.postings[:0],
	}
	return c
}

// scanSources scans the runs of snapshot, which may be nil, and the chains that follow them.
func (c *scan) scanSources(snapshot *shard, chains []tagChain) error {
	if !c.isBackward {
		if err := c.scanRuns(snapshot); err != nil {
			return err
		}
	}
	for index := range chains {
		if c.isBackward {
			index = len(chains) - 1 - index
		}
		if err := c.scanChain(&chains[index]); err != nil {
			return err
		}
	}
	if c.isBackward {
		return c.scanRuns(snapshot)
	}
	return nil
}

func (c *scan) scanRuns(s *shard) error {
	if s == nil || !c.overlapsRange(positionRange{0, s.getFlushedPosition()}) {
		return nil
	}
	selection := &c.searcher.termRuns
	if err := c.searcher.selectRuns(s, newTermRoutes(c.query, c.after), selection); err != nil {
		return err
	}
	if c.isBackward {
		slices.Reverse(selection.runs)
	}
	for _, r := range selection.runs {
		if err := c.scanRun(r); err != nil {
			return err
		}
	}
	return nil
}

// narrowRange makes position the last one of the scan.
func (c *scan) narrowRange(position uint64) {
	if c.isBackward {
		c.after = max(c.after, position-1)
	} else {
		c.through = min(c.through, position)
	}
}

func (c *scan) isOutsideRange(position uint64) bool {
	return position <= c.after || position > c.through
}

func (c *scan) comparePositions(left, right uint64) int {
	if c.isBackward {
		return cmp.Compare(right, left)
	}
	return cmp.Compare(left, right)
}

func (c *scan) startSource() {
	c.sourceStart, c.termCount, c.samples, c.nextSampleWork = len(c.matches), 0, c.samples[:0], c.searcher.work+c.sampleInterval
}

func (c *scan) startTerm() {
	if (len(c.matches)-c.sourceStart)/2 >= c.maxCount-c.sourceStart {
		c.mergeMatches()
	}
	if maxCount := c.maxPostings / c.sampleInterval; len(c.samples) >= 2*maxCount {
		c.samples = slices.DeleteFunc(c.samples, c.isOutsideRange)
		if slices.SortFunc(c.samples, c.comparePositions); len(c.samples) > maxCount {
			c.samples = c.samples[:maxCount]
			c.narrowRange(c.samples[maxCount-1])
		}
	}
	c.termStart, c.termEndWork = len(c.matches), c.searcher.work+c.maxPostings
	c.termCount++
}

// visitPosting takes the next posting of the current term, and reports whether a limit ends the term with it.
func (c *scan) visitPosting(p *posting) (isLast bool, err error) {
	x := c.searcher
	x.work++
	if isMatch, err := c.matchesOtherTags(p); err != nil {
		return true, err
	} else if isMatch {
		c.matches = append(c.matches, scanMatch{p.Match, p.quantity})
	}
	if x.work >= c.nextSampleWork {
		c.samples, c.nextSampleWork = append(c.samples, p.Position), c.nextSampleWork+c.sampleInterval
	}
	if isLast = x.work >= c.termEndWork || len(c.matches)-c.termStart == c.maxCount-c.sourceStart; isLast {
		c.narrowRange(p.Position)
	}
	return isLast, x.spendWork(1)
}

func (c *scan) finishSource(positions positionRange) {
	if c.termCount > 1 {
		c.mergeMatches()
	}
	if c.searcher.work >= c.maxPostings && c.isBackward {
		c.narrowRange(positions.after + 1)
	} else if c.searcher.work >= c.maxPostings {
		c.narrowRange(positions.through)
	}
}

// mergeMatches sorts the matches of the source, and applies the range and maxCount to them.
func (c *scan) mergeMatches() {
	c.searcher.remainingWork = max(0, c.searcher.remainingWork-len(c.matches)+c.sourceStart)
	added := slices.DeleteFunc(c.matches[c.sourceStart:], func(match scanMatch) bool { return c.isOutsideRange(match.Position) })
	slices.SortFunc(added, func(left, right scanMatch) int { return c.comparePositions(left.Position, right.Position) })
	if c.matches = c.matches[:min(c.sourceStart+len(added), c.maxCount)]; len(c.matches) == c.maxCount {
		c.narrowRange(c.matches[c.maxCount-1].Position)
	}
}

func (c *scan) scanChain(chain *tagChain) error {
	if !c.overlapsRange(chain.positionRange) {
		return nil
	}
	neededCount := math.MaxInt
	if c.isBackward && len(c.query.Tags) == 1 {
		neededCount = c.maxCount - len(c.matches)
	}
	lists, err := c.searcher.selectPostings(chain, c.query, c.positionRange, neededCount)
	if err != nil {
		return err
	}
	c.startSource()
	var p posting
	for _, list := range lists {
		c.startTerm()
		addresses := list.addresses[chain.findAbove(list.addresses, c.after):chain.findAbove(list.addresses, c.through)]
		for index := range addresses {
			if c.isBackward {
				index = len(addresses) - 1 - index
			}
			chain.getEntry(addresses[index]).loadPosting(&p)
			if isLast, err := c.visitPosting(&p); err != nil {
				return err
			} else if isLast {
				break
			}
		}
	}
	c.finishSource(chain.positionRange)
	return nil
}

func (c *scan) scanRun(r *run) error {
	if !c.overlapsRange(r.positionRange) {
		return nil
	}
	position := c.after + 1
	if c.isBackward {
		position = c.through
	}
	c.startSource()
	if err := c.searcher.visitTerms(r, c.query, position, func(source record) error { return c.scanTerm(r, source) }); err != nil {
		return err
	}
	c.finishSource(r.positionRange)
	return nil
}

// scanTerm scans the term of source, which is its first record in the direction of the scan.
func (c *scan) scanTerm(r *run, source record) error {
	c.startTerm()
	for sought := uint64(0); ; {
		var reader postingReader
		summary := r.openRecord(&source, &reader)
		for c.postings = c.postings[:0]; reader.readPosting() && reader.Position <= c.through; {
			if reader.Position > c.after {
				c.postings = append(c.postings, reader.posting)
			}
		}
		if c.isBackward {
			slices.Reverse(c.postings)
		}
		for index := range c.postings {
			if isLast, err := c.visitPosting(&c.postings[index]); isLast || err != nil {
				return err
			}
		}
		// The summary of a short term is 0, and so ends the scan in both directions.
		next, hasMore := source.key, reader.Position < min(summary.rest.Position, c.through)
		if next.position = reader.Position + 1; c.isBackward {
			next.position, hasMore = summary.previous, summary.previous > c.after
		}
		if !hasMore {
			return nil
		}
		if sought != 0 && (next.position == sought || (next.position < sought) != c.isBackward) {
			return r.newDamage("the records of a term lead from position %d to %d", sought, next.position)
		}
		sought = next.position
		if _, err := c.searcher.seekTerm(r, next, &source); err != nil {
			return err
		}
	}
}
