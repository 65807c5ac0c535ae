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

	core "github.com/wildgate/tagstore/internal/decide"
)

// A result is stored as JSON, which later releases can read, if that keeps its content. The locations of its times follow the JSON (stored_locations.go).

// newResultCodec is for stored results. Its Encode fails unless its Decode returns the same content.
func newResultCodec[T any]() Codec[T] {
	isPlain := isPlainJSON(reflect.TypeFor[T](), 0)
	hasNoTime := isPlain && !hasTime(reflect.TypeFor[T]())
	return Codec[T]{Decode: decodeStoredResult[T], Encode: func(value T) ([]byte, error) {
		data, err := json.Marshal(value)
		// JSON replaces invalid UTF-8.
		isExact := isPlain && !bytes.Contains(data, []byte(`\ufffd`)) && !bytes.ContainsRune(data, utf8.RuneError)
		if err != nil || isExact && hasNoTime {
			return data, err
		}
		return verifyJSON(value, data, isExact)
	}}
}

// verifyJSON returns the stored form of value, whose JSON is data. isExact says that data omits nothing but locations.
func verifyJSON[T any](value T, data []byte, isExact bool) ([]byte, error) {
	h := valueHasher{ignoresEmptiness: true}
	expectedHash := hashWith(&h, &value)
	isReproduced := func() bool {
		decoded, err := decodeStoredResult[T](data)
		return err == nil && (hashWith(&valueHasher{ignoresEmptiness: true}, &decoded) == expectedHash || reflect.DeepEqual(decoded, value))
	}
	if isExact && !h.hasZonedTime || isReproduced() {
		return data, nil
	}
	if h.hasZonedTime {
		if data = appendLocations(data, reflect.ValueOf(&value).Elem()); isReproduced() {
			return data, nil
		}
	}
	return nil, fmt.Errorf("a JSON round trip changes this value of type %T", value)
}

func decodeStoredResult[T any](data []byte) (T, error) {
	data, locations, _ := bytes.Cut(data, []byte(core.LocationsPrefix))
	value, err := decodeStoredJSON[T](data)
	if err == nil && len(locations) > 0 {
		err = restoreLocations(reflect.ValueOf(&value).Elem(), bytes.TrimSuffix(locations, []byte("}")))
	}
	return value, err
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
	return core.CombineHashes(xxhash.Sum64String(reflect.TypeFor[T]().String()), hashWith(&valueHasher{namesLocations: true}, new(castValue[T](result))))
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
