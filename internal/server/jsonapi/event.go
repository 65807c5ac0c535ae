package jsonapi

import (
	"bytes"
	"encoding/base64"
	"errors"
	"io"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/wildgate/tagstore/dcb"
)

// Event is the JSON form of dcb.Event. Data that is not JSON uses DataBase64.
type Event struct {
	Type       string            `json:"type"`
	Tags       []string          `json:"tags"`
	Data       jsontext.Value    `json:"data,omitzero"`
	DataBase64 []byte            `json:"dataBase64,omitempty"`
	Metadata   map[string]string `json:"metadata,omitempty"`
	Quantity   *int64            `json:"quantity,omitzero"`
	Erased     bool              `json:"erased,omitzero"`
	Ordinary   bool              `json:"ordinary,omitzero"`
}

// ToDCB converts the event. The stored bytes are the text of Data, unchanged.
func (e *Event) ToDCB() (dcb.Event, error) {
	event := dcb.Event{Type: e.Type, Tags: e.Tags, Data: e.Data, Metadata: e.Metadata, Quantity: e.Quantity, Erased: e.Erased, Ordinary: e.Ordinary}
	if e.DataBase64 != nil {
		if e.Data != nil {
			return event, errors.New("both data and dataBase64 are set; expected at most one")
		}
		event.Data = e.DataBase64
	}
	return event, nil
}

// SequencedEvent is the JSON form of dcb.SequencedEvent.
type SequencedEvent struct {
	Position uint64 `json:"position"`
	Event
	HistoryID string    `json:"historyId,omitzero"`
	Timestamp time.Time `json:"timestamp"`
}

// FromSequencedEvent converts event to its JSON form.
func FromSequencedEvent(event *dcb.SequencedEvent) *SequencedEvent {
	converted := Event{Type: event.Type, Tags: event.Tags, Metadata: event.Metadata, Quantity: event.Quantity, Erased: event.Erased, Ordinary: event.Ordinary}
	if isEmbeddable(event.Data) {
		converted.Data = event.Data
	} else {
		converted.DataBase64 = event.Data
	}
	return &SequencedEvent{Position: event.Position, Event: converted, HistoryID: event.HistoryID, Timestamp: event.Timestamp.UTC()}
}

// isEmbeddable reports whether data is JSON that stays within the encoder's
// limit of 10,000 nesting levels inside the deepest response. A scalar between
// whitespace is more likely binary data, which must keep those bytes.
func isEmbeddable(data jsontext.Value) bool {
	if kind := data.Kind(); kind != '{' && kind != '[' && len(bytes.TrimSpace(data)) < len(data) {
		return false
	}
	const maxUncheckedBytes = 19000 // Two bytes per level.
	return data.IsValid(dataOptions) && utf8.Valid(data) &&
		(len(data) <= maxUncheckedBytes || jsontext.Value("[[[[[["+string(data)+"]]]]]]").IsValid(dataOptions))
}

// WriteLine writes value as compact JSON followed by a newline.
func WriteLine(writer io.Writer, value any) error {
	encoded, err := Encode(value)
	if err == nil {
		_, err = writer.Write(append(encoded, '\n'))
	}
	return err
}

// Encode returns value as compact JSON. Nil slices become empty arrays.
func Encode(value any) ([]byte, error) {
	return json.Marshal(value, json.Deterministic(true), dataOptions, jsontext.PreserveRawStrings(true), timestampOptions)
}

// AppendEvent appends the encoding of FromSequencedEvent(event) to buffer. It
// avoids reflection, which is most of the cost of a long read.
func AppendEvent(buffer []byte, event *dcb.SequencedEvent) []byte {
	buffer = strconv.AppendUint(append(buffer, `{"position":`...), event.Position, 10)
	buffer = AppendEventFields(append(buffer, ','), &event.Event)
	if event.HistoryID != "" {
		buffer = appendString(append(buffer, `,"historyId":`...), event.HistoryID)
	}
	return append(AppendTimestamp(append(buffer, `,"timestamp":"`...), event.Timestamp), `"}`...)
}

// AppendStreamedEvent is AppendEvent for events[index] of an update that is sent event by event. It adds the field endsAppend.
func AppendStreamedEvent(buffer []byte, events []dcb.SequencedEvent, index int) []byte {
	buffer = AppendEvent(buffer, &events[index])
	return append(strconv.AppendBool(append(buffer[:len(buffer)-1], `,"endsAppend":`...), dcb.EndsAppend(events, index)), '}')
}

// AppendReadEnd appends what follows the events in the result of a read. page is the last one.
func AppendReadEnd(buffer []byte, page *dcb.ReadPage) []byte {
	buffer = strconv.AppendUint(append(buffer, `],"position":`...), page.Position, 10)
	if page.PartialEventCount > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"partialEventCount":`...), int64(page.PartialEventCount), 10)
	}
	return append(buffer, '}')
}

// AppendEventFields appends the encoding of event without its braces.
func AppendEventFields(buffer []byte, event *dcb.Event) []byte {
	buffer = appendData(appendTags(appendString(append(buffer, `"type":`...), event.Type), event.Tags), event.Data)
	if len(event.Metadata) > 0 {
		metadata, _ := Encode(event.Metadata) // Every map of strings has an encoding.
		buffer = append(append(buffer, `,"metadata":`...), metadata...)
	}
	if event.Quantity != nil {
		buffer = strconv.AppendInt(append(buffer, `,"quantity":`...), *event.Quantity, 10)
	}
	if event.Erased {
		buffer = append(buffer, `,"erased":true`...)
	}
	if event.Ordinary {
		buffer = append(buffer, `,"ordinary":true`...)
	}
	return buffer
}

func appendTags(buffer []byte, tags []string) []byte {
	buffer = append(buffer, `,"tags":[`...)
	for _, tag := range tags {
		buffer = appendString(AppendSeparator(buffer), tag)
	}
	return append(buffer, ']')
}

func appendString(buffer []byte, value string) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, value) // Invalid UTF-8 is replaced, as in Encode.
	return buffer
}

func appendData(buffer []byte, data jsontext.Value) []byte {
	switch {
	case len(data) == 0:
		return buffer
	case !isEmbeddable(data):
		return append(base64.StdEncoding.AppendEncode(append(buffer, `,"dataBase64":"`...), data), '"')
	case slices.ContainsFunc([]byte(" \t\r\n"), func(space byte) bool { return bytes.IndexByte(data, space) >= 0 }):
		compact := data.Clone()
		_ = compact.Compact() // isEmbeddable has validated it.
		data = compact
	}
	return append(append(buffer, `,"data":`...), data...)
}
