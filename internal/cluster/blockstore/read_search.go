package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// minHomeMatches is the least share of one home in a read by type.
const minHomeMatches = 32

// indexSearch finds the items of one request in the index.
type indexSearch struct {
	request *protocol.EventRequest
	reader  *entryindex.Reader
	// The results of reader are either key, or one scan for the tags or for each home.
	key   [1]entryindex.KeyResult
	scans []entryindex.ScanResult
	// lastTombstone bounds the positions of the applied tombstones, in a search for a key.
	lastTombstone uint64

	// listMatches sets the remaining fields.
	reply   *protocol.EventReply
	matches []entryindex.Match
	bounds  matchBounds
	// isOrdinary is the argument of readMatches. Only planRefreshedRead sets it.
	isOrdinary map[uint64]bool
}

func (q *readQueue) startKeySearch(read waitingRead) *indexSearch {
	s := &indexSearch{request: read.events, reader: q.indexer.index.OpenReader(), reply: &protocol.EventReply{ID: read.events.ID, Covered: q.getApplied(read.partitions)}}
	s.lastTombstone = q.erasures.lastTombstone
	if len(q.erasures.unreadAddresses) > 0 {
		s.lastTombstone = maxPosition
	}
	s.reader.AddKeys([]format.Fingerprint{*s.request.Key}, s.key[:])
	return s
}

func (q *readQueue) startEventSearch(request *protocol.EventRequest) *indexSearch {
	s := &indexSearch{request: request, reader: q.indexer.index.OpenReader(), reply: &protocol.EventReply{ID: request.ID, Covered: request.Through}}
	limit := newReplyLimit(request)
	query := entryindex.ScanQuery{
		Query: entryindex.Query{Tags: request.Tags, Types: request.Types, After: request.After, MayDecline: request.MayDecline}, Through: request.Through,
		MaxCount: min(min(limit.maxEvents, limit.maxBytes/minEventBytes+1)*request.Group.GetMemberCount(), maxTaskWork), IsBackward: request.IsBackward,
	}
	if request.MayDecline {
		query.MaxPostings = maxRarePostings
	}
	if len(request.Tags) > 0 {
		s.scans = make([]entryindex.ScanResult, 1)
		s.reader.AddScan(query, dcb.MaxAppendEvents, &s.scans[0])
		return s
	}
	// Each home gets somewhat more than its share, since the first that stops ends the reply.
	homeTags := listHomeTags(request.Homes)
	query.MaxCount = min(query.MaxCount, query.MaxCount/max(1, len(homeTags))*9/8+minHomeMatches)
	s.scans = make([]entryindex.ScanResult, len(homeTags))
	for index := range homeTags {
		query.Tags = homeTags[index : index+1]
		s.reader.AddScan(query, dcb.MaxAppendEvents, &s.scans[index])
	}
	return s
}

// listMatches merges the results of the reader. An append has one home, so each scan has all matches of its appends.
func (s *indexSearch) listMatches() {
	request, key := s.request, &s.key[0]
	if request.Key != nil {
		if s.reply.KeyPosition, s.reply.KeyDigest, s.bounds.isComplete = key.Position, key.Digest, true; key.Locator != 0 {
			s.matches = []entryindex.Match{{Position: key.Position, Locator: key.Locator}}
		}
		if key.Position > s.lastTombstone {
			s.reply.NextEventBytes = protocol.KeyFollowsAllTombstones
		}
		return
	}
	end := request.Through
	if request.IsBackward {
		end = request.After
	}
	s.bounds.resume = end
	for _, scan := range s.scans {
		if scan.IsDeclined {
			s.reply.Status = protocol.LookupTooCommon
		} else if (scan.Resume > s.bounds.resume) == request.IsBackward {
			s.bounds.resume = scan.Resume
		}
		if s.matches == nil {
			s.matches = scan.Matches
		} else {
			s.matches = append(s.matches, scan.Matches...)
		}
	}
	if s.bounds.isComplete = s.bounds.resume == end; len(s.scans) > 1 {
		slices.SortFunc(s.matches, func(a, b entryindex.Match) int { return cmp.Compare(a.Position, b.Position) })
		if request.IsBackward {
			slices.Reverse(s.matches)
		}
	}
	s.scans = nil
}

// readItems is a readJob. Without matches it reads nothing.
func (s *indexSearch) readItems(reader *rangeReader) (*protocol.EventReply, error) {
	return s.reply, readMatches(reader.log, s.request, s.reply, s.matches, s.bounds, s.isOrdinary)
}
