package decide

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
)

// Codec serializes values that travel between processes, and the results that
// are stored with idempotency keys. The zero Codec is JSON. A command or result
// that cannot be serialized is not an error: the command then runs in the
// process that received it.
type Codec[T any] struct {
	Encode func(value T) ([]byte, error)
	Decode func(data []byte) (T, error)
}

// eraseCodec returns codec, or fallback if codec is incomplete. Its functions
// return panics as errors, and values that do not alias the memory of codec.
func eraseCodec[T any](codec, fallback Codec[T]) Codec[any] {
	cloneData, cloneValue := bytes.Clone, newCloner[T]()
	if codec.Encode == nil || codec.Decode == nil {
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

// encodeJSON verifies the round trip, because JSON silently drops unexported
// fields, and another process would then decide a different command.
func encodeJSON[T any](value T) ([]byte, error) {
	return encodeVerifiedJSON(value, func(decoded T) bool { return reflect.DeepEqual(decoded, value) })
}

// encodeResultJSON also accepts a round trip that changes only the representation of a time.Time.
func encodeResultJSON[T any](value T) ([]byte, error) {
	return encodeVerifiedJSON(value, func(decoded T) bool {
		return reflect.DeepEqual(decoded, value) || hashValue(decoded) == hashValue(value)
	})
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
