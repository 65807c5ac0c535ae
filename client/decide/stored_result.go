package decide

import (
	"bytes"
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/cespare/xxhash/v2"
)

// A result is stored as JSON, which later releases can read, if that keeps its content. JSON omits the location of a
// time, the address of a pointer, and sometimes whether an empty slice is nil. The executor computes such a result again.

func pointsToPackageLevel[T any](value T) bool {
	c := cloner{policy: copyAllPointers, copies: map[reference]reflect.Value{}}
	c.detachValue(reflect.ValueOf(&value).Elem())
	return c.sharesPackageLevel
}

// newResultCodec is for stored results. Its Encode fails unless its Decode returns the same content.
func newResultCodec[T any]() Codec[T] {
	isPlain := isPlainJSON(reflect.TypeFor[T](), 0)
	return Codec[T]{Decode: decodeStoredJSON[T], Encode: func(value T) ([]byte, error) {
		data, err := json.Marshal(value)
		// JSON replaces invalid UTF-8.
		if err != nil || isPlain && !bytes.Contains(data, []byte(`\ufffd`)) && !bytes.ContainsRune(data, utf8.RuneError) {
			return data, err
		}
		if decoded, err := decodeStoredJSON[T](data); err != nil || !hasSameContent(decoded, value) || pointsToPackageLevel(value) {
			return nil, fmt.Errorf("a JSON round trip changes this value of type %T", value)
		}
		return data, nil
	}}
}

func hasSameContent[T any](first, second T) bool {
	return reflect.DeepEqual(first, second) ||
		hashWith(&valueHasher{ignoresRepresentation: true}, &first) == hashWith(&valueHasher{ignoresRepresentation: true}, &second)
}

// newLossTest returns a function that sets core.Run.IsEncodingLossy, for a result and its encoding. A custom codec defines what is exact.
func newLossTest[T any](custom Codec[T]) func(result any, data []byte) bool {
	isPlain := isPlainJSON(reflect.TypeFor[T](), 0)
	if custom.isComplete() || isPlain && !hasTime(reflect.TypeFor[T]()) {
		return func(any, []byte) bool { return false }
	}
	decode := eraseCodec(custom, newResultCodec[T]()).Decode
	return func(result any, data []byte) bool {
		var h valueHasher
		hash := hashWith(&h, new(castValue[T](result)))
		if h.hasIdentity || isPlain {
			return h.hasIdentity
		}
		decoded, err := decode(data)
		return err != nil || hashValue(castValue[T](decoded)) != hash
	}
}

// hasTime takes a type for which isPlainJSON holds.
func hasTime(t reflect.Type) bool {
	switch t.Kind() {
	case reflect.Slice, reflect.Array:
		return hasTime(t.Elem())
	case reflect.Struct:
		return t == timeType || slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool { return hasTime(field.Type) })
	default:
		return false
	}
}

// hashUnstoredResult returns core.Run.ResultHash.
func hashUnstoredResult[T any](result any) uint64 {
	h := valueHasher{failsAtSharedMemory: true}
	if hash := hashWith(&h, new(castValue[T](result))); !h.hasFailed {
		return combineHashes(xxhash.Sum64String(reflect.TypeFor[T]().String()), hash)
	}
	return 0
}

// isPlainJSON reports whether every value of t with valid UTF-8 survives a JSON round trip, which then needs no check.
func isPlainJSON(t reflect.Type, depth int) bool {
	switch kind := t.Kind(); {
	case t == timeType:
		return true
	case depth > maxPlainDepth || t == reflect.TypeFor[json.Number]() || slices.ContainsFunc(customJSONTypes, reflect.PointerTo(t).Implements):
		return false
	case kind == reflect.Slice || kind == reflect.Array:
		return isPlainJSON(t.Elem(), depth+1)
	case kind != reflect.Struct:
		return kind == reflect.String || kind >= reflect.Bool && kind <= reflect.Float64
	}
	names := map[string]bool{}
	for field := range t.Fields() {
		name, options, _ := strings.Cut(field.Tag.Get("json"), ",")
		if name = cmp.Or(name, field.Name); !field.IsExported() || field.Anonymous || name == "-" || names[name] ||
			options != "" && field.Type.Kind() == reflect.Slice || !isPlainJSON(field.Type, depth+1) {
			return false
		}
		names[name] = true
	}
	return true
}

const maxPlainDepth = 4

var customJSONTypes = []reflect.Type{
	reflect.TypeFor[json.Marshaler](), reflect.TypeFor[json.Unmarshaler](), reflect.TypeFor[encoding.TextMarshaler](), reflect.TypeFor[encoding.TextUnmarshaler](),
}

// decodeStoredJSON reports a field that T has lost or renamed since data was stored. It accepts one that a MarshalJSON method derives from the others.
func decodeStoredJSON[T any](data []byte) (value T, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err = decoder.Decode(&value); err == nil {
		return value, nil
	}
	var decoded T
	if json.Unmarshal(data, &decoded) == nil {
		if encoded, encodeErr := json.Marshal(decoded); encodeErr == nil && containsJSON(parseJSON(encoded), parseJSON(data)) {
			return decoded, nil
		}
	}
	return value, err
}

// parseJSON takes valid JSON.
func parseJSON(data []byte) (tree any) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	_ = decoder.Decode(&tree)
	return tree
}

// containsJSON reports whether whole equals part, apart from further members of its objects.
func containsJSON(whole, part any) bool {
	switch part := part.(type) {
	case []any:
		elements, isArray := whole.([]any)
		return isArray && slices.EqualFunc(elements, part, containsJSON)
	case map[string]any:
		members, isObject := whole.(map[string]any)
		for name, expected := range part {
			if member, exists := members[name]; !exists || !containsJSON(member, expected) {
				return false
			}
		}
		return isObject
	default:
		return whole == part
	}
}
