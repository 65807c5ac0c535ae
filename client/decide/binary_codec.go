package decide

import (
	"encoding/binary"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
)

// This codec defines the content of a command or result. A copy within the process is a round trip through it, so a rule
// sees the same value wherever it runs. Values travel only between processes with the same executable, so the encoding
// needs no field names. It has the fields in order, unexported ones included, and fails for what it cannot reproduce.

// maxValueDepth ends the traversal of a cyclic value.
const maxValueDepth = 100

var (
	errMalformedValue = errors.New("the encoded value is malformed")

	errorType, timeType, locationType = reflect.TypeFor[error](), reflect.TypeFor[time.Time](), reflect.TypeFor[*time.Location]()

	readers = sync.Pool{New: func() any { return new(valueReader) }}
	writers = sync.Pool{New: func() any { return new(valueWriter) }}
)

// typedCoder allocates nothing but the memory of decoded values. It is safe for concurrent use.
type typedCoder[T any] struct {
	*compiledCoder
	variables *variablePool[T]
}

// variablePool lends addressable memory. A local variable that reflection has seen is allocated at each call.
type variablePool[T any] struct{ free sync.Pool }

func (p *variablePool[T]) takeVariable(value T) *T {
	variable, isReused := p.free.Get().(*T)
	if !isReused {
		variable = new(T)
	}
	*variable = value
	return variable
}

// returnVariable returns the last value of variable.
func (p *variablePool[T]) returnVariable(variable *T) (value T) {
	value, *variable = *variable, value
	p.free.Put(variable)
	return value
}

func compileTypedCoder[T any](copiesPointers bool) typedCoder[T] {
	return typedCoder[T]{findCoder(reflect.TypeFor[T](), copiesPointers), new(variablePool[T])}
}

// encodeCopy returns data for another process, which is valid until the next use of w.
func (c typedCoder[T]) encodeCopy(w *valueWriter, value T) ([]byte, error) {
	variable := c.variables.takeVariable(value)
	defer c.variables.returnVariable(variable)
	return c.encodeValue(w, variable)
}

func (c typedCoder[T]) decodeCopy(data []byte) (value T, err error) {
	variable := c.variables.takeVariable(value)
	err = c.decodeValue(data, nil, variable)
	return c.variables.returnVariable(variable), err
}

// encodeValue is encodeCopy for a value that is already on the heap.
func (c typedCoder[T]) encodeValue(w *valueWriter, value *T) ([]byte, error) {
	*w = valueWriter{data: w.data[:0]}
	if c.encode(w, reflect.ValueOf(value).Elem()); w.err != nil {
		return nil, w.err
	}
	return w.data, nil
}

// decodeValue takes a zero value, and does not retain data.
func (c typedCoder[T]) decodeValue(data []byte, constants []any, value *T) (err error) {
	r := readers.Get().(*valueReader)
	r.data, r.constants = data, constants
	if c.decode(r, reflect.ValueOf(value).Elem()); r.isMalformed || len(r.data) > 0 {
		err = errMalformedValue
	}
	*r = valueReader{}
	readers.Put(r)
	return err
}

// cloneValue returns a copy that shares only constants with value. It fails with dcb.CodeInvalidArgument.
func (c typedCoder[T]) cloneValue(value T) (clone T, err error) {
	if !c.hasReferences {
		return value, nil
	}
	w, variable := writers.Get().(*valueWriter), c.variables.takeVariable(value)
	defer writers.Put(w)
	*w = valueWriter{data: w.data[:0], isLocal: true}
	c.encode(w, reflect.ValueOf(variable).Elem())
	if *variable, err = clone, w.err; err == nil {
		err = c.decodeValue(w.data, w.constants, variable)
	}
	if clone = c.variables.returnVariable(variable); err != nil {
		return clone, newValueError[T](err)
	}
	return clone, nil
}

func newValueError[T any](cause error) error {
	return dcb.Errorf(dcb.CodeInvalidArgument, "commands and results must be values, but in %s, %v", reflect.TypeFor[T](), cause)
}

type valueWriter struct {
	data  []byte
	depth int
	err   error
	// isLocal is set if this process decodes data. It can then refer to constants, which have their identity only here.
	isLocal   bool
	constants []any
}

// writeConstant takes a value that no program modifies.
func (w *valueWriter) writeConstant(constant any) {
	if w.constants = append(w.constants, constant); !w.isLocal {
		w.err = fmt.Errorf("the error, location, handle or dynamic type %v has its identity only in this process", constant)
	}
}

func (w *valueWriter) writeNumber(number uint64) { w.data = binary.AppendUvarint(w.data, number) }

func (w *valueWriter) writeString(text string) {
	w.writeNumber(uint64(len(text)))
	w.data = append(w.data, text...)
}

// writeReference writes the elements of a pointer, slice or map, unless it is nil.
func (w *valueWriter) writeReference(value reflect.Value, length int, writeElements func()) {
	switch {
	case w.err != nil:
	case value.IsNil():
		w.writeNumber(0)
	case w.depth == maxValueDepth:
		w.err = fmt.Errorf("a %s has a cycle or over %d levels", value.Type(), maxValueDepth)
	case !w.isLocal && len(w.data) > maxCommandBytes:
		w.err = fmt.Errorf("the encoding has over %d bytes", maxCommandBytes)
	default:
		w.writeNumber(uint64(length) + 1)
		w.depth++
		writeElements()
		w.depth--
	}
}

// The strings in the last maxSharedTextBytes of a value share one allocation, which each of them retains.
const maxSharedTextBytes = 256

type valueReader struct {
	data []byte
	// text is empty, or a copy of an earlier value of data.
	text        string
	constants   []any
	depth       int
	isMalformed bool
}

func (r *valueReader) takeBytes(length uint64) (taken []byte) {
	if length > uint64(len(r.data)) {
		r.data, r.isMalformed = nil, true
		return nil
	}
	taken, r.data = r.data[:length], r.data[length:]
	return taken
}

func (r *valueReader) readNumber() uint64 {
	number, size := binary.Uvarint(r.data)
	if size <= 0 {
		r.data, r.isMalformed = nil, true
		return 0
	}
	r.data = r.data[size:]
	return number
}

func (r *valueReader) readString() string {
	length := r.readNumber()
	if length == 0 || len(r.data) > maxSharedTextBytes {
		return string(r.takeBytes(length))
	}
	if r.text == "" {
		r.text = string(r.data)
	}
	start := len(r.text) - len(r.data)
	return r.text[start:][:len(r.takeBytes(length))]
}

// readConstant returns nil after an error.
func (r *valueReader) readConstant() (constant any) {
	if len(r.constants) == 0 {
		r.data, r.isMalformed = nil, true
		return nil
	}
	constant, r.constants = r.constants[0], r.constants[1:]
	return constant
}

// readReference calls readElements unless the reference is nil. Each element has at least one byte.
func (r *valueReader) readReference(readElements func(length int)) {
	switch number := r.readNumber(); {
	case number == 0:
	case number-1 > uint64(len(r.data)) || r.depth == maxValueDepth:
		r.data, r.isMalformed = nil, true
	default:
		r.depth++
		readElements(int(number - 1))
		r.depth--
	}
}

// coder encodes and decodes the addressable values of one type. decode takes a zero value.
type coder struct {
	encode func(w *valueWriter, value reflect.Value)
	decode func(r *valueReader, value reflect.Value)
}

// accessField returns field i of an addressable struct, even if it is unexported.
func accessField(value reflect.Value, i int) reflect.Value {
	field := value.Field(i)
	if field.CanSet() {
		return field
	}
	return reflect.NewAt(field.Type(), unsafe.Pointer(field.UnsafeAddr())).Elem()
}

// copyValue returns an addressable, shallow copy.
func copyValue(value reflect.Value) reflect.Value {
	copied := reflect.New(value.Type()).Elem()
	copied.Set(value)
	return copied
}
