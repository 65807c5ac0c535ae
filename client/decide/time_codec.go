package decide

import (
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	core "github.com/wildgate/tagstore/internal/decide"
)

// The == operator and map keys compare the three fields of a time.Time, so the encoding reproduces each:
// wall, ext, which holds the monotonic reading if there is one, and the address of the location.
const (
	wallField = iota
	extField
	locationField
)

// sharedLocations have the same role in every process. Parsing gives a whole-hour offset one of the
// unnamed zones, which package time allocates once. Any other location is a constant of its process.
var sharedLocations = func() []*time.Location {
	locations := []*time.Location{nil, time.Local}
	for hour := -12; hour <= 14; hour++ {
		locations = append(locations, time.FixedZone("", hour*3600))
	}
	return locations
}()

// monotonicOrigin is the Unix time in nanoseconds at which this process's monotonic reading was 0.
// Readings travel relative to it, which keeps their differences, and their order with the receiver's own.
var monotonicOrigin = func() int64 {
	now := time.Now()
	return now.UnixNano() - reflect.ValueOf(now).Field(extField).Int()
}()

// getMonotonicOrigin returns 0 for a time without a monotonic reading.
func getMonotonicOrigin(value reflect.Value) int64 {
	if instant := *(*time.Time)(value.Addr().UnsafePointer()); instant == instant.Round(0) { //nolint:staticcheck // Equal ignores the representation.
		return 0
	}
	return monotonicOrigin
}

func encodeTime(w *valueWriter, value reflect.Value) {
	w.writeNumber(value.Field(wallField).Uint())
	w.writeNumber(uint64(value.Field(extField).Int() + getMonotonicOrigin(value)))
	location := (*time.Location)(value.Field(locationField).UnsafePointer())
	if index := slices.Index(sharedLocations, location); index >= 0 {
		w.writeNumber(uint64(index))
	} else {
		w.writeNumber(uint64(len(sharedLocations)))
		w.writeConstant(location)
	}
}

func decodeTime(r *valueReader, value reflect.Value) {
	accessField(value, wallField).SetUint(r.readNumber())
	accessField(value, extField).SetInt(int64(r.readNumber()) - getMonotonicOrigin(value))
	if index := r.readNumber(); index < uint64(len(sharedLocations)) {
		accessField(value, locationField).Set(reflect.ValueOf(sharedLocations[index]))
	} else {
		accessField(value, locationField).Set(reflect.ValueOf(castValue[*time.Location](r.readConstant())))
	}
}

// hashLocalZone is equal for the processes in which time.Local has the same rules from 1970 to 2100.
var hashLocalZone = sync.OnceValue(func() (hash uint64) {
	for instant := time.Unix(0, 0); instant.Year() < 2100; instant = instant.Add(7 * 24 * time.Hour) {
		name, offset := instant.Zone()
		hash = core.CombineHashes(hash, xxhash.Sum64String(name)+uint64(offset))
	}
	return hash
})
