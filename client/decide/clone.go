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
			tags = append(tags[len(tags):], event.Tags...)
			slices.Sort(tags)
			clone.Tags = slices.Clip(slices.Compact(tags))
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

// newCloner returns a function that copies a T with its slices, maps and pointers.
// It shares what has an identity: errors, contexts, functions, channels, and the
// structs that unexported fields point to, such as the location of a time.Time.
func newCloner[T any]() func(T) T {
	if !needsCloning(reflect.TypeFor[T]()) {
		return func(value T) T { return value }
	}
	return func(value T) T {
		cloner{}.detachValue(reflect.ValueOf(&value).Elem())
		return value
	}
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
		if field := t.Field(i); !isHandle(field) && needsCloning(field.Type) {
			indexes = append(indexes, i)
		}
	}
	clonedFields.Store(t, indexes)
	return indexes
}

// isHandle reports whether field points to a struct whose identity may matter.
func isHandle(field reflect.StructField) bool {
	return !field.IsExported() && field.Type.Kind() == reflect.Pointer && field.Type.Elem().Kind() == reflect.Struct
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

// cloner holds the copy of each reference that it has followed, so that cycles end.
type cloner map[reference]reflect.Value

type reference struct {
	valueType reflect.Type
	address   unsafe.Pointer
	length    int
}

// detachValue replaces every reference in the addressable value by one to a copy.
func (c cloner) detachValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case !needsCloning(value.Type()):
	case kind == reflect.Struct:
		for _, i := range listClonedFields(value.Type()) {
			c.detachValue(accessField(value, i))
		}
	case kind == reflect.Array:
		c.detachElements(value)
	case value.IsNil():
	case kind == reflect.Interface:
		value.Set(c.cloneValue(value.Elem()))
	default:
		value.Set(c.cloneReference(value))
	}
}

func (c cloner) detachElements(list reflect.Value) {
	if needsCloning(list.Type().Elem()) {
		for i := range list.Len() {
			c.detachValue(list.Index(i))
		}
	}
}

func (c cloner) cloneValue(value reflect.Value) reflect.Value {
	clone := copyValue(value)
	c.detachValue(clone)
	return clone
}

// cloneReference takes a pointer, slice or map that is not nil.
func (c cloner) cloneReference(value reflect.Value) reflect.Value {
	key := reference{valueType: value.Type(), address: value.UnsafePointer()}
	if value.Kind() == reflect.Slice {
		key.length = value.Len()
	}
	if clone, found := c[key]; found {
		return clone
	}
	switch value.Kind() {
	case reflect.Pointer:
		c[key] = copyValue(value.Elem()).Addr()
		c.detachValue(c[key].Elem())
	case reflect.Slice:
		c[key] = reflect.MakeSlice(key.valueType, key.length, key.length)
		reflect.Copy(c[key], value)
		c.detachElements(c[key])
	default:
		c[key] = reflect.MakeMapWithSize(key.valueType, value.Len())
		for name, element := range value.Seq2() {
			c[key].SetMapIndex(name, c.cloneValue(element))
		}
	}
	return c[key]
}
