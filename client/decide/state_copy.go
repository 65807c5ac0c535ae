package decide

import (
	"errors"
	"reflect"
	"slices"
	"sync"
	"time"
)

var (
	// immutableTypes have pointers, through which no program can write.
	immutableTypes = []reflect.Type{reflect.TypeFor[*time.Location](), reflect.TypeOf(errors.New(""))}
	// mutabilities caches isMutable for struct types.
	mutabilities sync.Map
)

// isMutable reports whether an assignment of a t may share memory that a function can modify.
func isMutable(t reflect.Type) bool {
	switch kind := t.Kind(); kind {
	case reflect.Array:
		return isMutable(t.Elem())
	case reflect.Struct:
		cached, found := mutabilities.Load(t)
		if !found {
			cached = t.PkgPath() != "unique" && slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return isMutable(field.Type) })
			mutabilities.Store(t, cached)
		}
		return castValue[bool](cached)
	default:
		return kind > reflect.Complex128 && kind != reflect.String && !slices.Contains(immutableTypes, t)
	}
}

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

// copyState copies a tree of maps, slices, structs and interfaces. Any other state has no exact copy: the
// application may compare a pointer with one of its own, a function hides its variables, and parts that share memory would stop doing so.
func copyState[S any](state S) (copied S, isExact bool) {
	copier := stateCopier{ranges: map[uintptr]uintptr{}}
	isExact = copier.detachValue(reflect.ValueOf(&state).Elem()) && !copier.hasOverlap()
	return state, isExact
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
	sortRanges(sorted)
	for i := 1; i < len(sorted); i++ {
		if sorted[i].overlaps(sorted[i-1]) {
			return true
		}
	}
	return false
}

// detachValue replaces each reference in the addressable value by one to a copy, or reports false.
func (c stateCopier) detachValue(value reflect.Value) bool {
	switch kind := value.Kind(); {
	case !isMutable(value.Type()):
		return true
	case kind == reflect.Struct:
		for i := range value.NumField() {
			if !c.detachValue(accessField(value, i)) {
				return false
			}
		}
		return true
	case kind == reflect.Array:
		return c.detachElements(value)
	case value.IsNil():
		return true
	case kind == reflect.Interface:
		element := copyValue(value.Elem())
		defer value.Set(element)
		return c.detachValue(element)
	default:
		return (kind == reflect.Slice || kind == reflect.Map) && c.addRange(value) && c.detachReference(value)
	}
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

func (c stateCopier) detachElements(list reflect.Value) bool {
	if isMutable(list.Type().Elem()) {
		for i := range list.Len() {
			if !c.detachValue(list.Index(i)) {
				return false
			}
		}
	}
	return true
}

// detachReference takes a slice or map that is not nil.
func (c stateCopier) detachReference(value reflect.Value) bool {
	if value.Kind() == reflect.Slice {
		// A fold can reach the elements between the length and the capacity.
		copied := reflect.MakeSlice(value.Type(), value.Cap(), value.Cap())
		reflect.Copy(copied, value.Slice(0, value.Cap()))
		value.Set(copied.Slice(0, value.Len()))
		return c.detachElements(copied)
	}
	original := copyValue(value)
	value.Set(reflect.MakeMapWithSize(value.Type(), value.Len()))
	return visitMap(original, func(key, element reflect.Value) bool {
		isDetached := c.detachValue(key) && c.detachValue(element)
		value.SetMapIndex(key, element)
		return isDetached
	})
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
