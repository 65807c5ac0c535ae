package index

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func addSummary(cache *SummaryCache, address uint64, record protocol.Record) uint32 {
	slot := cache.QueueRecord(address, record)
	job := cache.StartJob()
	job.Run()
	cache.FinishJob(job)
	return slot
}

func applySummary(x *Index, cache *SummaryCache, slot uint32, location RecordLocation) bool {
	view := cache.OpenView()
	defer cache.CloseView(view)
	return x.ApplySummary(&view, slot, location)
}

func TestSummaryGivesTheSameEntriesAsItsRecord(t *testing.T) {
	require.EqualValues(t, SummaryBytes, unsafe.Sizeof(recordSummary{}))
	expected, actual := newMemoryFixture(t).index, newFixture(t, newSmallConfig(vfs.NewMem(), "actual")).index
	cache, random := NewSummaryCache(testHasher, 4), newRandom()
	for number := range uint64(500) {
		events := make([]dcb.Event, 1+random.IntN(2))
		events[0] = dcb.Event{Type: allTypes[random.IntN(len(allTypes))], Quantity: new(random.Int64N(9) - 3)}
		for index := range random.IntN(maxSummaryTags + 2) {
			events[0].Tags = append(events[0].Tags, fmt.Sprint(index, ":", random.IntN(10)))
		}
		record := protocol.EncodeRecord(fmt.Sprint(number), events)
		location := RecordLocation{Position: 1 + 2*number, Timestamp: int64(number), Address: 1 + 1000*number, Length: uint32(len(record))}
		isApplied := applySummary(actual, cache, addSummary(cache, location.Address, record), location)
		require.Equal(t, len(events) == 1 && len(events[0].Tags) <= maxSummaryTags, isApplied)
		for _, x := range []*Index{expected, actual} {
			require.NoError(t, x.ApplyRecord(location.Position, location.Timestamp, location.Address, record))
		}
	}
	require.Equal(t, expected.active.postings, actual.active.postings)
	require.Equal(t, expected.active.terms, actual.active.terms)
	require.Equal(t, expected.active.keys, actual.active.keys)
}

func TestQueuedSummaryIsNotApplied(t *testing.T) {
	cache, record := NewSummaryCache(testHasher, 2), protocol.EncodeRecord("key", []dcb.Event{{Type: "Sold"}})
	x := newMemoryFixture(t).index
	for position := uint64(1); position <= 5; position++ {
		location := RecordLocation{Position: position, Address: 100 * position, Length: uint32(len(record))}
		slot := cache.QueueRecord(location.Address, record)
		job := cache.StartJob()
		job.Run()
		require.False(t, applySummary(x, cache, slot, location))
		cache.FinishJob(job)
		require.True(t, applySummary(x, cache, slot, location))
	}
}

func TestOverwrittenSummaryIsNotApplied(t *testing.T) {
	cache, record := NewSummaryCache(testHasher, 1), protocol.EncodeRecord("key", []dcb.Event{{Type: "Sold"}})
	slot := addSummary(cache, 100, record)
	addSummary(cache, 200, record)
	location := RecordLocation{Position: 1, Address: 100, Length: uint32(len(record))}
	require.False(t, applySummary(newMemoryFixture(t).index, cache, slot, location))
}

func TestOpenViewKeepsItsSummaries(t *testing.T) {
	cache, record := NewSummaryCache(testHasher, 4), protocol.EncodeRecord("key", []dcb.Event{{Type: "Sold"}})
	slot := addSummary(cache, 100, record)
	view := cache.OpenView()
	for address := uint64(200); address < 210; address++ {
		addSummary(cache, address, record)
	}
	x := newMemoryFixture(t).index
	require.True(t, x.ApplySummary(&view, slot, RecordLocation{Position: 1, Address: 100, Length: uint32(len(record))}))
	cache.CloseView(view)
	require.True(t, applySummary(x, cache, addSummary(cache, 300, record), RecordLocation{Position: 2, Address: 300, Length: uint32(len(record))}))
}
