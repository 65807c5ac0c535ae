package decide

import (
	"cmp"
	"reflect"
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// Go cannot make a map read-only, so the engine compares the memory of a mutable state before
// and after the application could write to it.

// maxReusedRangeCount bounds the map of visited references that a scanner clears and reuses.
const maxReusedRangeCount = 64

const bytesPerStep = 1024

// memoryScan describes the memory that a value refers to.
type memoryScan struct {
	checksum uint64
	ranges   []addressRange
	// stepCount measures the work: one step per reference, map entry or bytesPerStep bytes.
	stepCount int
	// hasHiddenMemory is set if the value also refers to memory that no scan can read: the variables of a
	// closure, the buffer of a channel, the target of an unsafe.Pointer, or a struct whose writers tryLockMutexes cannot exclude.
	hasHiddenMemory bool
}

func (s memoryScan) hasReferences() bool { return len(s.ranges) > 0 || s.hasHiddenMemory }

// overlaps sorts the ranges of both scans.
func (s memoryScan) overlaps(other memoryScan) bool {
	first, second := s.ranges, other.ranges
	if len(first) > 0 {
		sortRanges(first)
		sortRanges(second)
	}
	for len(first) > 0 && len(second) > 0 {
		switch {
		case first[0].overlaps(second[0]):
			return true
		case first[0].end <= second[0].end:
			first = first[1:]
		default:
			second = second[1:]
		}
	}
	return false
}

func sortRanges(ranges []addressRange) {
	slices.SortFunc(ranges, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
}

// memoryScanner holds the state of the current scan.
type memoryScanner struct {
	scan    memoryScan
	visited map[visitedReference]struct{}
	// isShallow records the references of the value itself, and follows none.
	isShallow bool
	// skipsSynchronized omits the memory that other goroutines may lock or write.
	skipsSynchronized bool
	// isLocking is set while the scanner holds hashingMutex.
	isLocking bool
}

type visitedReference struct {
	referenceType reflect.Type
	address, size uintptr
}

func (s *memoryScanner) scanValue(value any) memoryScan {
	if value == nil || !isMutable(reflect.TypeOf(value)) {
		return memoryScan{}
	}
	if s.visited == nil || len(s.scan.ranges) > maxReusedRangeCount {
		s.visited = map[visitedReference]struct{}{}
	}
	clear(s.visited)
	s.scan = memoryScan{}
	s.addReferences(copyValue(reflect.ValueOf(value)))
	return s.scan
}

// hasReferences takes no time for the memory behind them.
func (s *memoryScanner) hasReferences(value any) bool {
	s.isShallow = true
	defer func() { s.isShallow = false }()
	return s.scanValue(value).hasReferences()
}

func hashMemory(address unsafe.Pointer, size uintptr) uint64 {
	return xxhash.Sum64(unsafe.Slice((*byte)(address), size))
}

// addReferences scans what the addressable value refers to.
func (s *memoryScanner) addReferences(value reflect.Value) {
	switch kind := value.Kind(); {
	case !isMutable(value.Type()):
	case kind == reflect.Struct:
		for _, field := range listContentFields(value.Type()) {
			s.addReferences(accessField(value, field.index))
		}
	case kind == reflect.Array:
		s.addElements(value)
	case value.IsNil():
	case kind == reflect.Interface:
		s.addReferences(copyValue(value.Elem()))
	case kind == reflect.Func:
		// A function without captured variables is a constant of the executable.
		s.scan.hasHiddenMemory = s.scan.hasHiddenMemory || !isInExecutable(int64(*(*uintptr)(value.Addr().UnsafePointer()))-int64(value.Pointer()))
	case kind == reflect.Chan || kind == reflect.UnsafePointer:
		s.scan.hasHiddenMemory = true
	case isMutexPointer(value.Type()):
	case isSynchronized(value.Type().Elem()):
		s.followSynchronized(value)
	default:
		s.followReference(value)
	}
}

// followSynchronized takes a reference to memory that other goroutines may be writing.
func (s *memoryScanner) followSynchronized(value reflect.Value) {
	if value.Kind() != reflect.Pointer || s.skipsSynchronized {
		s.scan.hasHiddenMemory = true
		return
	}
	// A package-level object belongs to no state.
	if _, isVisited := s.visited[visitedReference{value.Type(), value.Pointer(), value.Type().Elem().Size()}]; isVisited || isPackageLevel(value) {
		return
	}
	if !s.isLocking {
		hashingMutex.Lock()
		defer hashingMutex.Unlock()
		s.isLocking = true
		defer func() { s.isLocking = false }()
	}
	unlock, isLocked, hasOtherSyncField := tryLockMutexes(listSyncFields(value.Elem()))
	defer unlock()
	if isLocked && !hasOtherSyncField {
		s.followReference(value)
	} else {
		s.scan.hasHiddenMemory = true
	}
}

func (s *memoryScanner) addElements(list reflect.Value) {
	if isMutable(list.Type().Elem()) {
		for i := range list.Len() {
			s.addReferences(list.Index(i))
		}
	}
}

// followReference adds one term per reference or map entry to the checksum, so that their order does not matter.
func (s *memoryScanner) followReference(value reflect.Value) {
	key := visitedReference{value.Type(), value.Pointer(), value.Type().Elem().Size()}
	if value.Kind() == reflect.Slice {
		// A function can reach the elements between the length and the capacity.
		value = value.Slice(0, value.Cap())
		key.size *= uintptr(value.Len())
	}
	if _, isVisited := s.visited[key]; isVisited {
		return
	}
	if s.visited[key], s.scan.ranges = (struct{}{}), append(s.scan.ranges, getAddressRange(value)); s.isShallow {
		return
	}
	if value.Kind() == reflect.Map {
		s.scan.stepCount += 1 + value.Len()
		visitMap(value, func(name, element reflect.Value) bool {
			nameHash := hashMemory(name.Addr().UnsafePointer(), name.Type().Size())
			s.scan.checksum += combineHashes(uint64(key.address)+nameHash, hashMemory(element.Addr().UnsafePointer(), element.Type().Size()))
			s.addReferences(name)
			s.addReferences(element)
			return true
		})
		return
	}
	s.scan.stepCount += 1 + int(key.size/bytesPerStep)
	s.scan.checksum += combineHashes(uint64(key.address), hashMemory(value.UnsafePointer(), key.size))
	if value.Kind() == reflect.Slice {
		s.addElements(value)
	} else {
		s.addReferences(value.Elem())
	}
}
