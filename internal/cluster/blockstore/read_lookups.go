package blockstore

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// The postings that a lookup with several tags may visit if its first tag is presumed to be rare, if it is short, and if it is long.
const (
	maxRarePostings  = 256
	maxShortPostings = 2048
	maxLongPostings  = entryindex.DefaultMaxScanPostings
)

// A reader waits for each of its reads in turn. So after a start, and after a request that took maxFastSearchDuration,
// the lookups of a large request are split among up to maxPartCount readers. See journal/restart.md.
const (
	maxFastSearchDuration        = 10 * time.Millisecond
	minPartLookups, maxPartCount = 64, 16
)

// maxFreeLookupBatches keep their buffers.
const maxFreeLookupBatches = 16

// lookupBatch holds the lookups of one request.
type lookupBatch struct {
	queries []entryindex.Query
	// totalIndexes has, for each of queries, the total of the request to which it adds.
	totalIndexes []int
	keyResults   []entryindex.KeyResult
	totalResults []entryindex.PartialTotal
}

// executeLookups answers at once what takes no file and little work. The results hold for the position that is applied now, also if they come later.
func (q *epochQueue) executeLookups(epoch *waitingEpoch, partitions protocol.PartitionSet) {
	request, b := epoch.request, new(lookupBatch)
	if count := len(q.freeBatches); count > 0 {
		b, q.freeBatches = q.freeBatches[count-1], q.freeBatches[:count-1]
	}
	if !q.indexer.canLookUp(partitions, getLookupStart(request)) || !q.listQueries(request, b) || slices.ContainsFunc(request.Keys, func(key format.Fingerprint) bool { return !q.hostsName(key) }) {
		epoch.refuseLookups()
		return
	}
	b.keyResults = slices.Grow(b.keyResults[:0], len(request.Keys))[:len(request.Keys)]
	b.totalResults = slices.Grow(b.totalResults[:0], len(b.queries))[:len(b.queries)]
	covered, lookupCount, startedAt := q.getApplied(partitions), len(request.Keys)+len(b.queries), q.env.Now()
	partCount := 1
	if !q.hasFastSearches && !request.IsLong {
		partCount = min(max(lookupCount/minPartLookups, 1), maxPartCount)
	}
	unfinishedCount, isValid := partCount, true
	for part := range partCount {
		reader := q.indexer.index.OpenReader()
		reader.AddKeys(selectPart(request.Keys, part, partCount), selectPart(b.keyResults, part, partCount))
		reader.AddTotals(selectPart(b.queries, part, partCount), cmp.Or(request.Through, math.MaxUint64), selectPart(b.totalResults, part, partCount))
		epoch.isReading = true
		q.completeReader(epoch, reader, func(hasRun bool) {
			isValid = q.indexer.closeReader(reader, hasRun) && isValid
			if unfinishedCount--; unfinishedCount > 0 {
				return
			}
			if lookupCount >= 2*minPartLookups {
				q.hasFastSearches = q.env.Now()-startedAt < maxFastSearchDuration
			}
			if epoch.isReading = false; isValid {
				b.fillReply(epoch, covered)
			} else {
				epoch.refuseLookups()
			}
			if len(q.freeBatches) < maxFreeLookupBatches {
				q.freeBatches = append(q.freeBatches, b)
			}
		})
	}
}

func selectPart[Element any](elements []Element, part, partCount int) []Element {
	return elements[len(elements)*part/partCount : len(elements)*(part+1)/partCount]
}

func (q *epochQueue) completeReader(epoch *waitingEpoch, reader *entryindex.Reader, finish func(hasRun bool)) {
	if reader.IsComplete() {
		finish(true)
		return
	}
	q.env.Probe("blockstore.cold_lookup")
	if epoch.request.IsLong {
		q.pool.addTask(longClass, readTask{receivedAt: epoch.receivedAt, work: longSearchWork, run: reader.Run, finish: finish})
	} else {
		q.pool.addSearch(checkClass, epoch.receivedAt, reader, nil, finish)
	}
}

func (b *lookupBatch) fillReply(epoch *waitingEpoch, covered uint64) {
	reply := epoch.openReply()
	epoch.needsResults, reply.HasResults, reply.Covered = false, true, covered
	for index := range b.keyResults {
		if result := &b.keyResults[index]; result.Position != 0 {
			reply.UsedKeys = append(reply.UsedKeys, protocol.UsedKey{Index: uint32(index), Position: result.Position, Digest: result.Digest})
		}
	}
	reply.Totals = make([]protocol.TotalResult, len(epoch.request.Totals))
	for index := range b.totalResults {
		// Only a total without tags has several parts, and those are complete.
		total, part := &reply.Totals[b.totalIndexes[index]], &b.totalResults[index]
		*total = protocol.TotalResult{Total: total.Total.Add(part.Total), Position: max(total.Position, part.Position), Resume: part.Resume, IsDeclined: part.IsDeclined}
	}
}

// listQueries fills the queries of b, and reports whether all totals of request are well formed and hosted.
func (n *node) listQueries(request *protocol.EpochRequest, b *lookupBatch) bool {
	names, homeTags := request.Names, listHomeTags(request.Homes)
	b.queries, b.totalIndexes = b.queries[:0], b.totalIndexes[:0]
	for totalIndex, total := range request.Totals {
		tagEnd, end := int(total.TagCount), int(total.TagCount)+int(total.TypeCount)
		if end > len(names) || tagEnd > 0 && !n.hostsName(names[0]) {
			return false
		}
		query := entryindex.Query{Tags: names[:tagEnd], Types: names[tagEnd:end], After: total.After, MaxPostings: maxShortPostings, MayDecline: !request.IsLong}
		if request.IsLong {
			query.MaxPostings = maxLongPostings
		} else if total.MayDecline {
			query.MaxPostings = maxRarePostings
		}
		if names = names[end:]; tagEnd > 0 {
			b.queries, b.totalIndexes = append(b.queries, query), append(b.totalIndexes, totalIndex)
			continue
		}
		for index := range homeTags {
			query.Tags = homeTags[index : index+1]
			b.queries, b.totalIndexes = append(b.queries, query), append(b.totalIndexes, totalIndex)
		}
	}
	return isSubset(request.Homes, n.hosted)
}

func listHomeTags(homes protocol.PartitionSet) (tags []format.Fingerprint) {
	for partition := range iteratePartitions(homes) {
		tags = append(tags, entryindex.GetHomeTag(int(partition)))
	}
	return tags
}
