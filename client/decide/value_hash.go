package decide

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	core "github.com/wildgate/tagstore/internal/decide"
)

// maxValueDepth ends the traversal of a cyclic value.
const maxValueDepth = 100

// hashCommand returns the command hash of a receipt. Other releases compare it, so it must not change.
func hashCommand[Command any](deciderName string, command *Command) uint64 {
	return combineHashes(xxhash.Sum64String(deciderName), hashWith(&valueHasher{ignoresEmptiness: true, ignoresZones: true}, command)) | core.HasResultBit
}

// hashTarget hashes *value, unexported fields included. It ignores
// the order of fields and those with zero values, which lets a deploy add one, and the monotonic reading of a time.Time.
// A value with a cycle, function, channel or held mutex gets a random hash, which equals no other.
func hashTarget[T any](value *T) uint64 { return hashWith(&valueHasher{}, value) }

func hashWith[T any](h *valueHasher, value *T) uint64 {
	if hash := h.hashValue(reflect.ValueOf(value).Elem(), 0); !h.hasFailed {
		return hash
	}
	return rand.Uint64()
}

func combineHashes(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

// contentField is a field of a struct that holds a part of its content.
type contentField struct {
	index          int
	nameHash       uint64
	isMutexPointer bool
}

// contentFields caches listContentFields by type.
var contentFields sync.Map

func listContentFields(t reflect.Type) (fields []contentField) {
	if cached, found := contentFields.Load(t); found {
		return castValue[[]contentField](cached)
	}
	for field := range t.Fields() {
		if !isProtobufCache(t, field) {
			fields = append(fields, contentField{field.Index[0], xxhash.Sum64String(field.Name), isMutexPointer(field.Type)})
		}
	}
	contentFields.Store(t, fields)
	return fields
}

type valueHasher struct {
	hasFailed bool
	// ignoresEmptiness hashes an empty slice or map as nil, and ignoresZones a time.Time as its instant.
	ignoresEmptiness, ignoresZones bool
	// failsAtSharedMemory is for a value that may point to an object of the process, whose content is no part of it.
	failsAtSharedMemory bool
	// hasZonedTime is set by a time outside UTC.
	hasZonedTime bool
	// isLocking is set while the hasher holds hashingMutex.
	isLocking bool
	// heldMutexes has the addresses of the mutexes that the hasher holds.
	heldMutexes []uintptr
}

// hashValue requires an addressable value.
func (h *valueHasher) hashValue(value reflect.Value, depth int) (hash uint64) {
	h.hasFailed = h.hasFailed || depth > maxValueDepth
	switch kind := value.Kind(); {
	case h.hasFailed || h.isLocking && isZeroExceptMutexes(value) || !h.isLocking && value.IsZero():
	case kind == reflect.String:
		return xxhash.Sum64String(value.String())
	case kind == reflect.Bool:
		return 1
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return math.Float64bits(value.Float())
	case value.Type() == timeType:
		return h.hashTime(castValue[*time.Time](value.Addr().Interface()))
	case (kind == reflect.Slice || kind == reflect.Map) && value.Len() == 0 && !h.ignoresEmptiness:
		return 1
	default:
		return h.hashComposite(value, depth+1)
	}
	return 0
}

func isUTC(instant time.Time) bool {
	name, offset := instant.Zone()
	return offset == 0 && (name == "UTC" || name == "")
}

func (h *valueHasher) hashTime(instant *time.Time) uint64 {
	hash := combineHashes(uint64(instant.Unix()), uint64(instant.Nanosecond()))
	if h.ignoresZones || isUTC(*instant) {
		return hash
	}
	h.hasZonedTime = true
	_, offset := instant.Zone()
	return combineHashes(hash, xxhash.Sum64String(instant.Location().String())+uint64(offset))
}

func (h *valueHasher) hashComposite(value reflect.Value, depth int) (hash uint64) {
	switch value.Kind() {
	case reflect.Pointer:
		isShared := isSynchronized(value.Type().Elem())
		if h.hasFailed = h.failsAtSharedMemory && (value.Type() == locationType || isShared); isShared && !h.hasFailed {
			return combineHashes(1, h.hashSynchronized(value.Elem(), depth))
		}
		return combineHashes(1, h.hashValue(value.Elem(), depth))
	case reflect.Interface:
		return combineHashes(xxhash.Sum64String(value.Elem().Type().String()), h.hashValue(copyValue(value.Elem()), depth))
	case reflect.Struct:
		fields := listContentFields(value.Type())
		for _, field := range fields {
			if field.isMutexPointer && !value.Field(field.index).IsNil() {
				defer h.lockMutexes(accessField(value, field.index).Elem())()
			}
		}
		for _, field := range fields {
			if fieldHash := h.hashValue(accessField(value, field.index), depth); fieldHash != 0 {
				hash += combineHashes(field.nameHash, fieldHash)
			}
		}
	case reflect.Map:
		visitMap(value, func(key, element reflect.Value) bool {
			hash += combineHashes(h.hashValue(key, depth), h.hashValue(element, depth))
			return !h.hasFailed
		})
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 && value.Len() > 0 {
			return xxhash.Sum64(value.Bytes())
		}
		hashElement := h.hashValue
		if value.Kind() == reflect.Slice && isSynchronized(value.Type().Elem()) {
			hashElement = h.hashSynchronized
		}
		for i := range value.Len() {
			hash = combineHashes(hash, hashElement(value.Index(i), depth))
		}
	default:
		h.hasFailed = true
	}
	return hash
}

// hashingMutex keeps hashers and scanners from finding a mutex held by each other.
var hashingMutex sync.Mutex

// hashSynchronized reads value under its mutexes, which count as free.
func (h *valueHasher) hashSynchronized(value reflect.Value, depth int) uint64 {
	defer h.lockMutexes(value)()
	return h.hashValue(value, depth)
}

// lockMutexes sets hasFailed instead of waiting for a mutex of value, which the hasher's own caller may hold.
func (h *valueHasher) lockMutexes(value reflect.Value) (unlock func()) {
	wasLocking, heldCount := h.isLocking, len(h.heldMutexes)
	if h.isLocking = true; !wasLocking {
		hashingMutex.Lock()
	}
	fields := slices.DeleteFunc(listSyncFields(value), func(field reflect.Value) bool { return slices.Contains(h.heldMutexes, field.UnsafeAddr()) })
	for _, field := range fields {
		h.heldMutexes = append(h.heldMutexes, field.UnsafeAddr())
	}
	unlockFields, isLocked, _ := tryLockMutexes(fields)
	h.hasFailed = h.hasFailed || !isLocked
	return func() {
		unlockFields()
		if h.isLocking, h.heldMutexes = wasLocking, h.heldMutexes[:heldCount]; !wasLocking {
			hashingMutex.Unlock()
		}
	}
}

// isProtobufCache reports whether package proto fills field of owner on its own, so that it is no part of a message's content.
func isProtobufCache(owner reflect.Type, field reflect.StructField) bool {
	isMessage := owner.Field(0).Type.PkgPath() == "google.golang.org/protobuf/internal/impl"
	return isMessage && (field.Index[0] == 0 || field.Name == "sizeCache") || field.Name == "XXX_sizecache"
}
