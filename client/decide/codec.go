package decide

import (
	"bytes"
	"fmt"
	"sync"

	"github.com/wildgate/tagstore/dcb"
)

// maxCommandBytes bounds a serialized command. A larger one runs in the process that received it.
const maxCommandBytes = 256 << 10

// Codec serializes values that travel between processes, and the results that are stored with idempotency
// keys. Decode must return the value that Encode was given. The zero Codec is the default: a binary form
// between processes, and JSON for stored results. A command or result that cannot be serialized is not
// an error: the command then runs in the process that received it.
type Codec[T any] struct {
	Encode func(value T) ([]byte, error)
	Decode func(data []byte) (T, error)
}

func (c Codec[T]) isComplete() bool { return c.Encode != nil && c.Decode != nil }

// isolate returns c with functions whose arguments and results do not alias its memory. Both loops of the driver may call Encode.
func (c Codec[T]) isolate(coder typedCoder[T], mutex *sync.Mutex) Codec[T] {
	return Codec[T]{
		Encode: func(value T) ([]byte, error) {
			mutex.Lock()
			defer mutex.Unlock()
			data, err := c.Encode(value)
			return bytes.Clone(data), err
		},
		Decode: func(data []byte) (T, error) {
			value, err := c.Decode(bytes.Clone(data))
			if err != nil {
				return value, err
			}
			return coder.cloneValue(value)
		},
	}
}

// eraseCodec returns codec with functions that return panics as errors. Its Encode fails above
// maxBytes, records its failures, and never returns nil data otherwise.
func eraseCodec[T any](codec Codec[T], maxBytes int, failures *slowPath) Codec[any] {
	encode := func(value any) (data []byte, err error) {
		defer recoverPanic(&err)
		return codec.Encode(castValue[T](value))
	}
	return Codec[any]{
		Encode: func(value any) ([]byte, error) {
			data, err := encode(value)
			if err == nil && len(data) > maxBytes {
				err = fmt.Errorf("the encoding has %d bytes; the maximum is %d", len(data), maxBytes)
			}
			if err != nil {
				failures.recordUse(err)
				return nil, err
			}
			if data == nil {
				data = []byte{}
			}
			return data, nil
		},
		Decode: func(data []byte) (_ any, err error) {
			defer recoverPanic(&err)
			return codec.Decode(data)
		},
	}
}

// codecs serialize the commands, which the engine has as a *Command, and the results of one decider.
type codecs struct {
	// commandCodec and replyCodec carry a forwarded command and its result. As the router allows, their
	// Encode is not safe for concurrent use, and overwrites its previous result. resultCodec stores a result.
	commandCodec, replyCodec, resultCodec Codec[any]
	hasResultCodec                        bool
	hashUnstoredResult                    func(result any) uint64
}

func newCodecs[Command, Result any](decider *Decider[Command, Result], commands typedCoder[Command], results typedCoder[Result], c *counters) codecs {
	commandWriter, replyWriter, mutex := new(valueWriter), new(valueWriter), new(sync.Mutex)
	commandCodec := Codec[*Command]{
		Encode: func(command *Command) ([]byte, error) { return commands.encodeValue(commandWriter, command) },
		Decode: func(data []byte) (*Command, error) {
			command := new(Command)
			return command, commands.decodeValue(data, nil, command)
		},
	}
	if decider.CommandCodec.isComplete() {
		custom := decider.CommandCodec.isolate(commands, mutex)
		commandCodec.Encode = func(command *Command) ([]byte, error) { return custom.Encode(*command) }
		commandCodec.Decode = func(data []byte) (*Command, error) {
			command, err := custom.Decode(data)
			return &command, err
		}
	}
	replyCodec := Codec[Result]{func(result Result) ([]byte, error) { return results.encodeCopy(replyWriter, result) }, results.decodeCopy}
	resultCodec := newResultCodec[Result]()
	if decider.ResultCodec.isComplete() {
		resultCodec = decider.ResultCodec.isolate(results, mutex)
		replyCodec = resultCodec
	}
	return codecs{
		commandCodec:   eraseCodec(commandCodec, maxCommandBytes, &c.commands),
		replyCodec:     eraseCodec(replyCodec, dcb.MaxResultBytes, &c.results),
		resultCodec:    eraseCodec(resultCodec, dcb.MaxResultBytes, &c.results),
		hasResultCodec: decider.ResultCodec.isComplete(), hashUnstoredResult: hashUnstoredResult[Result],
	}
}
