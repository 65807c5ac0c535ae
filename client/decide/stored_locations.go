package decide

import (
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"
)

// JSON has the offset of a time, but not its location, which AddDate and Format need. So a result with
// such times has a second JSON value, a list of storedLocation. Earlier releases decode the first and ignore it.

// locationsSeparator does not occur in the output of json.Marshal.
const locationsSeparator = "\n"

// storedLocation is the location of the times that have Offset and one of UnixSeconds.
type storedLocation struct {
	Name string `json:"location"`
	// IsFixed is set for a location without changes of its offset, which need not be in the time zone database.
	IsFixed     bool    `json:"isFixed,omitempty"`
	Offset      int     `json:"offset"`
	UnixSeconds []int64 `json:"unixSeconds"`
}

func appendLocations(data []byte, times []time.Time) []byte {
	var locations []storedLocation
	for _, instant := range times {
		_, offset := instant.Zone()
		start, end := instant.ZoneBounds()
		name, isFixed := instant.Location().String(), start.IsZero() && end.IsZero()
		index := slices.IndexFunc(locations, func(l storedLocation) bool { return l.Name == name && l.IsFixed == isFixed && l.Offset == offset })
		if index < 0 {
			index, locations = len(locations), append(locations, storedLocation{Name: name, IsFixed: isFixed, Offset: offset})
		}
		locations[index].UnixSeconds = append(locations[index].UnixSeconds, instant.Unix())
	}
	encoded, _ := json.Marshal(locations) // It has only strings and numbers.
	return slices.Concat(data, []byte(locationsSeparator), encoded)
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
	type zonedSecond struct {
		unixSecond int64
		offset     int
	}
	locations := map[zonedSecond]*time.Location{}
	for _, entry := range stored {
		location, err := entry.loadLocation()
		if err != nil {
			return err
		}
		for _, second := range entry.UnixSeconds {
			locations[zonedSecond{second, entry.Offset}] = location
		}
	}
	replaceTimes(value, 0, func(instant time.Time) time.Time {
		_, offset := instant.Zone()
		if location := locations[zonedSecond{instant.Unix(), offset}]; location != nil {
			return instant.In(location)
		}
		return instant
	})
	return nil
}

// replaceTimes applies replace to each time in the addressable value.
func replaceTimes(value reflect.Value, depth int, replace func(time.Time) time.Time) {
	switch kind := value.Kind(); {
	case depth > maxValueDepth || value.IsZero():
	case value.Type() == timeType:
		value.Set(reflect.ValueOf(replace(castValue[time.Time](value.Interface()))))
	case kind == reflect.Pointer:
		replaceTimes(value.Elem(), depth+1, replace)
	case kind == reflect.Struct:
		for field := range value.Type().Fields() {
			if !isHandle(field) {
				replaceTimes(accessField(value, field.Index[0]), depth+1, replace)
			}
		}
	case kind == reflect.Slice || kind == reflect.Array:
		for i := range value.Len() {
			replaceTimes(value.Index(i), depth+1, replace)
		}
	case kind == reflect.Map:
		replaced := reflect.MakeMapWithSize(value.Type(), value.Len())
		visitMap(value, func(key, element reflect.Value) bool {
			replaceTimes(key, depth+1, replace)
			replaceTimes(element, depth+1, replace)
			replaced.SetMapIndex(key, element)
			return true
		})
		value.Set(replaced)
	}
}
