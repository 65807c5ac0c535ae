// Package fieldcheck finds the fields that a copy, a codec or a signature omits.
package fieldcheck

import (
	"reflect"
	"time"
)

// ListIgnoredFields returns the paths of the fields of T whose value does not affect the result of convert.
// It starts from a value that has every field set, and one element in each slice and map. prepare, unless nil, makes that valid.
func ListIgnoredFields[T any](prepare func(*T), convert func(T) any) (paths []string) {
	buildValue := func(changedPath string) (value T, allPaths []string) {
		f := filler{changedPath: changedPath}
		if f.fillValue(reflect.ValueOf(&value).Elem(), ""); prepare != nil {
			prepare(&value)
		}
		return value, f.paths
	}
	original, allPaths := buildValue("")
	expected := convert(original)
	for _, path := range allPaths {
		if changed, _ := buildValue(path); reflect.DeepEqual(convert(changed), expected) {
			paths = append(paths, path[1:])
		}
	}
	return paths
}

// filler sets all fields, and gives the one at changedPath another value.
type filler struct {
	changedPath string
	paths       []string
}

func (f *filler) fillValue(value reflect.Value, path string) {
	switch kind := value.Kind(); {
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		f.fillValue(value.Elem(), path)
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		f.fillValue(value.Index(0), path)
	case kind == reflect.Map:
		element := reflect.New(value.Type().Elem()).Elem()
		f.fillValue(element, path)
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(reflect.ValueOf("name"), element)
	case kind == reflect.Struct && value.Type() != reflect.TypeFor[time.Time]():
		for field, member := range value.Fields() {
			if field.IsExported() {
				f.fillValue(member, path+"."+field.Name)
			}
		}
	default:
		f.paths = append(f.paths, path)
		setScalar(value, path == f.changedPath)
	}
}

func setScalar(value reflect.Value, isChanged bool) {
	digit := '1'
	if isChanged {
		digit++
	}
	switch {
	case value.Type() == reflect.TypeFor[time.Duration]():
		value.SetInt(int64(digit) * int64(time.Second))
	case value.CanInt():
		value.SetInt(int64(digit))
	case value.CanUint():
		value.SetUint(uint64(digit))
	case value.Kind() == reflect.Bool:
		value.SetBool(!isChanged)
	case value.Kind() == reflect.String:
		value.SetString(string(digit))
	default:
		value.Set(reflect.ValueOf(time.Unix(int64(digit), 0).UTC()))
	}
}
