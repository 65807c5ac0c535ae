package decide

import (
	"bytes"
	"context"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
)

// Commands, events and results are copied when they pass between the engine and
// the application, which may reuse or modify its memory afterwards.

// cloneEvents returns events as a read will, so that a fold cannot tell a tentative event from a stored one.
func cloneEvents(events []dcb.Event) []dcb.Event {
	if len(events) == 0 {
		return nil
	}
	memory := new(struct {
		events     [1]dcb.Event
		tags       [3]string
		quantities [1]int64
	})
	clones, tags, quantities := memory.events[:0], memory.tags[:0], memory.quantities[:0]
	for i := range events {
		event, clone := &events[i], dcb.Event{Type: events[i].Type}
		if len(event.Tags) > 0 {
			tags, clone.Tags = appendSortedTags(tags[len(tags):], event.Tags)
		}
		if len(event.Data) > 0 {
			clone.Data = slices.Clip(bytes.Clone(event.Data))
		}
		if len(event.Metadata) > 0 {
			clone.Metadata = maps.Clone(event.Metadata)
		}
		if quantity := event.GetQuantity(); quantity != 1 {
			quantities = append(quantities[len(quantities):], quantity)
			clone.Quantity = &quantities[0]
		}
		clones = append(clones, clone)
	}
	return clones
}

// appendSortedTags returns buffer with the distinct elements of tags in order, and that part of it.
func appendSortedTags(buffer, tags []string) (extended, sorted []string) {
	extended = append(buffer, tags...) //nolint:gocritic // extended replaces buffer.
	slices.Sort(extended[len(buffer):])
	return extended, slices.Clip(slices.Compact(extended[len(buffer):]))
}

// pointerPolicy selects the pointers whose targets a cloner copies. It never copies a package-level variable.
type pointerPolicy func(t reflect.Type) bool

func copyNoPointers(reflect.Type) bool { return false }

func copyAllPointers(reflect.Type) bool { return true }

// isOptionalValue selects the pointers to booleans, numbers, strings and times, such as dcb.Event.Quantity.
func isOptionalValue(t reflect.Type) bool {
	target := t.Elem()
	if kind := target.Kind(); kind != reflect.Struct {
		return kind == reflect.String || kind >= reflect.Bool && kind <= reflect.Complex128
	}
	return target.PkgPath() == "math/big" || target.ConvertibleTo(timeType)
}

// newArgumentCloner is newCloner for optional values, and for a T that is a pointer or an interface with one.
func newArgumentCloner[T any]() func(T) T {
	kind := reflect.TypeFor[T]().Kind()
	if kind != reflect.Pointer && kind != reflect.Interface {
		return newCloner[T](isOptionalValue)
	}
	return func(value T) T {
		rootType := reflect.TypeOf(value)
		return cloneWithPolicy(value, func(t reflect.Type) bool {
			return t == rootType && (kind == reflect.Pointer || !isSynchronized(t.Elem())) || isOptionalValue(t)
		})
	}
}

// newCloner returns a function that copies a T with its slices and maps. It shares what has
// an identity: errors, contexts, functions, channels, and the pointers that policy does not select.
func newCloner[T any](policy pointerPolicy) func(T) T {
	if !needsCloning(reflect.TypeFor[T]()) {
		return func(value T) T { return value }
	}
	return func(value T) T { return cloneWithPolicy(value, policy) }
}

func cloneWithPolicy[T any](value T, policy pointerPolicy) T {
	clone, c := value, cloner{policy: policy, copies: map[reference]reflect.Value{}}
	if c.detachValue(reflect.ValueOf(&clone).Elem()); c.sharesCopiedMemory() {
		return value
	}
	return clone
}

// isPackageLevel reports whether the linker allocated the target of pointer.
func isPackageLevel(pointer reflect.Value) bool {
	return isInExecutable(int64(pointer.Pointer()) - int64(reflect.ValueOf(&clonedFields).Pointer()))
}

var (
	errorType, contextType = reflect.TypeFor[error](), reflect.TypeFor[context.Context]()
	timeType, locationType = reflect.TypeFor[time.Time](), reflect.TypeFor[*time.Location]()
	// clonedFields caches listClonedFields by type.
	clonedFields sync.Map
)

func needsCloning(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Pointer, reflect.Interface:
		return t != locationType && !t.Implements(errorType) && !t.Implements(contextType)
	case reflect.Array:
		return needsCloning(t.Elem())
	case reflect.Struct:
		return len(listClonedFields(t)) > 0
	default:
		return t.Kind() == reflect.Slice || t.Kind() == reflect.Map
	}
}

func listClonedFields(t reflect.Type) (indexes []int) {
	if cached, found := clonedFields.Load(t); found {
		return castValue[[]int](cached)
	}
	for i := range t.NumField() {
		if field := t.Field(i); (!isHandle(field) || field.PkgPath != "unique" && isOptionalValue(field.Type)) && needsCloning(field.Type) {
			indexes = append(indexes, i)
		}
	}
	clonedFields.Store(t, indexes)
	return indexes
}

// isHandle reports whether field points to a struct whose identity may matter, or to an interned value.
func isHandle(field reflect.StructField) bool {
	return !field.IsExported() && field.Type.Kind() == reflect.Pointer && (field.Type.Elem().Kind() == reflect.Struct || field.PkgPath == "unique")
}

// accessField returns field i of an addressable struct, even if it is unexported.
func accessField(value reflect.Value, i int) reflect.Value {
	field := value.Field(i)
	if field.CanSet() {
		return field
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// copyValue returns an addressable, shallow copy.
func copyValue(value reflect.Value) reflect.Value {
	copied := reflect.New(value.Type()).Elem()
	copied.Set(value)
	return copied
}

type cloner struct {
	policy pointerPolicy
	// copies has the copy of each reference that was followed, so that cycles end.
	copies map[reference]reflect.Value
	// shared has the pointers that were not followed.
	shared             []uintptr
	sharesPackageLevel bool
}

// sharesCopiedMemory reports whether a shared pointer refers to an element or field of which the clone has a copy.
func (c *cloner) sharesCopiedMemory() bool {
	slices.Sort(c.shared)
	for original := range c.copies {
		start := uintptr(original.address)
		if index, _ := slices.BinarySearch(c.shared, start); index < len(c.shared) && c.shared[index] < start+uintptr(original.length)*original.valueType.Elem().Size() {
			return true
		}
	}
	return false
}

type reference struct {
	valueType reflect.Type
	address   unsafe.Pointer
	length    int
}

// detachValue replaces every reference in the addressable value by one to a copy.
func (c *cloner) detachValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !needsCloning(value.Type()):
	case kind == reflect.Struct:
		for _, i := range listClonedFields(value.Type()) {
			// Only the methods of its type restore a handle, so it does not set sharesPackageLevel.
			if field := accessField(value, i); field.Kind() != reflect.Pointer || !isPackageLevel(field) || !isHandle(value.Type().Field(i)) {
				c.detachValue(field)
			}
		}
	case kind == reflect.Array:
		c.detachElements(value)
	case value.IsNil():
	case kind == reflect.Interface:
		value.Set(c.cloneValue(value.Elem()))
	case kind == reflect.Pointer && (!c.policy(value.Type()) || isPackageLevel(value)):
		c.shared, c.sharesPackageLevel = append(c.shared, value.Pointer()), c.sharesPackageLevel || isPackageLevel(value)
	default:
		value.Set(c.cloneReference(value))
	}
}

func (c *cloner) detachElements(list reflect.Value) {
	if needsCloning(list.Type().Elem()) {
		for i := range list.Len() {
			c.detachValue(list.Index(i))
		}
	}
}

func (c *cloner) cloneValue(value reflect.Value) reflect.Value {
	clone := copyValue(value)
	c.detachValue(clone)
	return clone
}

// resetMutexes takes an addressable copy, whose mutexes no goroutine will unlock.
func resetMutexes(value reflect.Value) {
	for _, field := range listSyncFields(value) {
		if slices.Contains(mutexTypes, field.Type()) {
			field.SetZero()
		}
	}
}

// cloneReference takes a pointer, slice or map that is not nil.
func (c *cloner) cloneReference(value reflect.Value) reflect.Value {
	key := reference{valueType: value.Type(), address: value.UnsafePointer()}
	if value.Kind() == reflect.Slice {
		key.length = value.Len()
	} else if value.Kind() == reflect.Pointer {
		key.length = 1
	}
	if clone, found := c.copies[key]; found {
		return clone
	}
	switch value.Kind() {
	case reflect.Pointer:
		c.copies[key] = copyValue(value.Elem()).Addr()
		resetMutexes(c.copies[key].Elem())
		c.detachValue(c.copies[key].Elem())
	case reflect.Slice:
		c.copies[key] = reflect.MakeSlice(key.valueType, key.length, key.length)
		reflect.Copy(c.copies[key], value)
		if containsSyncType(key.valueType.Elem()) {
			for i := range key.length {
				resetMutexes(c.copies[key].Index(i))
			}
		}
		c.detachElements(c.copies[key])
	default:
		c.copies[key] = reflect.MakeMapWithSize(key.valueType, value.Len())
		for name, element := range value.Seq2() {
			if name.Kind() == reflect.Pointer {
				c.shared = append(c.shared, name.Pointer())
			}
			c.copies[key].SetMapIndex(name, c.cloneValue(element))
		}
	}
	return c.copies[key]
}
