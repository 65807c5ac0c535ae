package decide

import (
	"cmp"
	"encoding"
	"encoding/json"
	"fmt"
	"math"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// compiledCoder is the coder of a type, with what its compilation has found.
type compiledCoder struct {
	*coder
	// hasReferences is set unless an assignment copies every value.
	hasReferences bool
	// typeErr names a part of the type that is no value. The coder accepts only its zero.
	typeErr error
}

type coderKey struct {
	valueType      reflect.Type
	copiesPointers bool
}

// compiledCoders caches findCoder by coderKey.
var compiledCoders sync.Map

func findCoder(t reflect.Type, copiesPointers bool) *compiledCoder {
	cached, found := compiledCoders.Load(coderKey{t, copiesPointers})
	if !found {
		c := coderCompiler{copiesPointers: copiesPointers, coders: map[reflect.Type]*coder{}, output: new(compiledCoder)}
		c.output.coder = c.compileCoder(t)
		cached, _ = compiledCoders.LoadOrStore(coderKey{t, copiesPointers}, c.output)
	}
	return castValue[*compiledCoder](cached)
}

type coderCompiler struct {
	copiesPointers bool
	// coders includes those of the enclosing types, so that a recursive type ends.
	coders map[reflect.Type]*coder
	output *compiledCoder
}

func (c *coderCompiler) compileCoder(t reflect.Type) *coder {
	if c.coders[t] == nil {
		compiled := new(coder)
		c.coders[t] = compiled
		*compiled = c.buildCoder(t)
	}
	return c.coders[t]
}

func (c *coderCompiler) buildCoder(t reflect.Type) coder {
	switch kind := t.Kind(); {
	case t.Size() == 0:
		return coder{func(w *valueWriter, _ reflect.Value) { w.writeNumber(0) }, func(r *valueReader, _ reflect.Value) { r.readNumber() }}
	case t.ConvertibleTo(timeType) && kind == reflect.Struct:
		return coder{encodeTime, decodeTime}
	case t == reflect.TypeFor[netip.Addr]():
		return coder{encodeMarshaler, decodeMarshaler}
	case t == locationType || t.PkgPath() == "unique" || (kind == reflect.Pointer || kind == reflect.Interface) && t.Implements(errorType):
		return coder{encodeConstant, decodeConstant}
	case kind == reflect.Func || kind == reflect.Chan || kind == reflect.UnsafePointer || strings.HasPrefix(t.PkgPath()+"/", "sync/"):
		return c.rejectType(fmt.Errorf("a %s cannot be copied; replace it, or the object that has it, by an ID", t))
	case kind == reflect.Pointer && !c.copiesPointers:
		return c.rejectType(fmt.Errorf("a %s is a pointer; set Decider.CopiesPointers if only its target counts, or else replace it by an ID", t))
	case kind == reflect.Struct:
		return c.compileStructCoder(t)
	case kind == reflect.Array:
		return compileArrayCoder(c.compileCoder(t.Elem()))
	case kind == reflect.String || kind <= reflect.Complex128:
		return compileScalarCoder(t)
	default:
		return c.compileReferenceCoder(t)
	}
}

func (c *coderCompiler) compileReferenceCoder(t reflect.Type) coder {
	switch c.output.hasReferences = true; t.Kind() {
	case reflect.Pointer:
		return compilePointerCoder(t, c.compileCoder(t.Elem()))
	case reflect.Slice:
		return compileSliceCoder(t, compileArrayCoder(c.compileCoder(t.Elem())))
	case reflect.Map:
		return compileMapCoder(t, c.compileCoder(t.Key()), c.compileCoder(t.Elem()))
	default:
		return compileInterfaceCoder(c.copiesPointers)
	}
}

func (c *coderCompiler) rejectType(err error) coder {
	c.output.typeErr = cmp.Or(c.output.typeErr, err)
	return coder{
		func(w *valueWriter, value reflect.Value) {
			if w.writeNumber(0); !value.IsZero() {
				w.err = err
			}
		},
		func(r *valueReader, _ reflect.Value) { r.readNumber() },
	}
}

func encodeConstant(w *valueWriter, value reflect.Value) {
	if value.IsZero() {
		w.writeNumber(0)
	} else {
		w.writeNumber(1)
		w.writeConstant(value.Interface())
	}
}

func decodeConstant(r *valueReader, value reflect.Value) {
	if r.readNumber() != 0 {
		if constant := r.readConstant(); constant != nil {
			value.Set(reflect.ValueOf(constant))
		}
	}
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
	default:
		return coder{
			func(w *valueWriter, v reflect.Value) { w.writeNumber(math.Float64bits(v.Float())) },
			func(r *valueReader, v reflect.Value) { v.SetFloat(math.Float64frombits(r.readNumber())) },
		}
	}
}

func encodeBool(w *valueWriter, value reflect.Value) {
	if w.data = append(w.data, 0); value.Bool() {
		w.data[len(w.data)-1] = 1
	}
}

type binaryValue interface {
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func (c *coderCompiler) compileStructCoder(t reflect.Type) coder {
	fields := listContentFields(t)
	coders := make([]*coder, len(fields))
	for i := range fields {
		if field := t.Field(fields[i].index); isPrivateNumber(t, field) {
			coders[i] = new(c.compileReferenceCoder(field.Type))
		} else {
			coders[i] = c.compileCoder(field.Type)
		}
	}
	return coder{
		func(w *valueWriter, value reflect.Value) {
			for i, field := range coders {
				field.encode(w, accessField(value, fields[i].index))
			}
		},
		func(r *valueReader, value reflect.Value) {
			for i, field := range coders {
				field.decode(r, accessField(value, fields[i].index))
			}
		},
	}
}

// isPrivateNumber recognizes the digits of a decimal type. Its owner is serializable, and hides the address.
func isPrivateNumber(owner reflect.Type, field reflect.StructField) bool {
	return !field.IsExported() && field.Type.Kind() == reflect.Pointer && field.Type.Elem().PkgPath() == "math/big" &&
		reflect.PointerTo(owner).Implements(reflect.TypeFor[binaryValue]())
}

// dynamicTypes are the types that an interface may hold on its way to another process. The first is that of the nil interface.
var dynamicTypes = func() (types []reflect.Type) {
	for _, value := range []any{nil, false, "", 0, int32(0), int64(0), uint(0), uint32(0), uint64(0), 0.0, time.Time{}, json.Number(""), []byte{}, []string{}, []any{}, map[string]any{}} {
		types = append(types, reflect.TypeOf(value))
	}
	return types
}()

// compileInterfaceCoder writes an index of dynamicTypes, or their count for another type, which is then a constant.
func compileInterfaceCoder(copiesPointers bool) coder {
	return coder{
		func(w *valueWriter, value reflect.Value) {
			t := reflect.TypeOf(value.Interface())
			if index := slices.Index(dynamicTypes, t); index >= 0 {
				w.writeNumber(uint64(index))
			} else {
				w.writeNumber(uint64(len(dynamicTypes)))
				w.writeConstant(t)
			}
			if t != nil {
				findCoder(t, copiesPointers).encode(w, copyValue(value.Elem()))
			}
		},
		func(r *valueReader, value reflect.Value) {
			var t reflect.Type
			if index := r.readNumber(); index < uint64(len(dynamicTypes)) {
				t = dynamicTypes[index]
			} else {
				t = castValue[reflect.Type](r.readConstant())
			}
			if t != nil {
				element := reflect.New(t).Elem()
				findCoder(t, copiesPointers).decode(r, element)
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
