package jsonapi

import (
	"time"

	"github.com/go-json-experiment/json"
)

var timestampOptions = json.WithMarshalers(json.MarshalFunc(func(timestamp time.Time) ([]byte, error) {
	return append(AppendTimestamp([]byte{'"'}, timestamp), '"'), nil
}))

// AppendTimestamp appends RFC 3339 in UTC with six fraction digits. Texts of equal length sort like their timestamps.
func AppendTimestamp(buffer []byte, timestamp time.Time) []byte {
	// Package time formats RFC3339 several times faster than a layout with a fraction.
	buffer = timestamp.UTC().AppendFormat(buffer, time.RFC3339)
	buffer = append(buffer[:len(buffer)-1], ".000000Z"...)
	for index, rest := len(buffer)-2, timestamp.Nanosecond()/1000; rest > 0; index, rest = index-1, rest/10 {
		buffer[index] += byte(rest % 10)
	}
	return buffer
}
