package entryindex

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
)

// linkBatchSize entries are linked together, after their slots have been prefetched.
const linkBatchSize = 128

// pendingLink is an entry that is in its arena, and not yet in the hash table.
type pendingLink struct {
	memtable *memtable
	hash     uint32
	start    address
}

// applyTarget is a partition during Apply. It takes the entries above after.
type applyTarget struct {
	memtable *memtable
	after    uint64
}

// Apply advances the partitions in the bitmap to through. keys and events are in ascending order of
// position, and hold all entries of those partitions above their applied positions. Entries of other
// or damaged partitions, and those already applied, are ignored. A key occurs at most once in a
// partition's history. Apply does not retain its arguments.
func (x *Index) Apply(partitions []uint64, keys []Key, events []Event, through uint64) {
	targets := x.scratch.targets
	for partition := range targets {
		targets[partition].after = math.MaxUint64
		// The shards of other partitions are not touched, because a small batch would pay a cache miss for each.
		if partition/64 >= len(partitions) || partitions[partition/64]>>(partition%64)&1 == 0 {
			continue
		}
		if s := x.shards[partition]; s.damage == nil && through > s.active.through {
			targets[partition] = applyTarget{s.active, s.active.through}
			x.advanceMemtable(s.active, through)
		}
	}
	if slices.ContainsFunc(events, func(event Event) bool { return len(event.Tags) > maxNarrowTags }) {
		x.tagListMutex.Lock()
		defer x.tagListMutex.Unlock()
	}
	partitionCount := uint64(len(targets))
	for index := range keys {
		if key := &keys[index]; key.Position > targets[key.Key.High%partitionCount].after {
			x.addEntry(targets[key.Key.High%partitionCount].memtable, key.Key, keyEntryBytes).storeKeyFields(key.Key, key.Position, key.Locator, int64(key.Digest))
		}
	}
	for index := range events {
		event := &events[index]
		if target := &targets[uint64(event.Home)%partitionCount]; event.Position > target.after {
			x.addPosting(target.memtable, GetHomeTag(event.Home), event, 0)
		}
		if len(event.Tags) <= maxNarrowTags {
			x.addNarrowEvent(event)
		} else {
			x.addWideEvent(event)
		}
	}
	x.linkEntries()
	x.appliedBytes += uint64(len(keys)*keyEntryBytes + len(events)*entryDetail)
	x.measureMemtables()
}

func (x *Index) advanceMemtable(m *memtable, through uint64) {
	if m.through == m.after {
		m.startBytes = x.appliedBytes
	}
	isFirst := m.through == 0
	if m.through = through; isFirst {
		x.listUsedShards()
	}
}

// addEntry returns a new entry of m for the caller to fill.
func (x *Index) addEntry(m *memtable, name Fingerprint, size int) entry {
	if x.scratch.linkCount == linkBatchSize {
		x.linkEntries()
	}
	start, e := m.allocateEntry(size, &x.chunks)
	// The processor's own prefetcher does not follow as many arenas as a node has partitions.
	prefetchSpan(e, size+cacheLineBytes)
	m.prefetchSlot(getHash(name))
	link := &x.scratch.links[x.scratch.linkCount%linkBatchSize]
	link.memtable, link.hash, link.start = m, getHash(name), start
	x.scratch.linkCount++
	return e
}

// addPosting returns the detail of a new posting for the caller to fill.
func (x *Index) addPosting(m *memtable, tag Fingerprint, event *Event, detailBytes int) []byte {
	e := x.addEntry(m, tag, entryDetail+detailBytes)
	e.storeKeyFields(tag, event.Position, event.Locator, event.Quantity)
	return e.storePostingFields(m.getKind(event), event.Timestamp)
}

func (x *Index) addNarrowEvent(event *Event) {
	targets := x.scratch.targets
	for index, tag := range event.Tags {
		target := &targets[tag.High%uint64(len(targets))]
		if event.Position <= target.after {
			continue
		}
		detail := x.addPosting(target.memtable, tag, event, (len(event.Tags)-1)*shortTagBytes)
		for otherIndex, other := range event.Tags {
			if otherIndex != index {
				storeShortTag(detail, other)
				detail = detail[shortTagBytes:]
			}
		}
	}
}

func (x *Index) addWideEvent(event *Event) {
	if len(event.Tags) > MaxEventTags {
		panic(fmt.Sprintf("entryindex: the event at position %d has %d tags, expected at most %d", event.Position, len(event.Tags), MaxEventTags))
	}
	targets, lists := x.scratch.targets, x.getSharedShard().active
	signature, listPosition := computeSignature(event.Tags), lists.through+1
	isIndexed := false
	for _, tag := range event.Tags {
		if target := &targets[tag.High%uint64(len(targets))]; event.Position > target.after {
			binary.LittleEndian.PutUint64(x.addPosting(target.memtable, tag, event, signatureBytes), signature)
			target.memtable.lastTagList, isIndexed = listPosition, true
		}
	}
	if !isIndexed {
		return
	}
	// The positions of the shared shard count its lists, because partitions that catch up add old events.
	if x.advanceMemtable(lists, listPosition); event.Position <= x.config.ReplayThrough {
		lists.lastReplayedList = listPosition
	}
	name := computePositionName(event.Position)
	e := x.addEntry(lists, name, entryDetail+len(event.Tags)*shortTagBytes)
	e.storeKeyFields(name, listPosition, 0, 0)
	detail := e.storePostingFields(kindTagList, 0)
	for index, tag := range event.Tags {
		storeShortTag(detail[index*shortTagBytes:], tag)
	}
}

func (x *Index) linkEntries() {
	for index := range x.scratch.linkCount {
		link := &x.scratch.links[index]
		previous := link.memtable.swapValue(link.hash, uint32(link.start))
		binary.LittleEndian.PutUint32(link.memtable.getEntry(link.start)[entryPrevious:], previous)
	}
	x.scratch.linkCount = 0
}
