package blockstore

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	maxAddress = math.MaxUint64
	// searchFailureCount failures of a fetch start a search.
	searchFailureCount = 2
	// maxSearchedAttempts bounds the commits whose blocks one scan looks for.
	maxSearchedAttempts = 16 << 10
	maxSearchPause      = 20 * time.Second
)

// foundSpan is a span of the log that the directory may lack.
type foundSpan struct {
	positionRange
	entry   directoryEntry
	history historyPoint
	// damagedBlocks has the addresses of all its blocks if one of them is damaged.
	damagedBlocks     []recordlog.AddressRange
	mayHaveTombstones bool
}

// logSearcher is the peer of last resort: it supplies a failing fetch from entries of the node's own log that the directory does not reach.
// Those follow a gap in the replay, lie in a file that has returned, or belong to a damaged page.
type logSearcher struct {
	*node
	prepared *preparedTable
	fetcher  *spanFetcher
	repairer *repairer
	// searchFrom is the lowest address that a start has replayed since the node last had all commits, or maxAddress.
	searchFrom uint64
	// uncertainRanges have blocks that a span outside the directory may have superseded. They keep searchFrom, and so all blocks above it, while they are suspect.
	uncertainRanges []recordlog.AddressRange

	// A search scans the segments from cursor on. It is repeated for as long as a fetch fails, since any file may be replaced.
	cursor    uint64
	startedAt time.Duration
	// found has the spans of the scanned segments. unconfirmed waits until the sequencer has answered poll.
	found       directory
	unconfirmed []foundSpan
	poll        *protocol.FeedRequest
	pollCount   int
	isRunning   bool
	dueAt       time.Duration
}

func (s *logSearcher) restartSearch() { s.cursor, s.dueAt = 0, 0 }

// listFetches returns those that wait for a piece.
func (s *logSearcher) listFetches() (fetches []*rangeFetch) {
	for _, g := range s.groups {
		fetches = append(fetches, g.fetch)
	}
	for _, r := range s.fetcher.replacements {
		fetches = append(fetches, r.rangeFetch)
	}
	return slices.DeleteFunc(fetches, func(f *rangeFetch) bool { return f == nil || f.requests == nil })
}

func (s *logSearcher) advanceSearch() {
	s.uncertainRanges = slices.DeleteFunc(s.uncertainRanges, func(addresses recordlog.AddressRange) bool { return !s.repairer.isSuspect(addresses) })
	// A node without partitions polls no feed, so nothing confirms its history.
	if s.searchFrom != maxAddress && len(s.uncertainRanges) == 0 && (s.isHistoryConfirmed || s.hosted == nil) && !slices.ContainsFunc(s.groups, func(g *group) bool { return !g.isCaughtUp && !s.isLearner(listPartitions(g.partitions)[0]) }) {
		s.searchFrom = maxAddress
	}
	if s.searchFrom == maxAddress && len(s.repairer.suspects) == 0 {
		s.found.chains, s.unconfirmed, s.poll, s.cursor = nil, nil, nil, 0
		return
	}
	if s.isRunning {
		return
	}
	isFailing := false
	for _, f := range s.listFetches() {
		if f.findFailingPartitions(searchFailureCount) != nil || f.after == f.localCopyThrough && f.after > 0 {
			if s.startLocalCopy(f) {
				return
			}
			isFailing = true
		}
	}
	if !isFailing || !s.isDue(&s.dueAt, s.config.ScrubInterval) {
		return
	}
	if s.poll != nil {
		s.pollCount++
		s.env.Send(protocol.Address{Node: s.view.Map.Voters[s.pollCount%len(s.view.Map.Voters)].Node, Actor: protocol.ActorSequencer}, s.poll)
		return
	}
	segments := s.log.ListSegments()
	if index := slices.IndexFunc(segments, func(segment recordlog.AddressRange) bool { return segment.Start >= s.cursor && s.isCandidate(segment) }); index >= 0 {
		s.startScan(segments[index])
	} else {
		s.cursor, s.dueAt = 0, s.env.Now()+min(max(s.getMaintenanceInterval(), auditPauseFactor*(s.env.Now()-s.startedAt)), maxSearchPause)
	}
}

func (s *logSearcher) isCandidate(segment recordlog.AddressRange) bool {
	return segment.Overlaps(recordlog.AddressRange{Start: s.searchFrom, End: s.log.GetStartAddress()}) || slices.ContainsFunc(s.repairer.suspects, func(next *suspect) bool {
		return slices.ContainsFunc(next.failures, func(failure reference) bool { return failure.hidden.Overlaps(segment) })
	})
}

// startScan looks for spans, and for the blocks of the commits at which groups are stalled.
func (s *logSearcher) startScan(segment recordlog.AddressRange) {
	s.env.Probe("blockstore.log_searched")
	if s.cursor == 0 {
		s.startedAt, s.found.chains, s.found.partitions = s.env.Now(), nil, make([]partitionPositions, len(s.view.Map.Partitions))
	}
	isMissing := map[protocol.AttemptID]bool{}
	for _, g := range s.groups {
		for _, commit := range g.feed.pending[:min(len(g.feed.pending), maxSearchedAttempts)] {
			if block, _ := s.prepared.findRow(commit.Attempt, g.partitions, isSubset); block == nil {
				isMissing[commit.Attempt] = true
			}
		}
	}
	var spans []foundSpan
	var blocks protocol.SpanReply
	s.log.ForgetSegment(segment.Start)
	log := s.log.NewSnapshot()
	s.cursor, s.isRunning = segment.Start+1, true
	s.env.RunInBackground(func() {
		var block loadedBlock
		// The next search repeats a failed read.
		_ = log.ScanSegment(segment.Start, func(entry recordlog.Entry) {
			if logged, found := decodeSpanEntry(entry); logged != nil {
				spans = append(spans, found)
			} else if block.encoded = entry.Payload; entry.Kind == kindBlock && len(isMissing) > 0 && block.encoded.Decode(&block.Columns) == nil {
				for _, row := range block.Rows {
					if isMissing[protocol.AttemptID{Lease: protocol.LeaseID(block.Lease), Sequence: row.Sequence}] {
						blocks.Blocks = append(blocks.Blocks, block.encoded)
						break
					}
				}
			}
		})
	}, func() {
		s.isRunning = false
		if s.fetcher.storeBlocks(&blocks); len(spans) > 0 {
			// The replay has not shown these spans to the sequencer, which may have lost their commits.
			point := spans[len(spans)-1].history
			s.unconfirmed, s.poll, s.dueAt = spans, &protocol.FeedRequest{ID: s.newRequestID(), Reached: point.reached, ReachedSpan: point.leader}, 0
		}
	})
}

func (s *logSearcher) handleFrame(frame *protocol.FeedFrame) {
	if s.poll == nil || s.poll.ID != frame.ID || !frame.IsDivergent && frame.Head < s.poll.Reached.Position {
		return
	}
	for _, next := range s.unconfirmed {
		if partitions := intersectSets(next.partitions, s.hosted); partitions != nil && !frame.IsDivergent {
			s.found.addSpan(s.found.openChain(partitions, next.after, next.through), next.entry)
		}
	}
	s.unconfirmed, s.poll, s.dueAt = nil, nil, 0
}

// startLocalCopy reports whether the found spans continue all partitions of f.
func (s *logSearcher) startLocalCopy(f *rangeFetch) bool {
	var covered protocol.PartitionSet
	for _, next := range s.found.listSections(f.partitions, f.after, f.after+1) {
		covered = uniteSets(covered, next.partitions)
	}
	if !areSetsEqual(covered, f.partitions) || s.env.Now() < f.localCopyDueAt {
		return false
	}
	var piece *protocol.SpanReply
	var err error
	read := s.planSpanRead(&s.found, protocol.SpanRequest{After: f.after, Through: f.through, Limit: f.through, Partitions: f.partitions, MaxBytes: uint32(s.config.MaxTransferBytes)})
	s.isRunning, f.mayHaveFailedRows = true, true
	s.env.RunInBackground(func() { piece, err = read() }, func() {
		if s.isRunning = false; err != nil || piece.Covered <= piece.After {
			f.localCopyDueAt = s.env.Now() + s.getMaintenanceInterval()
		} else if f.after == piece.After && f.piece == nil && !f.isMerging {
			s.env.Probe("blockstore.range_found_in_log")
			f.piece, f.requests, f.localCopyThrough = piece, nil, piece.Covered
		}
	})
	return true
}
