package index

import (
	"cmp"
	"slices"
)

// windowUnitCount is the number of directory entries that one read fetches.
const windowUnitCount = 64

// unitArray is a filter or a directory. While it fits in Config.MappedBytes it
// is viewed through the file's mapping, and otherwise read with system calls.
type unitArray struct {
	// mapped holds all units, or is nil.
	mapped []byte
	// offset is the file offset of the first unit.
	offset, unitCount, unitBytes int
	file                         *runFile
	// Reads fetch aligned groups of readCount units. window holds the latest
	// group, which starts with the unit windowStart.
	readCount, windowStart int
	window                 []byte
}

func (a *unitArray) getByteCount() int { return a.unitCount * a.unitBytes }

// getUnit returns the verified unit number. It must run under catchDamage.
func (a *unitArray) getUnit(number int) []byte {
	units, first := a.mapped, 0
	if units == nil {
		a.loadWindow(number - number%a.readCount)
		units, first = a.window, a.windowStart
	}
	return a.file.verifyUnit(units[(number-first)*a.unitBytes:][:a.unitBytes], a.offset+number*a.unitBytes)
}

func (a *unitArray) loadWindow(start int) {
	if len(a.window) == 0 || a.windowStart != start {
		// A failed read leaves the window empty.
		a.window, a.windowStart = a.window[:0], start
		a.window = a.file.readBytes(a.window, a.offset+start*a.unitBytes, min(a.readCount, a.unitCount-start)*a.unitBytes)
	}
}

func (a *unitArray) setMapped(isMapped bool) {
	if isMapped {
		a.mapped = a.file.data[a.offset-a.file.dataOffset:][:a.getByteCount()]
	} else if a.mapped != nil {
		a.mapped = nil
		a.file.dropPages()
	}
}

// The weight of an array is inversely proportional to how often it is probed.
// Most lookups name a tag, few name a key, and filters keep most from the directories.
const (
	termFilterWeight = 1
	keyFilterWeight  = 4
	directoryWeight  = 16
)

// SetMemoryLimits changes Config.MemtableBytes and Config.MappedBytes.
func (x *Index) SetMemoryLimits(memtableBytes, mappedBytes int) {
	x.flushBytes = int(int64(x.flushBytes) * int64(memtableBytes) / int64(x.config.MemtableBytes))
	x.config.MemtableBytes, x.config.MappedBytes = memtableBytes, mappedBytes
	x.assignMappings()
}

// assignMappings spends Config.MappedBytes on the arrays that save the most reads per byte.
func (x *Index) assignMappings() {
	type candidate struct {
		array  *unitArray
		weight int
	}
	candidates := make([]candidate, 0, 5*len(x.runs))
	for _, r := range x.runs {
		candidates = append(candidates,
			candidate{&r.filters[termTable], termFilterWeight}, candidate{&r.filters[keyTable], keyFilterWeight},
			candidate{&r.terms.directory, directoryWeight}, candidate{&r.keys.directory, directoryWeight},
			candidate{&r.postings.directory, directoryWeight})
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Compare(left.array.getByteCount()*left.weight, right.array.getByteCount()*right.weight)
	})
	freeBytes := x.config.MappedBytes
	for _, next := range candidates {
		freeBytes -= next.array.getByteCount()
		next.array.setMapped(freeBytes >= 0)
	}
}
