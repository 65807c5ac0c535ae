package decide

import (
	"encoding/json"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"sync"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
)

// JSON has the offset of a time, but not its location, which AddDate and Format need. So a result with such
// times has a second line, with a list of storedLocation. Earlier releases decode the first line and ignore the rest.

// storedLocation is the location of some of the times that have Offset.
type storedLocation struct {
	Name string `json:"name"`
	// IsFixed is set for a location without changes of its offset, which need not be in the time zone database.
	IsFixed bool `json:"isFixed,omitempty"`
	Offset  int  `json:"offset"`
	// Times has the Unix second and the index of each timeID.
	Times [][2]int64 `json:"times"`
}

// timeID identifies a time within a value, also after a deploy has added fields. index counts the earlier times with the same second and offset.
type timeID struct {
	unixSecond, index int64
	offset            int
}

// appendLocations takes data, the JSON of the addressable value, which it does not modify.
func appendLocations(data []byte, value reflect.Value) []byte {
	var locations []storedLocation
	moveTimes(value, func(id timeID, instant time.Time) *time.Location {
		if isUTC(instant) {
			return nil
		}
		start, end := instant.ZoneBounds()
		name, isFixed := instant.Location().String(), start.IsZero() && end.IsZero()
		index := slices.IndexFunc(locations, func(l storedLocation) bool { return l.Name == name && l.IsFixed == isFixed && l.Offset == id.offset })
		if index < 0 {
			index, locations = len(locations), append(locations, storedLocation{Name: name, IsFixed: isFixed, Offset: id.offset})
		}
		locations[index].Times = append(locations[index].Times, [2]int64{id.unixSecond, id.index})
		return nil
	})
	encoded, _ := json.Marshal(locations) // It has only strings and numbers.
	return slices.Concat(data, []byte(core.LocationsPrefix), encoded, []byte("}"))
}

// loadedLocations caches time.LoadLocation, which reads a file, by name.
var loadedLocations sync.Map

func (l *storedLocation) loadLocation() (*time.Location, error) {
	if l.IsFixed {
		return time.FixedZone(l.Name, l.Offset), nil
	}
	if cached, found := loadedLocations.Load(l.Name); found {
		return castValue[*time.Location](cached), nil
	}
	location, err := time.LoadLocation(l.Name)
	if err == nil {
		loadedLocations.Store(l.Name, location)
	}
	return location, err
}

// restoreLocations takes an addressable value that JSON has just decoded, and a list that appendLocations has encoded.
func restoreLocations(value reflect.Value, data []byte) error {
	var stored []storedLocation
	if err := json.Unmarshal(data, &stored); err != nil {
		return fmt.Errorf("decode the locations of the result's times: %w", err)
	}
	locations := map[timeID]*time.Location{}
	for _, entry := range stored {
		location, err := entry.loadLocation()
		if err != nil {
			return err
		}
		for _, pair := range entry.Times {
			locations[timeID{pair[0], pair[1], entry.Offset}] = location
		}
	}
	moveTimes(value, func(id timeID, _ time.Time) *time.Location { return locations[id] })
	return nil
}

// moveTimes gives each time in the addressable value the location that chooseLocation returns, unless that is nil.
func moveTimes(value reflect.Value, chooseLocation func(timeID, time.Time) *time.Location) {
	(&timeMover{chooseLocation, map[timeID]int64{}}).moveTimes(value, 0)
}

type timeMover struct {
	chooseLocation func(timeID, time.Time) *time.Location
	// counts has the number of times so far, by their timeID without an index.
	counts map[timeID]int64
}

// moveTimes visits the times of equal values in the same order. It reports whether it has written to value.
func (m *timeMover) moveTimes(value reflect.Value, depth int) (isModified bool) {
	switch kind := value.Kind(); {
	case depth > maxValueDepth || value.IsZero():
	case value.Type() == timeType:
		return m.moveTime(castValue[*time.Time](value.Addr().Interface()))
	case kind == reflect.Pointer:
		return m.moveTimes(value.Elem(), depth+1)
	case kind == reflect.Struct:
		for field := range value.Type().Fields() {
			isModified = !isHandle(field) && m.moveTimes(accessField(value, field.Index[0]), depth+1) || isModified
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range value.Len() {
			isModified = m.moveTimes(value.Index(i), depth+1) || isModified
		}
	case kind == reflect.Map:
		return m.moveTimesOfMap(value, depth+1)
	}
	return isModified
}

func (m *timeMover) moveTime(instant *time.Time) (isModified bool) {
	_, offset := instant.Zone()
	group := timeID{unixSecond: instant.Unix(), offset: offset}
	location := m.chooseLocation(timeID{group.unixSecond, m.counts[group], offset}, *instant)
	if m.counts[group]++; location != nil {
		*instant = instant.In(location)
	}
	return location != nil
}

func (m *timeMover) moveTimesOfMap(value reflect.Value, depth int) (isModified bool) {
	keys := map[string]reflect.Value{}
	for key := range value.Seq() {
		text, _ := json.Marshal(key.Interface()) // The whole value has been encoded or decoded.
		keys[string(text)] = copyValue(key)
	}
	moved := reflect.MakeMapWithSize(value.Type(), value.Len())
	for _, text := range slices.Sorted(maps.Keys(keys)) {
		key := keys[text]
		element := copyValue(value.MapIndex(key))
		isModified = m.moveTimes(key, depth) || isModified
		isModified = m.moveTimes(element, depth) || isModified
		moved.SetMapIndex(key, element)
	}
	if isModified {
		value.Set(moved)
	}
	return isModified
}

// isHandle reports whether field points to the private part of an opaque type, or to an interned value.
func isHandle(field reflect.StructField) bool {
	return !field.IsExported() && field.Type.Kind() == reflect.Pointer && (field.Type.Elem().Kind() == reflect.Struct || field.PkgPath == "unique")
}
