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
)

// Codec serializes values that travel between processes, and the results that
// are stored with idempotency keys. The zero Codec is the default: a binary
// form for commands, and JSON for results. A command or result
// that cannot be serialized is not an error: the command then runs in the
// process that received it.
type Codec[T any] struct {
	Encode func(value T) ([]byte, error)
	Decode func(data []byte) (T, error)
}

func (c Codec[T]) isComplete() bool { return c.Encode != nil && c.Decode != nil }

// eraseCodec returns codec, or fallback if codec is incomplete. Its functions
// return panics as errors, and values that do not alias the memory of codec.
func eraseCodec[T any](codec, fallback Codec[T]) Codec[any] {
	cloneData, cloneValue := bytes.Clone, newCloner[T](copyNoPointers)
	if !codec.isComplete() {
		codec, cloneData, cloneValue = fallback, func(data []byte) []byte { return data }, func(value T) T { return value }
	}
	return Codec[any]{
		Encode: func(value any) (data []byte, err error) {
			defer recoverPanic(&err)
			data, err = codec.Encode(castValue[T](value))
			return cloneData(data), err
		},
		Decode: func(data []byte) (_ any, err error) {
			defer recoverPanic(&err)
			value, err := codec.Decode(data)
			return cloneValue(value), err
		},
	}
}

// newCommandCodec returns the codec of forwarded commands, which the engine has as a *Command.
// As the router allows, its Encode is not safe for concurrent use, and overwrites its previous result.
func newCommandCodec[Command any](custom Codec[Command]) Codec[any] {
	if custom.isComplete() {
		erased := eraseCodec(custom, custom)
		return Codec[any]{
			Encode: func(command any) ([]byte, error) { return erased.Encode(*command.(*Command)) },
			Decode: func(data []byte) (any, error) {
				command, err := erased.Decode(bytes.Clone(data))
				return new(castValue[Command](command)), err
			},
		}
	}
	coder, writer := compileTypedCoder[Command](false), new(valueWriter)
	return Codec[any]{
		Encode: func(command any) ([]byte, error) { return coder.encodeValue(writer, command.(*Command)) },
		Decode: func(data []byte) (_ any, err error) {
			defer recoverPanic(&err)
			command := new(Command)
			return command, coder.decodeValue(data, command)
		},
	}
}

// newReplyCodec returns the codec of the results of forwarded commands. Its Encode is like that of newCommandCodec.
func newReplyCodec[Result any](custom Codec[Result]) Codec[any] {
	coder, writer := compileTypedCoder[Result](false), new(valueWriter)
	return eraseCodec(custom, Codec[Result]{func(result Result) ([]byte, error) { return coder.encodeCopy(writer, result) }, coder.decodeCopy})
}

// hasJSONPointer reports whether JSON would decode a pointer in a value of t.
func hasJSONPointer(t reflect.Type, visited map[reflect.Type]bool) bool {
	if visited[t] {
		return false
	}
	visited[t] = true
	switch t.Kind() {
	case reflect.Slice, reflect.Array, reflect.Map:
		return hasJSONPointer(t.Elem(), visited)
	case reflect.Struct:
		return slices.ContainsFunc(slices.Collect(t.Fields()), func(field reflect.StructField) bool {
			return (field.IsExported() || field.Anonymous) && hasJSONPointer(field.Type, visited)
		})
	default:
		return t.Kind() == reflect.Pointer
	}
}

func pointsToPackageLevel[T any](value T) bool {
	c := cloner{policy: copyAllPointers, copies: map[reference]reflect.Value{}}
	c.detachValue(reflect.ValueOf(&value).Elem())
	return c.sharesPackageLevel
}

// newResultCodec is for stored results. It returns JSON, which later releases can read. It also accepts
// a round trip that changes only the representation of a time.Time.
func newResultCodec[T any]() Codec[T] {
	isPlain := isPlainJSON(reflect.TypeFor[T](), 0)
	return Codec[T]{Decode: decodeJSON[T], Encode: func(value T) ([]byte, error) {
		if isPlain {
			// JSON replaces invalid UTF-8.
			if data, err := json.Marshal(value); err != nil || !bytes.Contains(data, []byte(`\ufffd`)) && !bytes.ContainsRune(data, utf8.RuneError) {
				return data, err
			}
		}
		return encodeVerifiedJSON(value, func(decoded T) bool {
			return (reflect.DeepEqual(decoded, value) || hashValue(decoded) == hashValue(value)) && !pointsToPackageLevel(value)
		})
	}}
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

func encodeVerifiedJSON[T any](value T, isEqual func(decoded T) bool) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if decoded, err := decodeJSON[T](data); err != nil || !isEqual(decoded) {
		return nil, fmt.Errorf("a JSON round trip changes this value of type %T", value)
	}
	return data, nil
}

func decodeJSON[T any](data []byte) (value T, err error) {
	err = json.Unmarshal(data, &value)
	return value, err
}

// decodeStoredJSON reports a field that T has lost or renamed since data was stored.
func decodeStoredJSON[T any](data []byte) (value T, err error) {
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	err = decoder.Decode(&value)
	return value, err
}
