package sequencer

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// A summary has summaryKeyCount keys at 5 bytes each.
	summaryKeyCount  = 1 << 17
	summarySlotCount = summaryKeyCount / 4 * 5
	summarySlotBytes = 4
	// maxSummaryCount summaries and the groups cover 11.8 s at 200,000 refusals a second, and clients resend for 10 s by default.
	// Together they must fit into the reserved space of a snapshot.
	maxSummaryCount = 18
	// summaryLifetime frees the memory, and shrinks the snapshots, after a burst of refusals.
	summaryLifetime = time.Minute
)

// fenceSummary is the set of the keys of consecutive groups, without their calls and tokens. It holds 32 bits of each
// hash, with linear probing, so that it mistakes 3 in a billion other keys for its own. Only the latest summary changes.
type fenceSummary struct {
	// latest is the last of those groups, without its keys. It arrived with the entry that has timestamp.
	latest    fenceGroup
	timestamp int64
	// slots is 0 where it is empty.
	slots    []byte
	keyCount int
}

func newFenceSummary() *fenceSummary {
	return &fenceSummary{slots: make([]byte, summarySlotCount*summarySlotBytes)}
}

func (s *fenceSummary) isFull() bool { return s.keyCount >= summaryKeyCount }

func getSlotValue(keyHash uint64) uint32 { return max(uint32(keyHash), 1) }

// findSlot returns the slot that holds the value of keyHash, or else the empty one for it.
func (s *fenceSummary) findSlot(keyHash uint64) (slot []byte, isFound bool) {
	const goldenRatio = 0x9e3779b97f4a7c15
	for index, _ := bits.Mul64(keyHash*goldenRatio, summarySlotCount); ; index++ {
		if index == summarySlotCount {
			index = 0
		}
		slot = s.slots[index*summarySlotBytes:]
		if value := binary.LittleEndian.Uint32(slot); value == 0 || value == getSlotValue(keyHash) {
			return slot, value != 0
		}
	}
}

func (s *fenceSummary) mayContain(keyHash uint64) bool {
	_, isFound := s.findSlot(keyHash)
	return isFound
}

// addKeys returns the fences for which s has no capacity.
func (s *fenceSummary) addKeys(fences []fence) (rest []fence) {
	for ; len(fences) > 0 && !s.isFull(); fences = fences[1:] {
		if slot, isFound := s.findSlot(fences[0].keyHash); !isFound {
			binary.LittleEndian.PutUint32(slot, getSlotValue(fences[0].keyHash))
			s.keyCount++
		}
	}
	return fences
}

func codeFenceSummary(summary **fenceSummary, c *protocol.Codec) {
	if c.IsDecoding() {
		*summary = new(fenceSummary)
	}
	s := *summary
	protocol.CodeFenceToken(&s.latest.token, c)
	c.Varint(&s.timestamp)
	protocol.CodeBytes(c, &s.slots)
	if !c.IsDecoding() {
		return
	}
	s.slots = slices.Clone(s.slots)
	for offset := 0; offset+summarySlotBytes <= len(s.slots); offset += summarySlotBytes {
		s.keyCount += int(min(binary.LittleEndian.Uint32(s.slots[offset:]), 1))
	}
	c.Require(len(s.slots) == summarySlotCount*summarySlotBytes && s.keyCount <= summaryKeyCount)
}
