package index

import (
	"sync"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// MinSharedRecordBytes is the record length from which ApplyShared is cheaper than ApplyRecord.
	MinSharedRecordBytes = 1 << 10
	// maxCachedRecordBytes bounds the total length of the records in a
	// ParseCache, besides the latest one.
	maxCachedRecordBytes = 8 << 20
)

// ParseCache lets the partitions of one node read and parse a record once. An
// append of many events has tags in most partitions, so each of its events would
// otherwise be parsed once per partition. The zero value is ready for concurrent use.
type ParseCache struct {
	mutex   sync.Mutex
	entries map[RecordLocation]*sharedRecord
	// queue holds the keys of entries, oldest first, and recordBytes their total length.
	queue       []RecordLocation
	recordBytes int
}

// sharedRecord is immutable once tags is set. A failure leaves it unset.
type sharedRecord struct {
	mutex  sync.Mutex
	parser recordParser
	// tags is indexed by partition.
	tags [][]parsedTag
}

// ApplyShared is ApplyRecord for the record that read returns. It does not call read
// if cache has the record, and returns an error of read unchanged.
func (x *Index) ApplyShared(cache *ParseCache, location RecordLocation, read func() (protocol.Record, error)) error {
	if location.Position <= x.GetLastPosition() {
		return nil
	}
	shared := cache.getEntry(location)
	if err := shared.parseOnce(&x.config, location, read); err != nil {
		return err
	}
	x.applyParsed(location, &shared.parser.parsedRecord, shared.tags[x.config.Partition])
	return nil
}

func (c *ParseCache) getEntry(location RecordLocation) *sharedRecord {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if entry := c.entries[location]; entry != nil {
		return entry
	}
	if c.entries == nil {
		c.entries = map[RecordLocation]*sharedRecord{}
	}
	for c.recordBytes > maxCachedRecordBytes {
		c.removeOldest()
	}
	entry := &sharedRecord{parser: recordParser{isShared: true}}
	c.entries[location], c.queue = entry, append(c.queue, location)
	c.recordBytes += int(location.Length)
	return entry
}

// RemoveThrough takes a position that all partitions have applied. The parse of a record with short tags has four times its size.
func (c *ParseCache) RemoveThrough(position uint64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for len(c.queue) > 0 && c.queue[0].Position <= position {
		c.removeOldest()
	}
}

// GetRecordBytes returns the total length of the cached records.
func (c *ParseCache) GetRecordBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.recordBytes
}

func (c *ParseCache) removeOldest() {
	c.recordBytes -= int(c.queue[0].Length)
	delete(c.entries, c.queue[0])
	c.queue = c.queue[1:]
}

func (s *sharedRecord) parseOnce(config *Config, location RecordLocation, read func() (protocol.Record, error)) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tags != nil {
		return nil
	}
	record, err := read()
	if err != nil {
		return err
	}
	if err := s.parser.parseRecord(config, record); err != nil {
		return newRecordDamage(location, err)
	}
	s.tags = make([][]parsedTag, config.Hasher.PartitionCount)
	// Growing each slice would allocate several times the size of the tags.
	counts, unused := make([]int, len(s.tags)), make([]parsedTag, len(s.parser.tags))
	for _, tag := range s.parser.tags {
		counts[config.Hasher.GetPartition(tag.fingerprint)]++
	}
	for partition, count := range counts {
		s.tags[partition], unused = unused[:0:count], unused[count:]
	}
	for _, tag := range s.parser.tags {
		partition := config.Hasher.GetPartition(tag.fingerprint)
		s.tags[partition] = append(s.tags[partition], tag)
	}
	s.parser.tags = nil
	return nil
}
