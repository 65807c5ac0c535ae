package decide

import (
	"cmp"
	"reflect"
	"slices"
)

// addressRange is the memory behind a pointer or slice, or the address of a map.
type addressRange struct{ start, end uintptr }

func getAddressRange(reference reflect.Value) addressRange {
	size := reference.Type().Elem().Size()
	switch reference.Kind() {
	case reflect.Map:
		size = 1
	case reflect.Slice:
		size *= uintptr(reference.Cap())
	}
	return addressRange{reference.Pointer(), reference.Pointer() + size}
}

func (r addressRange) overlaps(other addressRange) bool {
	return max(r.start, other.start) < min(r.end, other.end)
}

// stateCopier copies one state.
type stateCopier struct {
	// ranges has the end of each address range that was copied, by its start.
	ranges map[uintptr]uintptr
}

func (c stateCopier) hasOverlap() bool {
	sorted := make([]addressRange, 0, len(c.ranges))
	for start, end := range c.ranges {
		sorted = append(sorted, addressRange{start, end})
	}
	slices.SortFunc(sorted, func(a, b addressRange) int { return cmp.Compare(a.start, b.start) })
	for i := 1; i < len(sorted); i++ {
		if sorted[i].overlaps(sorted[i-1]) {
			return true
		}
	}
	return false
}

// addRange reports false if the memory of reference has been copied before.
func (c stateCopier) addRange(reference reflect.Value) bool {
	added := getAddressRange(reference)
	if added.start == added.end {
		return true
	}
	_, exists := c.ranges[added.start]
	c.ranges[added.start] = added.end
	return !exists
}

// visitMap passes addressable copies of the entries of value to visit, and reports whether that always returned true.
func visitMap(value reflect.Value, visit func(key, element reflect.Value) bool) bool {
	key, element := reflect.New(value.Type().Key()).Elem(), reflect.New(value.Type().Elem()).Elem()
	for iterator := value.MapRange(); iterator.Next(); {
		key.SetIterKey(iterator)
		element.SetIterValue(iterator)
		if !visit(key, element) {
			return false
		}
	}
	return true
}
