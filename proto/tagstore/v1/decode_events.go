package tagstorev1

import (
	"errors"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
)

// The generated decoder allocates about ten times per event, which limits the
// rate of a replay. This one allocates twice: for the type and tags, and for the
// data. Nothing aliases the message, so a retained event does not retain its page.
// All other fields go to the generated decoder, which merges them.

const (
	// minBulkBytes is the size from which a response uses this decoder.
	minBulkBytes = 16 << 10
	// slabLength is the number of messages, or of tags, that share an allocation.
	slabLength = 64
	// partEventCount is the number of events that one goroutine decodes.
	partEventCount = 1024

	// The field numbers of event_store.proto.
	resultsField, readField    = 1, 3
	eventsField, eventField    = 1, 1
	typeField, tagsField       = 1, 2
	dataField, metadataField   = 3, 4
	mapKeyField, mapValueField = 1, 2
	historyIDField             = 5
	// The tags, with field number and wire type, of the fields that are not length-delimited.
	positionTag      = 2<<3 | byte(protowire.VarintType)
	timestampTag     = 3<<3 | byte(protowire.Fixed64Type)
	indexInAppendTag = 4<<3 | byte(protowire.VarintType)
	quantityTag      = 5<<3 | byte(protowire.VarintType)
	erasedTag        = 6<<3 | byte(protowire.VarintType)
	ordinaryTag      = 7<<3 | byte(protowire.VarintType)
)

type unmarshaler interface{ UnmarshalVT([]byte) error }

type eventMessages struct {
	sequenced SequencedEvent
	event     Event
}

// eventDecoder holds the unused parts of its slabs.
type eventDecoder struct {
	messages []eventMessages
	tags     []string
}

// decodeMessage has the result of message.UnmarshalVT.
func decodeMessage(encoded []byte, message unmarshaler) error {
	if len(encoded) < minBulkBytes {
		return message.UnmarshalVT(encoded)
	}
	var d eventDecoder
	switch message := message.(type) {
	case *ReadResponse:
		return d.decodeEvents(encoded, message, &message.Events)
	case *SubscribeResponse:
		return d.decodeEvents(encoded, message, &message.Events)
	default:
		return message.UnmarshalVT(encoded)
	}
}

// cutField splits encoded after its first field if that is a well-formed,
// length-delimited field with number, which must be less than 16.
func cutField(encoded []byte, number protowire.Number) (content, rest []byte, found bool) {
	if len(encoded) > 0 && encoded[0] == byte(protowire.EncodeTag(number, protowire.BytesType)) {
		if content, length := protowire.ConsumeBytes(encoded[1:]); length > 0 {
			return content, encoded[1+length:], true
		}
	}
	return nil, encoded, false
}

// decodeLeadingFields passes the fields with number at the start of encoded to decode, and the rest to message.
func decodeLeadingFields(encoded []byte, message unmarshaler, number protowire.Number, decode func(content []byte) error) error {
	for {
		content, rest, found := cutField(encoded, number)
		if !found {
			return message.UnmarshalVT(encoded)
		}
		if err := decode(content); err != nil {
			return err
		}
		encoded = rest
	}
}

func (d *eventDecoder) decodeResult(encoded []byte, result *PipelineResult) error {
	_, _, idLength := protowire.ConsumeField(encoded)
	idLength = max(idLength, 0)
	if err := result.UnmarshalVT(encoded[:idLength]); err != nil {
		return err
	}
	return decodeLeadingFields(encoded[idLength:], result, readField, func(content []byte) error {
		if result.Read == nil {
			result.Read = new(ReadResponse)
		}
		return d.decodeEvents(content, result.Read, &result.Read.Events)
	})
}

// decodeEvents decodes the parts of a large page in parallel, since a stream has a single receiver.
func (d *eventDecoder) decodeEvents(encoded []byte, response unmarshaler, events *[]*SequencedEvent) error {
	parts, count, trailer := splitEvents(encoded)
	*events = append(*events, make([]*SequencedEvent, count)...)
	decoded, errs := (*events)[len(*events)-count:], make([]error, len(parts))
	var decoders sync.WaitGroup
	for part := 1; part < len(parts); part++ {
		decoders.Go(func() { errs[part] = new(eventDecoder).decodePart(parts[part], decoded[part*partEventCount:]) })
	}
	errs[0] = d.decodePart(parts[0], decoded)
	decoders.Wait()
	return errors.Join(errors.Join(errs...), response.UnmarshalVT(trailer))
}

// splitEvents counts the events at the start of encoded. It returns the suffixes
// of encoded at which the parts start, at least one, and what follows the events.
func splitEvents(encoded []byte) (parts [][]byte, count int, trailer []byte) {
	for parts = [][]byte{encoded}; ; count++ {
		_, rest, found := cutField(encoded, eventsField)
		if !found {
			return parts, count, encoded
		}
		if count == len(parts)*partEventCount {
			parts = append(parts, encoded)
		}
		encoded = rest
	}
}

// decodePart sets the first partEventCount elements of events, or all if there are fewer.
func (d *eventDecoder) decodePart(encoded []byte, events []*SequencedEvent) (err error) {
	for index := 0; index < min(len(events), partEventCount) && err == nil; index++ {
		var content []byte
		content, encoded, _ = cutField(encoded, eventsField)
		events[index], err = d.decodeEvent(content)
	}
	return err
}

func (d *eventDecoder) decodeEvent(encoded []byte) (*SequencedEvent, error) {
	if len(d.messages) == 0 {
		d.messages = make([]eventMessages, slabLength)
	}
	next := &d.messages[0]
	d.messages = d.messages[1:]
	content, rest, found := cutField(encoded, eventField)
	if found {
		next.sequenced.Event = &next.event
		if err := next.event.UnmarshalVT(d.decodeNames(content, &next.event)); err != nil {
			return nil, err
		}
	}
	return &next.sequenced, next.sequenced.UnmarshalVT(rest)
}

// decodeNames decodes the type and tags at the start of encoded, and returns the rest.
func (d *eventDecoder) decodeNames(encoded []byte, event *Event) []byte {
	type span struct{ start, end int }
	spans := make([]span, 0, 8)
	name, rest, found := cutField(encoded, typeField)
	for ; found; name, rest, found = cutField(rest, tagsField) {
		end := len(encoded) - len(rest)
		spans = append(spans, span{end - len(name), end})
	}
	if len(spans) == 0 {
		return rest
	}
	names, tagCount := string(encoded[:len(encoded)-len(rest)]), len(spans)-1
	event.Type = names[spans[0].start:spans[0].end]
	if len(d.tags) < tagCount {
		d.tags = make([]string, max(tagCount, slabLength))
	}
	for index, tag := range spans[1:] {
		d.tags[index] = names[tag.start:tag.end]
	}
	if tagCount > 0 {
		event.Tags, d.tags = d.tags[:tagCount:tagCount], d.tags[tagCount:]
	}
	return rest
}
