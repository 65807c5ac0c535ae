package decide

import (
	"cmp"
	"reflect"
	"slices"
	"strings"
	"unsafe"

	"github.com/cespare/xxhash/v2"
)

// Go cannot make a map read-only, so the engine compares the memory of a mutable state before
// and after the application could write to it. A scan takes one step per map entry, reference
// or bytesPerStep bytes. A state that needs more than maxRunStepCount is compared with a reference instead.
const (
	bytesPerStep    = 256
	maxRunStepCount = 64
)

// memoryScan describes all memory that a value refers to.
type memoryScan struct {
	// The other fields are valid only with isComplete.
	isComplete bool
	checksum   uint64
	ranges     []addressRange
}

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
	remainingStepCount int
	scan               memoryScan
	visited            map[visitedReference]struct{}
}

type visitedReference struct {
	referenceType reflect.Type
	address, size uintptr
}

func (s *memoryScanner) scanValue(value any, maxStepCount int) memoryScan {
	if value == nil || !isMutable(reflect.TypeOf(value)) {
		return memoryScan{isComplete: true}
	}
	if clear(s.visited); s.visited == nil || len(s.scan.ranges) > maxRunStepCount {
		s.visited = map[visitedReference]struct{}{}
	}
	s.remainingStepCount, s.scan = maxStepCount, memoryScan{}
	s.scan.isComplete = s.addReferences(copyValue(reflect.ValueOf(value)))
	return s.scan
}

func hashMemory(address unsafe.Pointer, size uintptr) uint64 {
	return xxhash.Sum64(unsafe.Slice((*byte)(address), size))
}

// addReferences scans what the addressable value refers to. It reports false if too few steps remain.
func (s *memoryScanner) addReferences(value reflect.Value) bool {
	if !isMutable(value.Type()) {
		return true
	}
	switch value.Kind() {
	case reflect.Struct:
		for i := range value.NumField() {
			if !s.addReferences(accessField(value, i)) {
				return false
			}
		}
	case reflect.Array:
		return s.addElements(value)
	case reflect.Interface:
		return value.IsNil() || s.addReferences(copyValue(value.Elem()))
	case reflect.Pointer, reflect.Slice, reflect.Map:
		return value.IsNil() || isSynchronized(value.Type().Elem()) || s.followReference(value)
	}
	return true
}

// isSynchronized reports whether other goroutines may be writing to a t.
func isSynchronized(t reflect.Type) bool {
	if t.Kind() == reflect.Struct {
		for field := range t.Fields() {
			if strings.HasPrefix(field.Type.PkgPath()+"/", "sync/") || isSynchronized(field.Type) {
				return true
			}
		}
	}
	return false
}

func (s *memoryScanner) addElements(list reflect.Value) bool {
	if !isMutable(list.Type().Elem()) {
		return true
	}
	isComplete := s.takeSteps(list.Len())
	for i := 0; i < list.Len() && isComplete; i++ {
		isComplete = s.addReferences(list.Index(i))
	}
	return isComplete
}

func (s *memoryScanner) takeSteps(count int) bool {
	if count > s.remainingStepCount {
		return false
	}
	s.remainingStepCount -= count
	return true
}

// followReference adds one term per reference or map entry to the checksum, so that their order does not matter.
func (s *memoryScanner) followReference(value reflect.Value) bool {
	key := visitedReference{value.Type(), value.Pointer(), value.Type().Elem().Size()}
	if value.Kind() == reflect.Slice {
		key.size *= uintptr(value.Len())
	}
	if _, isVisited := s.visited[key]; isVisited {
		return true
	}
	s.visited[key], s.scan.ranges = struct{}{}, append(s.scan.ranges, getAddressRange(value))
	if value.Kind() == reflect.Map {
		return s.takeSteps(1+value.Len()) && visitMap(value, func(name, element reflect.Value) bool {
			nameHash := hashMemory(name.Addr().UnsafePointer(), name.Type().Size())
			s.scan.checksum += combineHashes(uint64(key.address)+nameHash, hashMemory(element.Addr().UnsafePointer(), element.Type().Size()))
			return s.addReferences(name) && s.addReferences(element)
		})
	}
	if !s.takeSteps(1 + int(key.size/bytesPerStep)) {
		return false
	}
	s.scan.checksum += combineHashes(uint64(key.address), hashMemory(value.UnsafePointer(), key.size))
	if value.Kind() == reflect.Slice {
		return s.addElements(value)
	}
	return s.addReferences(value.Elem())
}
