package blockstore

import (
	"cmp"
	"fmt"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// All members of a group read the same blocks at about the same time. Shipping the chunks as they are would cost the
// gateways the whole log once for each member, so a node decodes each block once, and repacks the events of each member.

const (
	// groupCacheDivisor sets the cache's share of Config.MemoryBytes.
	groupCacheDivisor = 16
	groupCacheTimeout = time.Second
	// groupSpanFactor multiplies the range up to which a read by type walks the spans, and does not use the index.
	groupSpanFactor = 64
	// decodedRowBytes estimates the columns of a row with one event, and its slottedItem.
	decodedRowBytes = 192
)

// slottedItem is an event with its dcb.HashGroupTag. It has no data if its block lacks an intact payload.
type slottedItem struct {
	format.Item
	slot uint8
}

type groupBlockKey struct {
	extent    logExtent
	tagPrefix string
}

type groupBlock struct {
	once sync.Once
	loadedBlock
	err error
}

// groupCache is safe for concurrent use. It drops the older half of its blocks at a time.
type groupCache struct {
	mutex             sync.Mutex
	current, previous map[groupBlockKey]*groupBlock
	// byteCount is that of current.
	byteCount, maxBytes int
}

// openGroupCache returns the cache for a read that starts now. While erasures are pending, that is a private one, so no cache outlives a payload.
func (q *readQueue) openGroupCache() *groupCache {
	cache := q.groupCache
	if cache == nil {
		cache = &groupCache{maxBytes: int(q.config.MemoryBytes / groupCacheDivisor)}
	}
	q.groupCache, q.groupCacheUsedAt = cache, q.env.Now()
	q.expireGroupCache()
	return cache
}

func (q *readQueue) expireGroupCache() {
	if q.groupCache != nil && (q.env.Now()-q.groupCacheUsedAt >= groupCacheTimeout || len(q.erasures.getMask()) > 0) {
		q.groupCache = nil
	}
}

func (c *groupCache) findBlock(key groupBlockKey) *groupBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return cmp.Or(c.current[key], c.previous[key])
}

// addBlock returns the block with key that another read has added meanwhile, or one with encoded.
func (c *groupCache) addBlock(key groupBlockKey, encoded format.Block) *groupBlock {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.current == nil || c.byteCount > c.maxBytes/2 {
		c.previous, c.current, c.byteCount = c.current, map[groupBlockKey]*groupBlock{}, 0
	}
	if c.current[key] == nil {
		c.current[key] = &groupBlock{loadedBlock: loadedBlock{encoded: encoded, extent: key.extent}}
	}
	return c.current[key]
}

// loadGroupBlock returns an immutable block with slottedItems.
func (r *rangeReader) loadGroupBlock(extent logExtent) (*loadedBlock, error) {
	cache, key := r.groupCache, groupBlockKey{extent, r.tagPrefix}
	block := cache.findBlock(key)
	if block == nil {
		encoded, err := extent.readPayload(r.log)
		if err != nil {
			return nil, err
		}
		block = cache.addBlock(key, encoded)
	}
	block.once.Do(func() {
		block.err = extent.wrapError(block.encoded.Decode(&block.Columns))
		byteCount := len(block.encoded)
		if block.err == nil {
			byteCount += block.decodeHomeItems(key.tagPrefix)
		}
		cache.mutex.Lock()
		cache.byteCount += byteCount
		cache.mutex.Unlock()
	})
	return &block.loadedBlock, block.err
}

// decodeHomeItems fills slottedItems for the rows whose homes b covers, and returns their memory.
func (b *loadedBlock) decodeHomeItems(tagPrefix string) (byteCount int) {
	b.slottedItems, byteCount = make([]slottedItem, len(b.Events)), decodedRowBytes*len(b.Events)
	group, chunkIndex := dcb.Group{TagPrefix: tagPrefix, MemberCount: dcb.MaxGroupMembers}, -1
	var items []format.Item
	var header protocol.EventHeader
	for index := range b.Rows {
		row := &b.Rows[index]
		for number := 0; number < row.EventCount && protocol.PartitionSet(b.Partitions).Contains(protocol.PartitionID(row.Home)); number++ {
			payload := b.Events[int(row.FirstEvent)+number].Payload
			if payload != 0 && payload.GetChunkIndex() != chunkIndex {
				chunkIndex = payload.GetChunkIndex()
				decoded, found, err := b.encoded.GetChunk(b.Chunks[chunkIndex]).Decode(nil, items[:0])
				if items, byteCount = found, byteCount+len(decoded); err != nil {
					items = nil
				}
			}
			if ordinal := int(payload.GetOrdinal()); payload != 0 && ordinal < len(items) && protocol.EncodedEvent(items[ordinal].Data).DecodeHeader(&header) == nil {
				b.slottedItems[int(row.FirstEvent)+number] = slottedItem{items[ordinal], uint8(group.FindMember(header.Tags))}
			}
		}
	}
	return byteCount
}

// addIfIncluded adds the event with eventIndex in block, if it belongs to the request's member.
func (h *homeRead) addIfIncluded(block *loadedBlock, eventIndex int, position uint64, timestamp int64) {
	event, group := &block.slottedItems[eventIndex], h.request.Group
	if len(event.Data) == 0 {
		h.err = block.extent.wrapError(fmt.Errorf("event at position %d: %w", position, format.ErrCorrupt))
	} else if group.GetSlotMember(event.slot) == group.MemberIndex {
		if h.writer.IsFull(len(event.Data)) {
			h.finishChunk()
		}
		h.reply.Events = append(h.reply.Events, protocol.EventLocation{Position: position, Timestamp: timestamp, Chunk: uint32(len(h.reply.Chunks)), Item: h.writer.AddItem(event.Item)})
		h.limit.byteCount += len(event.Data)
	}
}

func (h *homeRead) finishChunk() {
	if !h.writer.IsEmpty() {
		h.reply.Chunks = append(h.reply.Chunks, h.writer.AppendChunk(nil, false))
	}
}
