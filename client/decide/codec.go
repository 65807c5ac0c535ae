package decide

import (
	"bytes"
	"reflect"
	"slices"
)

// Codec serializes values that travel between processes, and the results that
// are stored with idempotency keys. The zero Codec is the default: a binary
// form between processes, and JSON for stored results. A command or result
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
