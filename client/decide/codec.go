package decide

import (
	"encoding/json"
	"fmt"
	"reflect"
)

// Codec serializes values that travel between processes. The zero Codec is
// JSON. A command or result that cannot be serialized is not an error: the
// command then runs in the process that received it.
type Codec[T any] struct {
	Encode func(value T) ([]byte, error)
	Decode func(data []byte) (T, error)
}

func eraseCodec[T any](codec Codec[T]) Codec[any] {
	if codec.Encode == nil || codec.Decode == nil {
		codec = Codec[T]{Encode: encodeJSON[T], Decode: decodeJSON[T]}
	}
	return Codec[any]{
		Encode: func(value any) (data []byte, err error) {
			defer recoverPanic(&err)
			return codec.Encode(castValue[T](value))
		},
		Decode: func(data []byte) (value any, err error) {
			defer recoverPanic(&err)
			return codec.Decode(data)
		},
	}
}

// encodeJSON verifies the round trip, because JSON silently drops unexported
// fields, and another process would then decide a different command.
func encodeJSON[T any](value T) ([]byte, error) {
	data, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	if decoded, err := decodeJSON[T](data); err != nil || !reflect.DeepEqual(decoded, value) {
		return nil, fmt.Errorf("a JSON round trip changes this value of type %T", value)
	}
	return data, nil
}

func decodeJSON[T any](data []byte) (value T, err error) {
	err = json.Unmarshal(data, &value)
	return value, err
}
