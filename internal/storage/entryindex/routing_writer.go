package entryindex

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"
)

const (
	// A prefix with more than maxPrefixRoutes in a table keeps only one route per run, with anyCheck.
	maxPrefixRoutes = 32
	// mergeStepRoutes are merged at a time, so that they stay in the processor's cache.
	mergeStepRoutes = 4096
	// mergeReadPages are read at a time.
	mergeReadPages = 32
)

// routingWriter packs routes into pages.
type routingWriter struct {
	*fileWriter
	valueBits, capacityBits uint
	routeCount              int
	fences                  []uint64
	pending                 []route
}

// addRoutes takes all routes of some prefixes, which follow those of earlier calls. It overwrites routes.
func (w *routingWriter) addRoutes(routes []route) {
	w.pending = append(w.pending, collapseRoutes(routes)...)
	w.writePages(int(w.capacityBits / w.valueBits))
}

// collapseRoutes applies maxPrefixRoutes in place. A prefix that has anyCheck in one run gets it in all.
func collapseRoutes(routes []route) []route {
	// routes[copied:index] stay as they are, and have not been moved to routes[length:] yet.
	length, copied := 0, 0
	for index := 0; index < len(routes); index++ {
		prefix := routes[index] >> prefixShift
		if uint8(routes[index]) != anyCheck && (index+maxPrefixRoutes >= len(routes) || routes[index+maxPrefixRoutes]>>prefixShift != prefix) {
			continue
		}
		for index > copied && routes[index-1]>>prefixShift == prefix {
			index--
		}
		length += copy(routes[length:], routes[copied:index])
		for first := length; index < len(routes) && routes[index]>>prefixShift == prefix; index++ {
			if collapsed := routes[index] &^ (1<<checkBits - 1); length == first || routes[length-1] != collapsed {
				routes[length] = collapsed
				length++
			}
		}
		copied = index
		index--
	}
	return routes[:length+copy(routes[length:], routes[copied:])]
}

// writePages leaves at most keptCount routes pending.
func (w *routingWriter) writePages(keptCount int) {
	routes := w.pending
	for len(routes) > keptCount {
		fence := routes[0] >> prefixShift
		getRouteBits := func(last int) uint { return uint(bits.Len64(routes[last]>>prefixShift-fence)) + w.valueBits }
		count := sort.Search(len(routes), func(last int) bool {
			return getRouteBits(last) > maxRouteBits || uint(last+1)*getRouteBits(last) > w.capacityBits
		})
		packRoutes(w.startPage(count, getRouteBits(count-1), computeOctiles(routes, count)), routes[:count], getRouteBits(count-1), w.valueBits)
		w.finishUnit()
		w.fences, w.routeCount, routes = append(w.fences, fence), w.routeCount+count, routes[count:]
	}
	w.pending = w.pending[:copy(w.pending, routes)]
}

// computeOctiles describes a page of the first count routes. If others exist, the next page starts with them.
func computeOctiles(routes []route, count int) (octiles uint64) {
	fence, nextFence := routes[0]>>prefixShift, uint64(1<<prefixBits)
	if count < len(routes) {
		nextFence = routes[count] >> prefixShift
	}
	for octile := range uint64(octileCount) {
		limit := fence + (nextFence-fence+1)*(octile+1)/octileCount
		end, _ := slices.BinarySearch(routes[:count], min(limit, 1<<prefixBits-1)<<prefixShift)
		octiles |= uint64(min(end*256/count, 255)) << (8 * octile)
	}
	return octiles
}

//go:noinline
func packRoutes(output []byte, routes []route, routeBits, valueBits uint) {
	fence := routes[0] >> prefixShift
	// partial holds the bits of the incomplete byte at bitOffset.
	var partial uint64
	var bitOffset uint
	for _, r := range routes {
		partial |= ((r>>prefixShift-fence)<<(valueBits&63) | r&(1<<prefixShift-1)) << (bitOffset % 8)
		binary.LittleEndian.PutUint64(output[bitOffset/8:bitOffset/8+8], partial)
		partial >>= (bitOffset%8 + routeBits) & 56
		bitOffset += routeBits
	}
}

// writeRoutingTable creates and opens the table of the runs that start above after and end at runEnds.
func (d *shardDirectory) writeRoutingTable(after uint64, runEnds []uint64, blockBytes int, buffer *[]byte, writeRoutes func(*routingWriter) error) (*routingTable, error) {
	positions := positionRange{after, runEnds[len(runEnds)-1]}
	err := d.writeFile(positions, routingFileType, buffer, func(output *fileWriter) ([]uint64, error) {
		w := &routingWriter{fileWriter: output, valueBits: getValueBits(len(runEnds)), capacityBits: 8 * uint(getPageCapacity(blockBytes))}
		if err := writeRoutes(w); err != nil {
			return nil, err
		}
		w.writePages(0)
		return slices.Concat([]uint64{uint64(w.routeCount), uint64(len(runEnds))}, runEnds, w.fences), nil
	})
	if err != nil {
		return nil, err
	}
	return d.openRoutingTable(positions)
}

// routeCursor reads a table in order, past the page cache.
type routeCursor struct {
	table *routingTable
	// ordinals has the ordinal of the output for each one of the table, shifted by checkBits.
	ordinals []uint64
	nextPage int
	// unread holds the pages from nextPage on that buffer has.
	buffer, unread []byte
	// routes[consumed:] are decoded and not yet returned.
	routes   []route
	consumed int
	groups   groupReader
}

// newRouteCursor returns a cursor whose routes have ordinals into runEnds.
func newRouteCursor(table *routingTable, runEnds []uint64) *routeCursor {
	c := &routeCursor{table: table}
	for _, end := range table.runEnds {
		ordinal, _ := slices.BinarySearch(runEnds, end)
		c.ordinals = append(c.ordinals, uint64(ordinal)<<checkBits)
	}
	return c
}

// readRoutes returns the next routes, up to prefix limit. They are valid until the next call.
func (c *routeCursor) readRoutes(limit uint64) ([]route, error) {
	t := c.table
	c.routes = c.routes[:copy(c.routes, c.routes[c.consumed:])]
	for ; ; c.nextPage++ {
		fence, err := t.loadFence(&c.groups, c.nextPage)
		if err != nil {
			return nil, err
		} else if fence >= limit {
			break
		}
		if len(c.unread) == 0 {
			if c.buffer, err = t.readBytes(c.buffer, c.nextPage*pageBytes, min(mergeReadPages, t.pageCount-c.nextPage)*pageBytes); err != nil {
				return nil, err
			}
			c.unread = c.buffer
		}
		if _, err := t.verifyUnit(c.unread[:pageBytes], c.nextPage*pageBytes); err != nil {
			return nil, err
		}
		c.unpackRoutes(c.unread[:pageBytes], fence)
		c.unread = c.unread[pageBytes:]
	}
	c.consumed = sort.Search(len(c.routes), func(index int) bool { return c.routes[index]>>prefixShift >= limit })
	return c.routes[:c.consumed], nil
}

func (c *routeCursor) unpackRoutes(data page, fence uint64) {
	count, routeBits := data.parseHeader()
	start, valueBits, ordinals := len(c.routes), c.table.valueBits&63, c.ordinals
	c.routes = slices.Grow(c.routes, int(count))[:start+int(count)]
	routes := c.routes[start:]
	for index := range routes {
		packed := data.loadRoute(uint(index), uint(routeBits))
		routes[index] = (fence+packed>>valueBits)<<prefixShift | ordinals[packed&(1<<valueBits-1)>>checkBits] | packed&(1<<checkBits-1)
	}
}

// mergeRoutes fills output in the order of prefix and ordinal. Its loop has no unpredictable branch.
//
//go:noinline
func mergeRoutes(output, older, newer []route) {
	left, right := 0, 0
	for left < len(older) && right < len(newer) {
		first, second, step := older[left], newer[right], 0
		if second < first {
			step = 1
		}
		output[left+right] = min(first, second)
		left, right = left+1-step, right+step
	}
	copy(output[left+right:], older[left:])
	copy(output[left+right:], newer[right:])
}

// selectRunEnds returns the boundaries of tables that are also boundaries of runs, or end the last table.
// No ordinal of an input then spans two of the output.
func selectRunEnds(tables []*routingTable, runs []*run) (runEnds []uint64) {
	through := tables[len(tables)-1].through
	for _, t := range tables {
		for _, end := range t.runEnds {
			if end == through || len(runEnds) < 1<<ordinalBits-1 && runs[findRunAbove(runs, end-1)].through == end {
				runEnds = append(runEnds, end)
			}
		}
	}
	return runEnds
}

// mergeRoutingTables writes the routes of consecutive tables with ordinals into runEnds.
func mergeRoutingTables(w *routingWriter, tables []*routingTable, runEnds []uint64, isCanceled *atomic.Bool) error {
	cursors, stepCount := make([]*routeCursor, len(tables)), uint64(1)
	for index, t := range tables {
		cursors[index] = newRouteCursor(t, runEnds)
		stepCount += uint64(t.routeCount / mergeStepRoutes)
	}
	var merged, spare []route
	for limit := uint64(0); limit < 1<<prefixBits && w.err == nil; {
		if isCanceled.Load() {
			return errJobCanceled
		}
		limit, merged = min(limit+1<<prefixBits/stepCount+1, 1<<prefixBits), merged[:0]
		// The newest tables are the smallest.
		for index := len(cursors) - 1; index >= 0; index-- {
			routes, err := cursors[index].readRoutes(limit)
			if err != nil {
				return err
			}
			spare = slices.Grow(spare[:0], len(routes)+len(merged))[:len(routes)+len(merged)]
			mergeRoutes(spare, routes, merged)
			merged, spare = spare, merged
		}
		w.addRoutes(merged)
	}
	return nil
}
