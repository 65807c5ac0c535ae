//go:build pebblevariant

// This file stores the entries of BenchmarkNode in Pebble, for comparison:
//
//	go test -modfile internal/storage/index/pebble_variant.mod -tags pebblevariant \
//		-run '^$' -bench Pebble ./internal/storage/index -records 10000000
package index

import (
	"bytes"
	"encoding/binary"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/protocol"
)

// A key is partition, fingerprint and, for a posting, type and position.
const pebblePrefixBytes = 17

func appendFingerprint(key []byte, fingerprint protocol.Fingerprint) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(key, fingerprint.High), fingerprint.Low)
}

// pebbleIndex holds all partitions in one database without a write-ahead log.
// It keeps no running totals, which would cost a seek per posting.
type pebbleIndex struct {
	database   *pebble.DB
	batch      *pebble.Batch
	iterator   *pebble.Iterator
	parser     recordParser
	key, value []byte
}

func (p *pebbleIndex) formatPrefix(partition protocol.PartitionID, fingerprint protocol.Fingerprint) []byte {
	p.key = appendFingerprint(append(p.key[:0], byte(partition)), fingerprint)
	return p.key
}

func (p *pebbleIndex) formatPosting(partition protocol.PartitionID, tag, eventType protocol.Fingerprint, position uint64) []byte {
	p.key = binary.BigEndian.AppendUint64(appendFingerprint(p.formatPrefix(partition, tag), eventType), position)
	return p.key
}

func (p *pebbleIndex) setEntry(key []byte, values ...uint64) {
	p.value = p.value[:0]
	for _, value := range values {
		p.value = binary.AppendUvarint(p.value, value)
	}
	_ = p.batch.Set(key, p.value, nil) // An unindexed batch returns no error.
}

func (p *pebbleIndex) applyPurchase(partition protocol.PartitionID, applied purchase) error {
	parser, untyped := &p.parser, protocol.Fingerprint{}
	if err := parser.parseRecord(&Config{Hasher: benchmarkHasher, Partition: partition}, applied.record); err != nil {
		return err
	}
	p.setEntry(p.formatPosting(partition, recordsTag, untyped, applied.Position), uint64(applied.Timestamp), applied.Address, uint64(applied.Length))
	event := parser.events[0]
	addPosting := func(tag, eventType protocol.Fingerprint) {
		p.setEntry(p.formatPosting(partition, tag, eventType, applied.Position),
			uint64(event.quantity), uint64(applied.Timestamp), applied.Address+uint64(event.offset), uint64(event.length))
	}
	for _, tag := range parser.tags {
		addPosting(tag, event.eventType)
	}
	if parser.isHome {
		p.setEntry(p.formatPrefix(partition, parser.key), applied.Position, parser.digest)
		addPosting(homeTag, untyped)
		addPosting(typedHomeTag, event.eventType)
	}
	return nil
}

// executeLookup reuses one iterator and skips the log read, which favours Pebble.
func (p *pebbleIndex) executeLookup(lookup *protocol.Lookup) (result protocol.LookupResult, err error) {
	if lookup.Kind == protocol.LookupKey {
		if p.iterator.SeekPrefixGE(p.formatPrefix(lookup.Partition, lookup.Key)) {
			result.Position, _ = binary.Uvarint(p.iterator.Value())
		}
		return result, p.iterator.Error()
	}
	var valid bool
	if tag := lookup.Item.Tags[0]; lookup.Kind == protocol.LookupBackward {
		valid = p.iterator.SeekLT(p.formatPosting(lookup.Partition, tag, lookup.Item.Types[0], 1<<63))
	} else {
		valid = p.iterator.SeekPrefixGE(p.formatPosting(lookup.Partition, tag, lookup.Item.Types[0], lookup.After+1))
	}
	for term := p.key[:len(p.key)-8]; valid && bytes.HasPrefix(p.iterator.Key(), term); valid = lookup.Kind == protocol.LookupTotal && p.iterator.Next() {
		quantity, _ := binary.Uvarint(p.iterator.Value())
		result.Total = result.Total.Add(protocol.NewTotal(int64(quantity)))
		result.Position = binary.BigEndian.Uint64(p.iterator.Key()[len(term):])
	}
	return result, p.iterator.Error()
}

func BenchmarkPebble(b *testing.B) {
	comparer := *pebble.DefaultComparer
	comparer.Split = func(key []byte) int { return min(len(key), pebblePrefixBytes) }
	options := &pebble.Options{
		Comparer: &comparer, DisableWAL: true, CacheSize: 2 << 30, MemTableSize: 64 * DefaultMemtableBytes,
		LBaseMaxBytes: 512 << 20, CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(14)
	database, err := pebble.Open(b.TempDir(), options)
	require.NoError(b, err)
	p, w := &pebbleIndex{database: database, batch: database.NewBatch()}, newWorkload()
	b.Run("Apply", func(b *testing.B) {
		w.applyRecords(b, func(partition int, batch []purchase) {
			for _, applied := range batch {
				if err := p.applyPurchase(protocol.PartitionID(partition), applied); err != nil {
					b.Fatal(err)
				}
			}
			if err := p.batch.Commit(pebble.NoSync); err != nil {
				b.Fatal(err)
			}
			p.batch.Reset()
		})
		total := database.Metrics().Total()
		b.ReportMetric(float64(total.TablesSize)/float64(w.head), "disk-B/record")
		var writtenBytes uint64
		for _, level := range database.Metrics().Levels {
			writtenBytes += level.TableBytesFlushed + level.TableBytesCompacted
		}
		b.ReportMetric(float64(writtenBytes)/float64(w.head), "written-B/record")
	})
	p.iterator, err = database.NewIter(&pebble.IterOptions{UseL6Filters: true})
	require.NoError(b, err)
	w.runLookups(b, p.executeLookup)
	require.NoError(b, p.iterator.Close())
	require.NoError(b, database.Close())
}
