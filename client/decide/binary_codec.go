package decide

import (
	"encoding"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"sync"
	"time"
)

// Commands and states travel only between processes with the same executable, so their
// encoding needs no field names. It has the fields in order, unexported ones included.
// It fails for a value that it cannot reproduce exactly. That includes every pointer, because
// the application may compare it with one of its own, and another process has other addresses.

var (
	errMalformedValue = errors.New("the encoded value is malformed")
	errSharedMemory   = errors.New("two parts of the value share a map, slice or number")
)

var readers = sync.Pool{New: func() any { return new(valueReader) }}

// typedCoder allocates nothing but the strings, slices and maps of decoded values.
type typedCoder[T any] struct {
	*coder
	refusesSharing bool
	variables      *variablePool[T]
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

func compileTypedCoder[T any](refusesSharing bool) typedCoder[T] {
	return typedCoder[T]{compileCoder(reflect.TypeFor[T](), map[reflect.Type]*coder{}), refusesSharing, new(variablePool[T])}
}

func (c typedCoder[T]) encodeCopy(w *valueWriter, value T) ([]byte, error) {
	variable := c.variables.takeVariable(value)
	defer c.variables.returnVariable(variable)
	return c.encodeValue(w, variable)
}

func (c typedCoder[T]) decodeCopy(data []byte) (value T, err error) {
	variable := c.variables.takeVariable(value)
	err = c.decodeValue(data, variable)
	return c.variables.returnVariable(variable), err
}

// encodeValue returns data that is valid until the next use of w.
func (c typedCoder[T]) encodeValue(w *valueWriter, value *T) ([]byte, error) {
	if *w = (valueWriter{data: w.data[:0]}); c.refusesSharing {
		w.visited.ranges = map[uintptr]uintptr{}
	}
	if c.encode(w, reflect.ValueOf(value).Elem()); w.err != nil {
		return nil, w.err
	}
	if c.refusesSharing && w.visited.hasOverlap() {
		return nil, errSharedMemory
	}
	return w.data, nil
}

// decodeValue takes a zero value, and does not retain data.
func (c typedCoder[T]) decodeValue(data []byte, value *T) (err error) {
	r := readers.Get().(*valueReader)
	r.data = data
	if c.decode(r, reflect.ValueOf(value).Elem()); r.isMalformed || len(r.data) > 0 {
		err = errMalformedValue
	}
	*r = valueReader{}
	readers.Put(r)
	return err
}

type valueWriter struct {
	data  []byte
	depth int
	err   error
	// visited has no ranges if parts may share memory.
	visited stateCopier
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
	case w.depth == maxValueDepth || len(w.data) > maxCommandBytes:
		w.err = fmt.Errorf("a value of type %s has a cycle, over %d levels or over %d bytes", value.Type(), maxValueDepth, maxCommandBytes)
	case w.visited.ranges != nil && !w.visited.addRange(value):
		w.err = errSharedMemory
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

// compileCoder takes the coders of the enclosing types, so that a recursive type ends.
func compileCoder(t reflect.Type, compiled map[reflect.Type]*coder) *coder {
	if c := compiled[t]; c != nil {
		return c
	}
	c := new(coder)
	compiled[t] = c
	switch kind := t.Kind(); {
	case t.Size() == 0:
		*c = coder{func(w *valueWriter, _ reflect.Value) { w.writeNumber(0) }, func(r *valueReader, _ reflect.Value) { r.readNumber() }}
	case t == timeType:
		*c = coder{encodeTime, decodeTime}
	case t == reflect.TypeFor[netip.Addr]():
		*c = coder{encodeMarshaler, decodeMarshaler}
	case kind == reflect.Struct:
		*c = compileStructCoder(t, compiled)
	case kind == reflect.Array:
		*c = compileArrayCoder(compileCoder(t.Elem(), compiled))
	case kind == reflect.Slice:
		*c = compileSliceCoder(t, compileArrayCoder(compileCoder(t.Elem(), compiled)))
	case kind == reflect.Map:
		*c = compileMapCoder(t, compileCoder(t.Key(), compiled), compileCoder(t.Elem(), compiled))
	case kind == reflect.Interface && t.NumMethod() == 0:
		*c = compileInterfaceCoder(compiled)
	default:
		*c = compileScalarCoder(t)
	}
	return c
}

func compileScalarCoder(t reflect.Type) coder {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.String:
		return coder{func(w *valueWriter, v reflect.Value) { w.writeString(v.String()) }, func(r *valueReader, v reflect.Value) { v.SetString(r.readString()) }}
	case t.Kind() == reflect.Bool:
		return coder{encodeBool, func(r *valueReader, v reflect.Value) { v.SetBool(r.readNumber() != 0) }}
	case zero.CanInt():
		return coder{func(w *valueWriter, v reflect.Value) { w.writeNumber(uint64(v.Int())) }, func(r *valueReader, v reflect.Value) { v.SetInt(int64(r.readNumber())) }}
	case zero.CanUint():
		return coder{func(w *valueWriter, v reflect.Value) { w.writeNumber(v.Uint()) }, func(r *valueReader, v reflect.Value) { v.SetUint(r.readNumber()) }}
	case zero.CanComplex():
		return coder{
			func(w *valueWriter, v reflect.Value) {
				w.writeNumber(math.Float64bits(real(v.Complex())))
				w.writeNumber(math.Float64bits(imag(v.Complex())))
			},
			func(r *valueReader, v reflect.Value) {
				v.SetComplex(complex(math.Float64frombits(r.readNumber()), math.Float64frombits(r.readNumber())))
			},
		}
	case zero.CanFloat():
		return coder{
			func(w *valueWriter, v reflect.Value) { w.writeNumber(math.Float64bits(v.Float())) },
			func(r *valueReader, v reflect.Value) { v.SetFloat(math.Float64frombits(r.readNumber())) },
		}
	}
	return newZeroCoder(t)
}

func encodeBool(w *valueWriter, value reflect.Value) {
	if w.data = append(w.data, 0); value.Bool() {
		w.data[len(w.data)-1] = 1
	}
}

// newZeroCoder is for a type whose other values have an identity or a dynamic type.
func newZeroCoder(t reflect.Type) coder {
	err := fmt.Errorf("a value of type %s has an identity or a dynamic type that another process cannot reproduce", t)
	return coder{
		func(w *valueWriter, value reflect.Value) {
			if w.writeNumber(0); !value.IsZero() {
				w.err = err
			}
		},
		func(r *valueReader, _ reflect.Value) { r.readNumber() },
	}
}

type binaryValue interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func compileStructCoder(t reflect.Type, compiled map[reflect.Type]*coder) coder {
	fields := make([]*coder, t.NumField())
	for i := range fields {
		if field := t.Field(i); isPrivateNumber(t, field) {
			fields[i] = new(compilePointerCoder(field.Type, compileCoder(field.Type.Elem(), compiled)))
		} else {
			fields[i] = compileCoder(field.Type, compiled)
		}
	}
	return coder{
		func(w *valueWriter, value reflect.Value) {
			for i, field := range fields {
				field.encode(w, accessField(value, i))
			}
		},
		func(r *valueReader, value reflect.Value) {
			for i, field := range fields {
				field.decode(r, accessField(value, i))
			}
		},
	}
}

// isPrivateNumber recognizes the digits of a decimal type. Its owner is serializable, and hides the address.
func isPrivateNumber(owner reflect.Type, field reflect.StructField) bool {
	return !field.IsExported() && field.Type.Kind() == reflect.Pointer && field.Type.Elem().PkgPath() == "math/big" &&
		reflect.PointerTo(owner).Implements(reflect.TypeFor[binaryValue]())
}

// dynamicTypes are the types that an encoded interface may hold. The first is that of the nil interface.
var dynamicTypes = func() (types []reflect.Type) {
	for _, value := range []any{nil, false, "", 0, int32(0), int64(0), uint(0), uint32(0), uint64(0), 0.0, time.Time{}, json.Number(""), []byte{}, []string{}, []any{}, map[string]any{}} {
		types = append(types, reflect.TypeOf(value))
	}
	return types
}()

func compileInterfaceCoder(compiled map[reflect.Type]*coder) coder {
	coders := make([]*coder, len(dynamicTypes))
	for i := 1; i < len(coders); i++ {
		coders[i] = compileCoder(dynamicTypes[i], compiled)
	}
	return coder{
		func(w *valueWriter, value reflect.Value) {
			index := slices.Index(dynamicTypes, reflect.TypeOf(value.Interface()))
			if w.writeNumber(uint64(index)); index < 0 {
				w.err = fmt.Errorf("an interface holds a value of type %s, which another process cannot reproduce", value.Elem().Type())
			} else if index > 0 {
				coders[index].encode(w, copyValue(value.Elem()))
			}
		},
		func(r *valueReader, value reflect.Value) {
			if index := r.readNumber(); index >= uint64(len(coders)) {
				r.data, r.isMalformed = nil, true
			} else if index > 0 {
				element := reflect.New(dynamicTypes[index]).Elem()
				coders[index].decode(r, element)
				value.Set(element)
			}
		},
	}
}

func encodeMarshaler(w *valueWriter, value reflect.Value) {
	data, err := castValue[binaryValue](value.Addr().Interface()).MarshalBinary()
	if w.writeString(string(data)); err != nil {
		w.err = err
	}
}

func decodeMarshaler(r *valueReader, value reflect.Value) {
	err := castValue[binaryValue](value.Addr().Interface()).UnmarshalBinary(r.takeBytes(r.readNumber()))
	r.isMalformed = r.isMalformed || err != nil
}

// compileArrayCoder also serves a slice that has its length.
func compileArrayCoder(element *coder) coder {
	return coder{
		func(w *valueWriter, value reflect.Value) {
			if value.Type().Elem().Kind() == reflect.Uint8 {
				w.data = append(w.data, value.Bytes()...)
				return
			}
			for i := range value.Len() {
				element.encode(w, value.Index(i))
			}
		},
		func(r *valueReader, value reflect.Value) {
			if value.Type().Elem().Kind() == reflect.Uint8 {
				copy(value.Bytes(), r.takeBytes(uint64(value.Len())))
				return
			}
			for i := range value.Len() {
				element.decode(r, value.Index(i))
			}
		},
	}
}

func compileSliceCoder(t reflect.Type, elements coder) coder {
	return coder{
		func(w *valueWriter, value reflect.Value) {
			w.writeReference(value, value.Len(), func() { elements.encode(w, value) })
		},
		func(r *valueReader, value reflect.Value) {
			r.readReference(func(length int) {
				value.Set(reflect.MakeSlice(t, length, length))
				elements.decode(r, value)
			})
		},
	}
}

func compileMapCoder(t reflect.Type, key, element *coder) coder {
	return coder{
		func(w *valueWriter, value reflect.Value) {
			w.writeReference(value, value.Len(), func() {
				for name, entry := range value.Seq2() {
					key.encode(w, copyValue(name))
					element.encode(w, copyValue(entry))
				}
			})
		},
		func(r *valueReader, value reflect.Value) {
			r.readReference(func(length int) {
				value.Set(reflect.MakeMapWithSize(t, length))
				for range length {
					name, entry := reflect.New(t.Key()).Elem(), reflect.New(t.Elem()).Elem()
					key.decode(r, name)
					element.decode(r, entry)
					value.SetMapIndex(name, entry)
				}
			})
		},
	}
}

func compilePointerCoder(t reflect.Type, element *coder) coder {
	return coder{
		func(w *valueWriter, value reflect.Value) {
			w.writeReference(value, 1, func() { element.encode(w, value.Elem()) })
		},
		func(r *valueReader, value reflect.Value) {
			r.readReference(func(int) {
				value.Set(reflect.New(t.Elem()))
				element.decode(r, value.Elem())
			})
		},
	}
}
