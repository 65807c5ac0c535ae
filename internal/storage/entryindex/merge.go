package entryindex

import (
	"math"
	"math/bits"
	"slices"
	"sync/atomic"
)

// runCursor reads the records of a run in order, past the page cache. One read fetches a directory page and its blocks.
type runCursor struct {
	run *run
	// record has a kind of the output, and is valid unless isDone is set.
	record record
	isDone bool
	kinds  []kind
	// buffer starts at the file offset bufferOffset, and ends with the directory page before nextPage.
	buffer                            []byte
	bufferOffset, nextPage, nextBlock int
	// rest holds the later records of the current block.
	rest   []byte
	groups groupReader
}

func (c *runCursor) readRecord() error {
	if len(c.rest) == 0 {
		if err := c.readBlock(); err != nil || c.isDone {
			return err
		}
	}
	c.rest = c.record.parseRecord(c.rest)
	c.record.key.kind = c.kinds[c.record.key.kind]
	return nil
}

func (c *runCursor) getDirectory() page { return c.buffer[len(c.buffer)-pageBytes:] }

func (c *runCursor) getBlockCount() int {
	count, _ := c.getDirectory().parseHeader()
	return int(count)
}

func (c *runCursor) readBlock() (err error) {
	if len(c.buffer) == 0 || c.nextBlock == c.getBlockCount() {
		if c.isDone = c.nextPage == c.run.pageCount; c.isDone {
			return nil
		}
		if err := c.readSection(); err != nil {
			return err
		}
	}
	block := c.getDirectory().loadDirectoryEntry(c.nextBlock)
	c.nextBlock++
	c.rest, err = c.run.verifyUnit(c.buffer[block.offset-c.bufferOffset:][:block.length], block.offset)
	return err
}

// readSection reads the directory page nextPage with its blocks, and verifies the page.
func (c *runCursor) readSection() (err error) {
	if c.bufferOffset = 0; c.nextPage > 0 {
		previous, err := c.run.loadPageEntry(&c.groups, c.nextPage-1)
		if err != nil {
			return err
		}
		c.bufferOffset = previous.offset + pageBytes
	}
	next, err := c.run.loadPageEntry(&c.groups, c.nextPage)
	if err != nil {
		return err
	}
	pageOffset := next.offset
	if c.buffer, err = c.run.readBytes(c.buffer, c.bufferOffset, pageOffset+pageBytes-c.bufferOffset); err != nil {
		return err
	}
	c.nextPage, c.nextBlock = c.nextPage+1, 0
	_, err = c.run.verifyUnit(c.getDirectory(), pageOffset)
	return err
}

// cursorBits hold the index of a cursor.
const (
	cursorBits     = 8
	maxMergeInputs = 1<<cursorBits - 1
)

// tournament finds the cursor with the lowest name, without unpredictable branches. A node is the minimum of its two
// children, and a leaf is the Low of a cursor's name with the last bits replaced by the cursor's index.
type tournament []uint64

const emptyLeaf = math.MaxUint64

func newTournament(cursorCount int) tournament {
	return slices.Repeat(tournament{emptyLeaf}, 2<<bits.Len(uint(cursorCount-1)))
}

func (t tournament) setLeaf(index int, value uint64) {
	node := len(t)/2 + index
	for t[node] = value; node > 1; node /= 2 {
		value = min(value, t[node^1])
		t[node/2] = value
	}
}

func (c *runCursor) getLeaf(index int) uint64 {
	if c.isDone {
		return emptyLeaf
	}
	return c.record.key.name.Low&^maxMergeInputs | uint64(index)
}

// writeMerge writes the run that replaces the consecutive inputs.
func (d *shardDirectory) writeMerge(inputs []*run, blockBytes int, buffer *[]byte, isCanceled *atomic.Bool, pause func()) (*run, error) {
	header := runHeader{level: inputs[0].level + 1}
	for _, input := range inputs {
		if len(header.types) == 0 {
			header.base = input.base
		}
		header.types = append(header.types, input.types...)
	}
	slices.SortFunc(header.types, compareNames)
	header.types = slices.Compact(header.types)
	return d.writeRun(positionRange{inputs[0].after, inputs[len(inputs)-1].through}, header, blockBytes, buffer, func(w *runWriter) error {
		w.pause = pause
		return mergeRuns(w, inputs, isCanceled)
	})
}

func mergeRuns(w *runWriter, inputs []*run, isCanceled *atomic.Bool) error {
	cursors, leaves := make([]runCursor, len(inputs)), newTournament(len(inputs))
	for index, input := range inputs {
		cursors[index] = runCursor{run: input, kinds: w.mapKinds(input.types)}
		if err := cursors[index].readRecord(); err != nil {
			return err
		}
		leaves.setLeaf(index, cursors[index].getLeaf(index))
	}
	var tied []int
	var sources []*runCursor
	for leaves[1] != emptyLeaf && w.err == nil {
		if isCanceled.Load() {
			return errJobCanceled
		}
		// The tied cursors come in ascending order. Those with the lowest term are the sources.
		tied, sources = tied[:0], sources[:0]
		for prefix := leaves[1] >> cursorBits; leaves[1]>>cursorBits == prefix && leaves[1] != emptyLeaf; {
			index := int(leaves[1] & maxMergeInputs)
			leaves.setLeaf(index, emptyLeaf)
			c := &cursors[index]
			if tied = append(tied, index); len(sources) == 0 || c.record.key == sources[0].record.key {
				sources = append(sources, c)
			} else if compareTerms(&c.record.key, &sources[0].record.key) < 0 {
				sources = append(sources[:0], c)
			}
		}
		if err := mergeTerm(w, sources); err != nil {
			return err
		}
		for _, index := range tied {
			leaves.setLeaf(index, cursors[index].getLeaf(index))
		}
	}
	return nil
}

// mergeTerm concatenates the postings of the term at which sources are, and moves them past it.
func mergeTerm(w *runWriter, sources []*runCursor) error {
	term := sources[0].record.key
	if term.kind < firstTypeKind || len(sources) == 1 && !sources[0].record.isLong {
		w.startShortTerm(term.name, term.kind)
	} else {
		var sum TotalResult
		for _, c := range sources {
			sum.addResult(c.run.sumRecord(&c.record, 0))
		}
		w.startTerm(term.name, term.kind, sum)
	}
	var postings postingReader
	for index, c := range sources {
		for hasMore := true; hasMore; hasMore = !c.isDone && c.record.key == term {
			// Of the entries that are no postings, only the newest counts.
			if term.kind >= firstTypeKind || index == len(sources)-1 {
				for c.run.openRecord(&c.record, &postings); postings.readPosting(); {
					w.addPosting(&postings.posting)
				}
			}
			if err := c.readRecord(); err != nil {
				return err
			}
		}
	}
	w.finishTerm()
	return nil
}
