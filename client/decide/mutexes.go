package decide

import (
	"reflect"
	"slices"
	"strings"
	"sync"
)

var mutexTypes = []reflect.Type{reflect.TypeFor[sync.Mutex](), reflect.TypeFor[sync.RWMutex]()}

func isSyncType(t reflect.Type) bool { return strings.HasPrefix(t.PkgPath()+"/", "sync/") }

func isMutexPointer(t reflect.Type) bool {
	return t.Kind() == reflect.Pointer && slices.Contains(mutexTypes, t.Elem())
}

// isSynchronized reports whether other goroutines may be writing to a t.
func isSynchronized(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Array:
		return containsSyncType(t.Elem())
	case reflect.Struct:
		return slices.ContainsFunc(listContentFields(t), func(field contentField) bool { return containsSyncType(t.Field(field.index).Type) })
	default:
		return false
	}
}

func containsSyncType(t reflect.Type) bool { return isSyncType(t) || isSynchronized(t) }

// listSyncFields returns the fields and array elements of package sync or atomic in the addressable value.
func listSyncFields(value reflect.Value) (fields []reflect.Value) {
	switch {
	case isSyncType(value.Type()):
		return []reflect.Value{value}
	case !isSynchronized(value.Type()):
	case value.Kind() == reflect.Array:
		for i := range value.Len() {
			fields = append(fields, listSyncFields(value.Index(i))...)
		}
	default:
		for _, field := range listContentFields(value.Type()) {
			fields = append(fields, listSyncFields(accessField(value, field.index))...)
		}
	}
	return fields
}

// isZeroExceptMutexes is value.IsZero as it would be with free mutexes.
func isZeroExceptMutexes(value reflect.Value) bool {
	if slices.Contains(mutexTypes, value.Type()) {
		return true
	}
	if !isSynchronized(value.Type()) {
		return value.IsZero()
	}
	countParts, getPart := value.NumField, value.Field
	if value.Kind() == reflect.Array {
		countParts, getPart = value.Len, value.Index
	}
	for i := range countParts() {
		if !isZeroExceptMutexes(getPart(i)) {
			return false
		}
	}
	return true
}

// tryLockMutexes locks the mutexes among syncFields, so that their owner can be read. isLocked is false if one
// is held. No lock excludes the writers of another field of package sync or atomic. The caller must call unlock in any case.
func tryLockMutexes(syncFields []reflect.Value) (unlock func(), isLocked, hasOtherSyncField bool) {
	var locked []sync.Locker
	unlock = func() {
		for _, mutex := range locked {
			mutex.Unlock()
		}
	}
	for _, field := range syncFields {
		mutex, isMutex := field.Addr().Interface().(interface {
			sync.Locker
			TryLock() bool
		})
		switch {
		case !isMutex:
			hasOtherSyncField = true
		case mutex.TryLock():
			locked = append(locked, mutex)
		default:
			return unlock, false, hasOtherSyncField
		}
	}
	return unlock, true, hasOtherSyncField
}
