package tagstorev1

import (
	"slices"
	"unsafe"
)

// The field numbers of backup.proto.
const appendsField, idempotencyKeyField, appendEventsField = 1, 1, 2

// AppendDecoder decodes stored appends into shared allocations, where the generated decoder makes about ten for each.
// Their keys, types, tags and data alias the encoding. Its zero value is ready to use.
type AppendDecoder struct {
	appends       []StoredAppend
	events        []Event
	eventPointers []*Event
	tags          []string
}

// takeElement returns a zero element of slab, which it replaces when that is used up.
func takeElement[Element any](slab *[]Element) *Element {
	if len(*slab) == 0 {
		*slab = make([]Element, slabLength)
	}
	taken := &(*slab)[0]
	*slab = (*slab)[1:]
	return taken
}

// cutList returns the elements of slab, and leaves it only its unused capacity.
func cutList[Element any](slab *[]Element) (list []Element) {
	if len(*slab) > 0 {
		list, *slab = slices.Clip(*slab), (*slab)[len(*slab):]
	}
	if cap(*slab) == 0 {
		*slab = make([]Element, 0, 4*slabLength)
	}
	return list
}

func viewString(content []byte) string { return unsafe.String(unsafe.SliceData(content), len(content)) }

// DecodeAppend has the result of UnmarshalVT. encoded must not change afterwards.
func (d *AppendDecoder) DecodeAppend(encoded []byte) (*StoredAppend, error) {
	stored := takeElement(&d.appends)
	key, rest, _ := cutField(encoded, idempotencyKeyField)
	stored.IdempotencyKey = viewString(key)
	for {
		content, remainder, found := cutField(rest, appendEventsField)
		if !found {
			stored.Events = cutList(&d.eventPointers)
			return stored, stored.UnmarshalVT(rest)
		}
		event := takeElement(&d.events)
		if err := d.decodeEvent(content, event); err != nil {
			d.eventPointers = nil
			return nil, err
		}
		d.eventPointers, rest = append(d.eventPointers, event), remainder
	}
}

func (d *AppendDecoder) decodeEvent(encoded []byte, event *Event) error {
	content, rest, _ := cutField(encoded, typeField)
	event.Type = viewString(content)
	content, rest, found := cutField(rest, tagsField)
	for ; found; content, rest, found = cutField(rest, tagsField) {
		d.tags = append(d.tags, viewString(content))
	}
	event.Tags = cutList(&d.tags)
	content, rest, _ = cutField(rest, dataField)
	event.Data = slices.Clip(content)
	return event.UnmarshalVT(rest)
}

// decodeAppends decodes message, whose first field is appends. The result aliases encoded.
func decodeAppends(encoded []byte, message unmarshaler, appends *[]*StoredAppend) error {
	var d AppendDecoder
	return decodeLeadingFields(encoded, message, appendsField, func(content []byte) error {
		stored, err := d.DecodeAppend(content)
		*appends = append(*appends, stored)
		return err
	})
}
