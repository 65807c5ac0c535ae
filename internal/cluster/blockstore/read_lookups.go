package blockstore

import (
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// lookupBuffers are reused by the lookups of consecutive requests.
type lookupBuffers struct {
	queries []entryindex.Query
	// totalIndexes has, for each of queries, the total of the request to which it adds.
	totalIndexes []int
	keyResults   []entryindex.KeyResult
	totalResults []entryindex.TotalResult
}

func (q *epochQueue) executeLookups(epoch *waitingEpoch, partitions protocol.PartitionSet) {
	request, b := epoch.request, &q.lookups
	if !q.indexer.canLookUp(partitions) || !q.listQueries(request) || slices.ContainsFunc(request.Keys, func(key format.Fingerprint) bool { return !q.hostsName(key) }) {
		epoch.refuseLookups()
		return
	}
	count := len(b.queries)
	if request.Through != 0 {
		for _, query := range b.queries {
			query.After = max(query.After, request.Through)
			b.queries = append(b.queries, query)
		}
	}
	b.keyResults = slices.Grow(b.keyResults[:0], len(request.Keys))[:len(request.Keys)]
	b.totalResults = slices.Grow(b.totalResults[:0], len(b.queries))[:len(b.queries)]
	err := q.indexer.index.LookupKeys(request.Keys, b.keyResults)
	if err == nil {
		err = q.indexer.index.LookupTotals(b.queries, b.totalResults)
	}
	if err != nil {
		q.indexer.recordFailure(err)
		epoch.refuseLookups()
		return
	}
	reply := epoch.openReply()
	epoch.needsResults, reply.HasResults, reply.Covered = false, true, q.getApplied(partitions)
	for index := range b.keyResults {
		if result := &b.keyResults[index]; result.Position != 0 {
			reply.UsedKeys = append(reply.UsedKeys, protocol.UsedKey{Index: uint32(index), Position: result.Position, Digest: result.Digest})
		}
	}
	reply.Totals = make([]protocol.TotalResult, len(request.Totals))
	for index, result := range b.totalResults[:count] {
		if request.Through != 0 {
			result.Total = result.Total.Subtract(b.totalResults[count+index].Total)
		}
		if total := &reply.Totals[b.totalIndexes[index]]; result.Total.Count > 0 {
			total.Total, total.Position = total.Total.Add(result.Total), max(total.Position, result.Position)
		}
	}
}

// listQueries fills the queries, and reports whether all totals of request are well formed and hosted.
func (q *epochQueue) listQueries(request *protocol.EpochRequest) bool {
	names, homeTags, b := request.Names, q.listHomeTags(request.Homes), &q.lookups
	b.queries, b.totalIndexes = b.queries[:0], b.totalIndexes[:0]
	for totalIndex, total := range request.Totals {
		tagEnd, end := int(total.TagCount), int(total.TagCount)+int(total.TypeCount)
		if end > len(names) || tagEnd > 0 && !q.hostsName(names[0]) {
			return false
		}
		query := entryindex.Query{Tags: names[:tagEnd], Types: names[tagEnd:end], After: total.After}
		if names = names[end:]; tagEnd > 0 {
			b.queries, b.totalIndexes = append(b.queries, query), append(b.totalIndexes, totalIndex)
			continue
		}
		for index := range homeTags {
			query.Tags = homeTags[index : index+1]
			b.queries, b.totalIndexes = append(b.queries, query), append(b.totalIndexes, totalIndex)
		}
	}
	return isSubset(request.Homes, q.hosted)
}

func (n *node) listHomeTags(homes protocol.PartitionSet) (tags []format.Fingerprint) {
	for partition := range min(64*len(homes), len(n.view.Map.Partitions)) {
		if homes.Contains(protocol.PartitionID(partition)) {
			tags = append(tags, entryindex.GetHomeTag(partition))
		}
	}
	return tags
}
