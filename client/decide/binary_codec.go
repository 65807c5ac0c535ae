package decide

import (
	"encoding"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"reflect"
	"sync"
	"time"
)

// Commands and states travel only between processes with the same executable, so their
// encoding needs no field names. It has the fields in order, unexported ones included.
// A value that it cannot reproduce, such as one in an interface, is sent as JSON if that can.

// The first byte of an encoding.
const (
	formatBinary = iota
	formatJSON
)

var errMalformedValue = errors.New("the encoded value is malformed")

func newBinaryCodec[T any]() Codec[T] {
	coder := compileCoder(reflect.TypeFor[T](), map[reflect.Type]*coder{})
	return Codec[T]{
		Encode: func(value T) ([]byte, error) {
			w := writers.Get().(*valueWriter)
			defer writers.Put(w)
			*w = valueWriter{data: append(w.data[:0], formatBinary)}
			if coder.encode(w, reflect.ValueOf(&value).Elem()); w.err == nil {
				return append([]byte(nil), w.data...), nil
			}
			if data, err := encodeJSON(value); err == nil {
				return append([]byte{formatJSON}, data...), nil
			}
			return nil, w.err
		},
		Decode: func(data []byte) (value T, err error) {
			if len(data) > 0 && data[0] == formatJSON {
				return decodeJSON[T](data[1:])
			}
			r := &valueReader{data: data}
			r.takeBytes(1)
			if coder.decode(r, reflect.ValueOf(&value).Elem()); r.isMalformed || len(r.data) > 0 {
				err = errMalformedValue
			}
			return value, err
		},
	}
}

var writers = sync.Pool{New: func() any { return new(valueWriter) }}

type valueWriter struct {
	data  []byte
	depth int
	err   error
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
	default:
		w.writeNumber(uint64(length) + 1)
		w.depth++
		writeElements()
		w.depth--
	}
}

type valueReader struct {
	data        []byte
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

func (r *valueReader) readString() string { return string(r.takeBytes(r.readNumber())) }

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
	case kind == reflect.Struct:
		*c = compileStructCoder(t, compiled)
	case kind == reflect.Array:
		*c = compileArrayCoder(compileCoder(t.Elem(), compiled))
	case kind == reflect.Slice:
		*c = compileSliceCoder(t, compileArrayCoder(compileCoder(t.Elem(), compiled)))
	case kind == reflect.Map:
		*c = compileMapCoder(t, compileCoder(t.Key(), compiled), compileCoder(t.Elem(), compiled))
	case kind == reflect.Pointer && needsCloning(t):
		*c = compilePointerCoder(t, compileCoder(t.Elem(), compiled))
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
	err := fmt.Errorf("a value of type %s is not zero, and a JSON round trip would change the whole", t)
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
	fields, hasHandle := make([]*coder, t.NumField()), false
	for i := range fields {
		if field := t.Field(i); isHandle(field) {
			fields[i], hasHandle = new(newZeroCoder(field.Type)), true
		} else {
			fields[i] = compileCoder(field.Type, compiled)
		}
		// A netip.Addr has its handle in an unexported struct.
		hasHandle = hasHandle || !t.Field(i).IsExported() && t.Field(i).Type.PkgPath() == "unique"
	}
	if hasHandle && reflect.PointerTo(t).Implements(reflect.TypeFor[binaryValue]()) && !hasEmbeddedField(t) {
		return coder{encodeMarshaler, decodeMarshaler}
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

// hasEmbeddedField reports whether the methods of t may be those of one of its fields.
func hasEmbeddedField(t reflect.Type) bool {
	for field := range t.Fields() {
		if field.Anonymous {
			return true
		}
	}
	return false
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

// encodeTime keeps the instant and the location, but not the monotonic clock reading.
func encodeTime(w *valueWriter, value reflect.Value) {
	instant := castValue[*time.Time](value.Addr().Interface())
	zoneName, offset := instant.Zone()
	w.writeNumber(uint64(instant.Unix()))
	w.writeNumber(uint64(instant.Nanosecond()))
	w.writeString(instant.Location().String())
	w.writeString(zoneName)
	w.writeNumber(uint64(offset))
}

// locations caches the results of time.LoadLocation that were not errors.
var locations sync.Map

// decodeTime uses a fixed zone if this process lacks the location, or if that has another zone at the instant.
func decodeTime(r *valueReader, value reflect.Value) {
	instant := time.Unix(int64(r.readNumber()), int64(r.readNumber()))
	locationName, zoneName, offset := r.readString(), r.readString(), int(r.readNumber())
	location, isCached := locations.Load(locationName)
	if !isCached && locationName != zoneName || locationName == "UTC" {
		if loaded, err := time.LoadLocation(locationName); err == nil {
			location, _ = locations.LoadOrStore(locationName, loaded)
		}
	}
	if location != nil {
		instant = instant.In(castValue[*time.Location](location))
	}
	if actualName, actualOffset := instant.Zone(); location == nil || actualName != zoneName || actualOffset != offset {
		instant = instant.In(time.FixedZone(zoneName, offset))
	}
	*castValue[*time.Time](value.Addr().Interface()) = instant
}
