package format

// ItemReader reads the items of one block at a time. It keeps two chunks open, since rows alternate between one of home rows and another.
type ItemReader struct {
	readers [2]ChunkReader
	// chunkNumbers has 1 + the index of each open chunk, or 0.
	chunkNumbers [2]int
	recent       int
	buffer       []byte
}

// Reset must precede the items of another block.
func (r *ItemReader) Reset() { r.chunkNumbers = [2]int{} }

// ReadItem returns an item of b that is valid until the next call. c holds the columns of b.
func (r *ItemReader) ReadItem(b Block, c *Columns, location ItemLocation) (item Item, err error) {
	if location == 0 {
		return Item{}, ErrCorrupt
	}
	if number := location.GetChunkIndex() + 1; number != r.chunkNumbers[r.recent] {
		if r.recent ^= 1; number != r.chunkNumbers[r.recent] {
			// A chunk that fails to open has no items.
			r.chunkNumbers[r.recent], _ = number, r.readers[r.recent].Open(b.GetChunk(c.Chunks[number-1]))
		}
	}
	r.buffer, item, err = r.readers[r.recent].ReadItem(r.buffer[:0], location.GetOrdinal())
	return item, err
}
