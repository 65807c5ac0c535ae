package decide

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"reflect"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	core "github.com/wildgate/tagstore/internal/decide"
)

// maxValueDepth ends the traversal of a cyclic value.
const maxValueDepth = 100

// hashCommand returns the command hash of a receipt.
func hashCommand[Command any](deciderName string, command Command) uint64 {
	return combineHashes(xxhash.Sum64String(deciderName), hashValue(command)) | core.HasResultBit
}

// hashValue hashes the content of value, unexported fields included. Receipts
// store it, so it must not change. It ignores the order of fields and those with
// zero values, which lets a deploy add one, and a time.Time counts as its instant.
// A value with a cycle, function or channel gets a random hash, which equals no other.
func hashValue[T any](value T) uint64 {
	var h valueHasher
	if hash := h.hashValue(reflect.ValueOf(&value).Elem(), 0); !h.hasFailed {
		return hash
	}
	return rand.Uint64()
}

func combineHashes(first, second uint64) uint64 {
	var buffer [16]byte
	return xxhash.Sum64(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(buffer[:0], first), second))
}

// fieldNameHashes caches hashFieldNames by type.
var fieldNameHashes sync.Map

func hashFieldNames(t reflect.Type) (hashes []uint64) {
	if cached, found := fieldNameHashes.Load(t); found {
		return castValue[[]uint64](cached)
	}
	for field := range t.Fields() {
		hashes = append(hashes, xxhash.Sum64String(field.Name))
	}
	fieldNameHashes.Store(t, hashes)
	return hashes
}

type valueHasher struct{ hasFailed bool }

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
		instant := castValue[*time.Time](value.Addr().Interface())
		return combineHashes(uint64(instant.Unix()), uint64(instant.Nanosecond()))
	default:
		return h.hashComposite(value, depth+1)
	}
	return 0
}

func (h *valueHasher) hashComposite(value reflect.Value, depth int) (hash uint64) {
	switch value.Kind() {
	case reflect.Pointer:
		return combineHashes(1, h.hashValue(value.Elem(), depth))
	case reflect.Interface:
		return combineHashes(xxhash.Sum64String(value.Elem().Type().String()), h.hashValue(copyValue(value.Elem()), depth))
	case reflect.Struct:
		for i, nameHash := range hashFieldNames(value.Type()) {
			if fieldHash := h.hashValue(accessField(value, i), depth); fieldHash != 0 {
				hash += combineHashes(nameHash, fieldHash)
			}
		}
	case reflect.Map:
		for name, element := range value.Seq2() {
			hash += combineHashes(h.hashValue(copyValue(name), depth), h.hashValue(copyValue(element), depth))
		}
	case reflect.Slice, reflect.Array:
		if value.Type().Elem().Kind() == reflect.Uint8 && value.Len() > 0 {
			return xxhash.Sum64(value.Bytes())
		}
		for i := range value.Len() {
			hash = combineHashes(hash, h.hashValue(value.Index(i), depth))
		}
	default:
		h.hasFailed = true
	}
	return hash
}
