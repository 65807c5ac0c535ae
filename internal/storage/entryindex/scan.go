package entryindex

import (
	"cmp"
	"slices"
)

type scanMatch struct {
	Match
	quantity int64
}

// scan collects all matches of query in its range. Whenever a limit stops it, it narrows that range to what it has visited.
type scan struct {
	searcher *searcher
	query    *Query
	positionRange
	maxCount, maxPostings int
	isBackward            bool
	// matches is in the order of the scan.
	matches []scanMatch
	// postings holds the postings of one record.
	postings []posting
}

// startScan returns a scan that is valid until the next call.
func (x *searcher) startScan(query *Query, positions positionRange, maxCount int, isBackward bool) *scan {
	c := &x.scan
	*c = scan{x, query, positions, maxCount, x.getMaxPostings(query), isBackward, c.matches[:0], c.postings[:0]}
	return c
}

// scanMemtables takes a scan whose range no run of s has.
func (c *scan) scanMemtables(s *shard) error {
	memtables := s.getMemtables()
	for index := range memtables {
		if c.isBackward {
			index = len(memtables) - 1 - index
		}
		if err := c.scanMemtable(memtables[index]); err != nil {
			return err
		}
	}
	return nil
}

// scanRuns takes a scan whose range no memtable of s has.
func (c *scan) scanRuns(s *shard) error {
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
		if c.searcher.work >= c.maxPostings && c.isBackward {
			c.narrowRange(r.after + 1)
		} else if c.searcher.work >= c.maxPostings {
			c.narrowRange(r.through)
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

func (c *scan) scanMemtable(m *memtable) error {
	if !c.overlapsRange(m.positionRange) {
		return nil
	}
	if c.isBackward && c.through >= m.through && len(c.query.Tags) == 1 && c.scanNewest(m) {
		return nil
	}
	list, err := c.searcher.listMatches(m, c.query, c.after, maxChainSteps)
	if err != nil {
		return err
	}
	items := list.items[list.findAbove(c.after):list.findAbove(c.through)]
	var p posting
	for index := range items {
		if c.isBackward {
			index = len(items) - 1 - index
		}
		m.getEntry(items[index].address).loadPosting(&p)
		if c.matches = append(c.matches, scanMatch{p.Match, p.quantity}); len(c.matches) == c.maxCount {
			c.narrowRange(p.Position)
			break
		}
	}
	return nil
}

// scanNewest reports whether the first links of the tag's chain complete the scan, which then needs no list.
func (c *scan) scanNewest(m *memtable) bool {
	count, addresses := c.maxCount-len(c.matches), &c.searcher.addresses
	if count > maxChainSteps {
		return false
	}
	if *addresses, _ = m.collectPostings((*addresses)[:0], c.query, c.after, count-1); len(*addresses) < count {
		return false
	}
	var p posting
	for _, start := range *addresses {
		m.getEntry(start).loadPosting(&p)
		c.matches = append(c.matches, scanMatch{p.Match, p.quantity})
	}
	c.narrowRange(p.Position)
	return true
}

func (c *scan) scanRun(r *run) error {
	if !c.overlapsRange(r.positionRange) {
		return nil
	}
	start, position := len(c.matches), c.after+1
	if c.isBackward {
		position = c.through
	}
	return c.searcher.termReader.visitTerms(r, c.query, position, func(source record) error {
		merged := len(c.matches)
		if err := c.scanTerm(r, source, c.maxCount-start); err != nil || merged == start {
			return err
		}
		c.mergeMatches(start)
		return nil
	})
}

// mergeMatches sorts the matches from start on, which come from several terms, and applies the range and maxCount to them.
func (c *scan) mergeMatches(start int) {
	added := slices.DeleteFunc(c.matches[start:], func(match scanMatch) bool { return match.Position <= c.after || match.Position > c.through })
	slices.SortFunc(added, func(left, right scanMatch) int {
		if c.isBackward {
			left, right = right, left
		}
		return cmp.Compare(left.Position, right.Position)
	})
	if c.matches = c.matches[:min(start+len(added), c.maxCount)]; len(c.matches) == c.maxCount {
		c.narrowRange(c.matches[c.maxCount-1].Position)
	}
}

// scanTerm adds at most maxCount matches of the term of source, which is the first record in the direction of the scan.
func (c *scan) scanTerm(r *run, source record, maxCount int) error {
	x := c.searcher
	for budget, sought := c.maxPostings, uint64(0); ; {
		var reader postingReader
		summary := r.openRecord(&source, &reader)
		for c.postings = c.postings[:0]; reader.readPosting() && reader.Position <= c.through; {
			if reader.Position > c.after {
				c.postings = append(c.postings, reader.posting)
			}
		}
		if x.work += len(c.postings); c.isBackward {
			slices.Reverse(c.postings)
		}
		for index := range c.postings {
			p := &c.postings[index]
			if isMatch, err := x.matchesOtherTags(c.query, p); err != nil {
				return err
			} else if isMatch {
				c.matches, maxCount = append(c.matches, scanMatch{p.Match, p.quantity}), maxCount-1
			}
			if budget--; budget == 0 || maxCount == 0 {
				c.narrowRange(p.Position)
				return nil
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
		if _, err := x.termReader.seekRecord(r, next, &source); err != nil {
			return err
		}
	}
}
