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
	r.buffer, item, err = r.AppendItem(r.buffer[:0], b, c, location)
	return item, err
}

// AppendItem is ReadItem for an item that aliases either b or the bytes that it appends to buffer.
func (r *ItemReader) AppendItem(buffer []byte, b Block, c *Columns, location ItemLocation) ([]byte, Item, error) {
	if location == 0 {
		return buffer, Item{}, ErrCorrupt
	}
	if number := location.GetChunkIndex() + 1; number != r.chunkNumbers[r.recent] {
		if r.recent ^= 1; number != r.chunkNumbers[r.recent] {
			// A chunk that fails to open has no items.
			r.chunkNumbers[r.recent], _ = number, r.readers[r.recent].Open(b.GetChunk(c.Chunks[number-1]))
		}
	}
	return r.readers[r.recent].ReadItem(buffer, location.GetOrdinal())
}

// MeasureItem returns the unverified stored length of an item of b, or 0 for the location 0. c holds the columns of b.
func (b Block) MeasureItem(c *Columns, location ItemLocation) int {
	if location == 0 {
		return 0
	}
	var reader ChunkReader
	reader.OpenUnverified(b.GetChunk(c.Chunks[location.GetChunkIndex()]))
	item, _, _ := reader.parseItem(int(location.GetOrdinal()))
	return len(item.Data)
}
