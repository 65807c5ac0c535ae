package decide

import (
	"reflect"
	"strings"
	"sync"
)

var mutexTypes = []reflect.Type{reflect.TypeFor[sync.Mutex](), reflect.TypeFor[sync.RWMutex]()}

func isSyncType(t reflect.Type) bool { return strings.HasPrefix(t.PkgPath()+"/", "sync/") }

// isSynchronized reports whether other goroutines may be writing to a t.
func isSynchronized(t reflect.Type) bool {
	if t.Kind() == reflect.Struct {
		for _, field := range listContentFields(t) {
			if fieldType := t.Field(field.index).Type; isSyncType(fieldType) || isSynchronized(fieldType) {
				return true
			}
		}
	}
	return false
}

// tryLockMutexes locks the mutexes of the addressable struct value, so that it can be read. isLocked is false if one
// is held. No lock excludes the writers of another field of package sync or atomic. The caller must call unlock in any case.
func tryLockMutexes(value reflect.Value) (unlock func(), isLocked, hasOtherSyncField bool) {
	var locked []sync.Locker
	var lockFields func(owner reflect.Value) bool
	lockFields = func(owner reflect.Value) bool {
		for _, content := range listContentFields(owner.Type()) {
			field := accessField(owner, content.index)
			if isSyncType(field.Type()) {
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
					return false
				}
			} else if isSynchronized(field.Type()) && !lockFields(field) {
				return false
			}
		}
		return true
	}
	isLocked = lockFields(value)
	return func() {
		for _, mutex := range locked {
			mutex.Unlock()
		}
	}, isLocked, hasOtherSyncField
}
