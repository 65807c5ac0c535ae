package decide

import (
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	core "github.com/wildgate/tagstore/internal/decide"
)

// hashCommand returns the command hash of a receipt, which defines the equality of commands. Other releases compare it, so it must not change.
func hashCommand[Command any](deciderName string, command *Command) uint64 {
	return core.CombineHashes(xxhash.Sum64String(deciderName), hashWith(&valueHasher{ignoresEmptiness: true, ignoresZones: true}, command)) | core.HasResultBit
}

// hashWith hashes *value, unexported fields included. It ignores the order of fields and those with zero values, which lets a deploy
// add one, and the monotonic reading of a time.Time. A value that is too deep, or has an error with a function, gets a random hash.
func hashWith[T any](h *valueHasher, value *T) uint64 {
	if hash := h.hashValue(reflect.ValueOf(value).Elem(), 0); !h.hasFailed {
		return hash
	}
	return rand.Uint64()
}

// contentField is a field of a struct that holds a part of its content.
type contentField struct {
	index    int
	nameHash uint64
}

// contentFields caches listContentFields by type.
var contentFields sync.Map

func listContentFields(t reflect.Type) []contentField {
	if cached, found := contentFields.Load(t); found {
		return castValue[[]contentField](cached)
	}
	var fields []contentField
	for index := range t.NumField() {
		field := t.Field(index)
		if !isProtobufCache(t, field) {
			fields = append(fields, contentField{field.Index[0], xxhash.Sum64String(field.Name)})
		}
	}
	contentFields.Store(t, fields)
	return fields
}

type valueHasher struct {
	hasFailed bool
	// ignoresEmptiness hashes an empty slice or map as nil, and ignoresZones a time.Time as its instant.
	ignoresEmptiness, ignoresZones bool
	// namesLocations hashes a *time.Location as its name, since it loads its content lazily.
	namesLocations bool
	// hasZonedTime is set by a time outside UTC.
	hasZonedTime bool
}

// hashValue requires an addressable value.
func (h *valueHasher) hashValue(value reflect.Value, depth int) (hash uint64) {
	h.hasFailed = h.hasFailed || depth > maxValueDepth
	switch kind := value.Kind(); {
	case h.hasFailed || value.IsZero():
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
	hash := core.CombineHashes(uint64(instant.Unix()), uint64(instant.Nanosecond()))
	if h.ignoresZones || isUTC(*instant) {
		return hash
	}
	h.hasZonedTime = true
	_, offset := instant.Zone()
	return core.CombineHashes(hash, xxhash.Sum64String(instant.Location().String())+uint64(offset))
}

func (h *valueHasher) hashComposite(value reflect.Value, depth int) (hash uint64) {
	switch value.Kind() {
	case reflect.Pointer:
		if h.namesLocations && value.Type() == locationType {
			return xxhash.Sum64String(castValue[*time.Location](value.Interface()).String())
		}
		return core.CombineHashes(1, h.hashValue(value.Elem(), depth))
	case reflect.Interface:
		return core.CombineHashes(xxhash.Sum64String(value.Elem().Type().String()), h.hashValue(copyValue(value.Elem()), depth))
	case reflect.Struct:
		for _, field := range listContentFields(value.Type()) {
			if fieldHash := h.hashValue(accessField(value, field.index), depth); fieldHash != 0 {
				hash += core.CombineHashes(field.nameHash, fieldHash)
			}
		}
	case reflect.Map:
		// A range over a function would move h and hash to the heap, for every kind.
		for entry := value.MapRange(); entry.Next(); {
			hash += core.CombineHashes(h.hashValue(copyValue(entry.Key()), depth), h.hashValue(copyValue(entry.Value()), depth))
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 && value.Len() > 0 {
			return xxhash.Sum64(value.Bytes())
		}
		for i := range value.Len() {
			hash = core.CombineHashes(hash, h.hashValue(value.Index(i), depth))
		}
	default:
		h.hasFailed = true
	}
	return hash
}

// isProtobufCache reports whether package proto fills field of owner on its own, so that it is no part of a message's content.
func isProtobufCache(owner reflect.Type, field reflect.StructField) bool {
	isMessage := owner.Field(0).Type.PkgPath() == "google.golang.org/protobuf/internal/impl"
	return isMessage && (field.Index[0] == 0 || field.Name == "sizeCache") || field.Name == "XXX_sizecache"
}
