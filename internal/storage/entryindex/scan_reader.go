package entryindex

import (
	"fmt"
	"slices"
)

// ScanResult has all matches from the start of a scan through Resume, in the order of the scan. The rest of a
// forward scan is (Resume, Through], and that of a backward scan is (After, Resume].
type ScanResult struct {
	Matches []Match
	Resume  uint64
	// IsDeclined replaces the other fields. See Query.MayDecline.
	IsDeclined bool
}

// coldScan is a scan that may have matches.
type coldScan struct {
	// snapshot is nil if no run has any.
	snapshot *shard
	chains   []tagChain
	query    ScanQuery
	overrun  uint64
	result   *ScanResult
}

// getEnd returns the Resume of a complete scan.
func (q *ScanQuery) getEnd() uint64 {
	if q.IsBackward {
		return q.After
	}
	return q.Through
}

// getResumeBehind returns the Resume of a scan that ends with position.
func (q *ScanQuery) getResumeBehind(position uint64) uint64 {
	if q.IsBackward {
		return position - 1
	}
	return position
}

// AddScan sets result, which may stop before MaxCount to bound its work. Through must not exceed the applied position, and
// MaxCount must be positive. Unless overrun is 0, the matches go on beyond Resume, without gaps, to include those that are
// within overrun positions of the last one before it and have its timestamp.
func (r *Reader) AddScan(query ScanQuery, overrun uint64, result *ScanResult) {
	defer recoverDamage(&r.err, AllPartitions)
	x, s := r.index, r.index.findShard(query.Tags[0])
	if *result = (ScanResult{Resume: query.getEnd()}); r.err == nil {
		r.err = s.damage
	}
	if r.err == nil && (query.Through > s.active.through || query.MaxCount < 1) {
		r.err = fmt.Errorf("index scan has Through %d and MaxCount %d, expected at most %d and at least 1", query.Through, query.MaxCount, s.active.through)
	}
	if r.err != nil {
		return
	}
	cold := coldScan{chains: r.listChains(s, &query.Query, query.After), query: query, overrun: overrun, result: result}
	if query.After < min(query.Through, s.getFlushedPosition()) && !x.excludesTerms(s, &query.Query, query.After, nil) {
		cold.snapshot = s.getSnapshot()
	}
	if cold.snapshot != nil || len(cold.chains) > 0 {
		r.coldScans = append(r.coldScans, cold)
	}
}

func (x *searcher) completeScan(cold *coldScan) error {
	query := &cold.query
	found, err := x.scanWithOverrun(cold)
	if query.MayDecline && len(query.Tags) > 1 && len(found.Matches) < query.MaxCount && found.Resume != query.getEnd() {
		found = ScanResult{IsDeclined: true}
	}
	*cold.result = found
	return err
}

func (x *searcher) scanWithOverrun(cold *coldScan) (result ScanResult, err error) {
	query, overrun := &cold.query, cold.overrun
	rest := positionRange{query.After, query.Through}
	scanMore := func(maxCount int) (resume uint64) {
		x.work = 0
		c := x.startScan(&query.Query, rest, maxCount, query.IsBackward)
		err = c.scanSources(cold.snapshot, cold.chains)
		result.Matches = slices.Grow(result.Matches, len(c.matches))
		for _, match := range c.matches {
			result.Matches = append(result.Matches, match.Match)
		}
		if query.IsBackward {
			rest.through = c.after
			return c.after
		}
		rest.after = c.through
		return c.through
	}
	// One further match usually has another timestamp, which ends the overrun.
	result.Resume = scanMore(query.MaxCount + int(min(overrun, 1)))
	if err != nil || len(result.Matches) == 0 || overrun == 0 {
		return result, err
	}
	last := result.Matches[min(len(result.Matches), query.MaxCount)-1]
	if len(result.Matches) > query.MaxCount {
		result.Resume = query.getResumeBehind(last.Position)
	}
	rest = positionRange{max(rest.after, last.Position-min(last.Position, overrun+1)), min(rest.through, last.Position+overrun)}
	for count := 4; err == nil && rest.after < rest.through && result.Matches[len(result.Matches)-1].Timestamp == last.Timestamp; count = min(4*count, int(overrun)) {
		scanMore(count)
	}
	return result, err
}
