package format

import "bytes"

// ErasureTypeHigh is the High of the type of every tombstone. The quantity of such an event is a Target.
const ErasureTypeHigh = 0x6572617375726521

// IsErasureType reports whether f is the type of a tombstone.
func (f Fingerprint) IsErasureType() bool { return f.High == ErasureTypeHigh }

// Target names the event that a tombstone erases. The order of targets is that of their events.
type Target uint64

// targetIndexBits hold the index of an event in its append.
const targetIndexBits = 12

// NewTarget takes the first position of the event's append, and the event's index there.
func NewTarget(appendPosition uint64, indexInAppend int) Target {
	return Target(appendPosition<<targetIndexBits) | Target(indexInAppend)
}

// GetAppendPosition returns the position at which spans list the rows of the event's append.
func (t Target) GetAppendPosition() uint64 { return uint64(t >> targetIndexBits) }

// GetIndexInAppend returns the number of events before this one in its append.
func (t Target) GetIndexInAppend() int { return int(t & (1<<targetIndexBits - 1)) }

// GetPosition returns the position of the event.
func (t Target) GetPosition() uint64 { return t.GetAppendPosition() + uint64(t.GetIndexInAppend()) }

// ReplaceItems returns a copy of b with the same length and columns, in which each item at one of locations has the data that replace
// returns for its index there. c holds the columns of b. fits is false if a chunk has outgrown its extent, and is therefore unchanged.
func (b Block) ReplaceItems(c *Columns, locations []ItemLocation, replace func(index int, data []byte) ([]byte, error)) (result Block, fits bool, err error) {
	decoded, isChanged := make([][]Item, len(c.Chunks)), make([]bool, len(c.Chunks))
	for index, location := range locations {
		items := &decoded[location.GetChunkIndex()]
		if *items == nil {
			if _, *items, err = b.GetChunk(c.Chunks[location.GetChunkIndex()]).Decode(nil, nil); err != nil {
				return nil, false, err
			}
		}
		if int(location.GetOrdinal()) >= len(*items) {
			return nil, false, ErrCorrupt
		}
		item := &(*items)[location.GetOrdinal()]
		data, err := replace(index, item.Data)
		if err != nil {
			return nil, false, err
		}
		item.Data, isChanged[location.GetChunkIndex()] = data, isChanged[location.GetChunkIndex()] || !bytes.Equal(data, item.Data)
	}
	result, fits = bytes.Clone(b), true
	for index, extent := range c.Chunks {
		if !isChanged[index] {
			continue
		}
		if chunk, target := encodeChunk(decoded[index]), result[extent.Offset:][:extent.Length]; len(chunk) <= len(target) {
			clear(target[copy(target, chunk):])
		} else {
			fits = false
		}
	}
	return result, fits, nil
}
