package replica

import (
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A replay uses nothing before the checkpoint, and for each partition nothing behind its first gap.
// If no peer supplies what a partition lacks, the node therefore searches all segments of its
// earlier starts: for applied batches that continue the partition, and for the records of its pending commits.

// logSearcher reads one segment per Config.ScrubInterval.
type logSearcher struct {
	*nodeState
	compactor  *compactor
	diskErrors *diskErrorReporter

	// members have needed the current search since its start. It is empty if there is none.
	members []*partition
	// cursor is at or below the base of the next segment.
	cursor    uint64
	dueAt     time.Duration
	isRunning bool
}

// segmentSearch is the background job for one segment.
type segmentSearch struct {
	log    *recordlog.Reader
	hasher protocol.Hasher
	gaps   map[protocol.PartitionID]*searchedGap
	// records has a key for the attempt of each commit that lacks its record.
	records     map[protocol.AttemptID][]location
	readFailure error
}

// searchedGap holds all commits of a partition in (after, through].
type searchedGap struct {
	after, through uint64
	commits        []locatedCommit
}

// isStuck reports whether p has repeatedly failed to obtain its next record from its peers.
func (p *partition) isStuck() bool {
	return p.transfer.failureCount >= stuckFailureCount && (p.isMissingRecord() || p.needsCopy())
}

func (s *logSearcher) advanceSearch() {
	// A running sweep may drop the records of a partition that has returned since its start.
	if s.isRunning || s.compactor.isCompacting || !s.isDue(&s.dueAt, s.config.ScrubInterval) {
		return
	}
	s.members = slices.DeleteFunc(s.members, func(p *partition) bool { return s.findPartition(p.id) != p || p.damage != nil || !p.isStuck() })
	needsSearch := func(p *partition) bool { return p.damage == nil && p.isStuck() && p.searchedPosition != p.applied+1 }
	if len(s.members) == 0 {
		s.members, s.cursor = slices.DeleteFunc(slices.Clone(s.hosted), func(p *partition) bool { return !needsSearch(p) }), 0
	}
	isApplying := func(p *partition) bool { return len(p.pending) > s.config.MaxPendingCommits/2 && !p.isMissingRecord() }
	if len(s.members) == 0 || slices.ContainsFunc(s.members, isApplying) {
		return
	}
	if base, found := s.log.FindEarlierSegment(s.cursor); found {
		s.searchSegment(base)
		return
	}
	for _, p := range s.members {
		p.searchedPosition = p.applied + 1
	}
	s.members = nil
}

// cancelSearch makes the next search start at the first segment. The current one may have passed a file that was put back since.
func (s *logSearcher) cancelSearch() { s.members = nil }

func (s *logSearcher) searchSegment(base uint64) {
	search := &segmentSearch{
		log: s.log.NewSnapshot(), hasher: s.view.Map.Hasher,
		gaps: map[protocol.PartitionID]*searchedGap{}, records: map[protocol.AttemptID][]location{},
	}
	for _, p := range s.members {
		// A copy may have ended within the last record.
		if p.needsCopy() {
			search.gaps[p.id] = &searchedGap{after: p.listed, through: max(p.listed, p.lastPosition)}
		}
		for _, commit := range p.pending {
			if commit.location.isMissing() {
				search.records[commit.Attempt] = nil
			}
		}
	}
	s.isRunning = true
	s.env.RunInBackground(func() { search.recordError(search.log.ScanSegment(base, search.examineEntry)) }, func() {
		if s.isRunning = false; search.readFailure != nil {
			s.diskErrors.reportDiskError(search.readFailure)
			// The device may never read these bytes again.
			if !durablefs.IsDeviceError(search.readFailure) {
				return
			}
		}
		s.cursor = base + 1
		for _, p := range s.members {
			if s.findPartition(p.id) == p && p.damage == nil {
				s.adoptResults(p, search)
			}
		}
	})
}

// recordError ignores damage: a later batch may name an intact copy.
func (s *segmentSearch) recordError(err error) {
	if errors.Is(err, durablefs.ErrReadFailed) {
		s.readFailure = err
	}
}

func (s *segmentSearch) examineEntry(entry recordlog.Entry) {
	var logged appliedEntry
	switch {
	case entry.Kind == kindRecord && len(entry.Payload) >= attemptBytes:
		attempt := decodeAttempt(entry.Payload)
		if found, isMissing := s.records[attempt]; isMissing {
			s.records[attempt] = append(found, newLocation(entry.Address, entry.Payload[attemptBytes:], s.hasher))
		}
	case entry.Kind == kindApplied && len(s.gaps) > 0 && protocol.Decode(entry.Payload, &logged) == nil:
		for _, applied := range logged.batch {
			if gap := s.gaps[applied.partition]; gap != nil && applied.previous <= gap.through {
				s.extendGap(gap, applied)
			}
		}
	}
}

// extendGap stops at the first record of applied that is unreadable.
func (s *segmentSearch) extendGap(gap *searchedGap, applied appliedRange) {
	for _, record := range applied.records {
		if record.Position <= gap.through {
			continue
		}
		address, payloadLength := getLocation(record).getEntry()
		payload, err := s.log.ReadEntry(address, payloadLength)
		if gap.through = record.Position - 1; err != nil {
			s.recordError(err)
			return
		}
		commit := protocol.Commit{Attempt: decodeAttempt(payload), Position: record.Position, Timestamp: record.Timestamp}
		gap.commits = append(gap.commits, locatedCommit{commit, newLocation(address, payload[attemptBytes:], s.hasher)})
	}
	gap.through = max(gap.through, applied.through)
}

func (s *logSearcher) adoptResults(p *partition, search *segmentSearch) {
	recordCount := 0
	for index := range p.pending {
		commit := &p.pending[index]
		for _, found := range search.records[commit.Attempt] {
			if commit.location.isMissing() && found.servesPartition(p.id) {
				commit.location, recordCount = found, recordCount+1
			}
		}
	}
	// Meanwhile a copy may have advanced p, and a rebuild may have emptied it.
	if gap := search.gaps[p.id]; gap != nil && gap.after <= p.listed && p.listed < gap.through {
		first, _ := searchCommits(gap.commits, p.listed+1)
		p.pending, p.listed = append(p.pending, gap.commits[first:]...), gap.through
		recordCount += len(gap.commits) - first
	}
	if recordCount > 0 {
		s.env.Probe("replica.records_found_in_log")
		s.env.Logger().Warn("recovered records from the node's own log", "partition", p.id, "record_count", recordCount, "listed_position", p.listed)
	}
	if !p.isMissingRecord() && !p.needsCopy() {
		p.transfer.failureCount = 0
	}
}
