package entryindex

import (
	"errors"
	"fmt"
	"slices"
)

// maxEarlyMatches bounds what a forward scan takes from the memtables before it knows whether the runs fill it.
const maxEarlyMatches = 1024

// ScanResult has all matches from the start of a scan through Resume, in the order of the scan. The rest of a
// forward scan is (Resume, Through], and that of a backward scan is (After, Resume].
type ScanResult struct {
	Matches []Match
	Resume  uint64
	// IsDeclined replaces the other fields. See Query.MayDecline.
	IsDeclined bool
}

// coldScan is the part of a scan that lies in runs.
type coldScan struct {
	snapshot *shard
	query    ScanQuery
	overrun  uint64
	// result has the matches of the memtables.
	result *ScanResult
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
// within overrun positions of the last one before it, have its timestamp, and were passed to the same Apply.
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
	recent, cold := query, query
	recent.After, cold.Through = max(query.After, s.getFlushedPosition()), min(query.Through, s.getFlushedPosition())
	needsRuns := cold.After < cold.Through && !x.excludesTerms(s, &query.Query, query.After, nil)
	if needsRuns && !query.IsBackward {
		recent.MaxCount = min(query.MaxCount, maxEarlyMatches)
	}
	if recent.After < recent.Through {
		*result, r.err = x.searcher.scanPart(s, &recent, overrun, (*scan).scanMemtables)
		if x.collectReads(&x.searcher); errors.Is(r.err, errDeclined) {
			*result, r.err = ScanResult{IsDeclined: true}, nil
			return
		} else if result.Resume == recent.getEnd() {
			result.Resume = query.getEnd()
		}
	}
	if query.IsBackward && (result.Resume != query.After || len(result.Matches) >= query.MaxCount) {
		result.Resume = max(result.Resume, recent.After)
	} else if needsRuns {
		if query.IsBackward {
			cold.MaxCount -= len(result.Matches)
		}
		r.coldScans = append(r.coldScans, coldScan{s.getSnapshot(), cold, overrun, result})
	}
}

func (x *searcher) completeScan(cold *coldScan) error {
	query, result := &cold.query, cold.result
	found, err := x.scanPart(cold.snapshot, query, cold.overrun, (*scan).scanRuns)
	switch capacity := query.MaxCount - len(found.Matches); {
	case query.MayDecline && len(query.Tags) > 1 && capacity > 0 && found.Resume != query.getEnd():
		*result = ScanResult{IsDeclined: true}
	case query.IsBackward:
		*result = ScanResult{Matches: append(result.Matches, found.Matches...), Resume: found.Resume}
	case found.Resume != query.Through || capacity <= 0 && result.Resume != query.Through:
		*result = found
	case cold.overrun == 0 && len(result.Matches) > max(capacity, 0):
		*result = ScanResult{Matches: append(found.Matches, result.Matches[:capacity]...), Resume: result.Matches[capacity-1].Position}
	default:
		result.Matches = append(found.Matches, result.Matches...)
	}
	return err
}

// scanPart scans either the runs or the memtables of s.
func (x *searcher) scanPart(s *shard, query *ScanQuery, overrun uint64, scanFiles func(*scan, *shard) error) (result ScanResult, err error) {
	rest := positionRange{query.After, query.Through}
	scanMore := func(maxCount int) (resume uint64) {
		x.work, x.query = 0, query.Query
		c := x.startScan(&x.query, rest, maxCount, query.IsBackward)
		err = scanFiles(c, s)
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
	if len(result.Matches) == 0 || overrun == 0 {
		return result, err
	}
	last := result.Matches[min(len(result.Matches), query.MaxCount)-1]
	if len(result.Matches) > query.MaxCount {
		result.Resume = query.getResumeBehind(last.Position)
	}
	rest = positionRange{max(rest.after, last.Position-min(last.Position, overrun+1)), min(rest.through, last.Position+overrun)}
	for count := 4; err == nil && rest.after < rest.through && result.Matches[len(result.Matches)-1].Timestamp == last.Timestamp; count *= 4 {
		scanMore(count)
	}
	return result, err
}
