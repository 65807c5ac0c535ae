package tagstorev1

import (
	"encoding/binary"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/dcb"
)

// AppendEventsField appends events[index] as one element of ReadResponse.events or of
// SubscribeResponse.events. Unlike the generated encoder, it needs no messages.
func AppendEventsField(buffer []byte, events []dcb.SequencedEvent, index int) []byte {
	event, historyID := &events[index], getChangedHistoryID(events, index)
	eventSize := computeEventSize(&event.Event)
	size := computeFieldSize(eventSize) + 1 + protowire.SizeVarint(event.Position) + 1 + protowire.SizeFixed64()
	if event.IndexInAppend > 0 {
		size += 1 + protowire.SizeVarint(uint64(event.IndexInAppend))
	}
	if historyID != "" {
		size += computeFieldSize(len(historyID))
	}
	buffer = appendFieldHeader(appendFieldHeader(buffer, eventsField, size), eventField, eventSize)
	buffer = appendEventFields(buffer, &event.Event)
	buffer = protowire.AppendVarint(append(buffer, positionTag), event.Position)
	buffer = protowire.AppendFixed64(append(buffer, timestampTag), uint64(event.Timestamp.UnixNano()))
	if event.IndexInAppend > 0 {
		buffer = protowire.AppendVarint(append(buffer, indexInAppendTag), uint64(event.IndexInAppend))
	}
	if historyID != "" {
		buffer = appendDelimitedField(buffer, historyIDField, historyID)
	}
	return buffer
}

// getChangedHistoryID returns SequencedEvent.history_id for events[index].
func getChangedHistoryID(events []dcb.SequencedEvent, index int) string {
	if index > 0 && events[index].HistoryID == events[index-1].HistoryID {
		return ""
	}
	return events[index].HistoryID
}

func computeFieldSize(contentSize int) int { return 1 + protowire.SizeBytes(contentSize) }

func computeEventSize(event *dcb.Event) int {
	size := computeFieldSize(len(event.Type))
	for _, tag := range event.Tags {
		size += computeFieldSize(len(tag))
	}
	if len(event.Data) > 0 {
		size += computeFieldSize(len(event.Data))
	}
	if len(event.Metadata) > 0 {
		for key, value := range event.Metadata {
			size += computeFieldSize(computeFieldSize(len(key)) + computeFieldSize(len(value)))
		}
	}
	if event.Quantity != nil {
		size += 1 + protowire.SizeVarint(protowire.EncodeZigZag(*event.Quantity))
	}
	if event.Erased {
		size += 2
	}
	if event.Ordinary {
		size += 2
	}
	return size
}

func appendEventFields(buffer []byte, event *dcb.Event) []byte {
	buffer = appendDelimitedField(buffer, typeField, event.Type)
	for _, tag := range event.Tags {
		buffer = appendDelimitedField(buffer, tagsField, tag)
	}
	if len(event.Data) > 0 {
		buffer = appendDelimitedField(buffer, dataField, event.Data)
	}
	if len(event.Metadata) > 0 {
		for key, value := range event.Metadata {
			buffer = appendFieldHeader(buffer, metadataField, computeFieldSize(len(key))+computeFieldSize(len(value)))
			buffer = appendDelimitedField(appendDelimitedField(buffer, mapKeyField, key), mapValueField, value)
		}
	}
	if event.Quantity != nil {
		buffer = protowire.AppendVarint(append(buffer, quantityTag), protowire.EncodeZigZag(*event.Quantity))
	}
	if event.Erased {
		buffer = append(buffer, erasedTag, 1)
	}
	if event.Ordinary {
		buffer = append(buffer, ordinaryTag, 1)
	}
	return buffer
}

// appendFieldHeader starts a length-delimited field, whose number must be less than 16.
func appendFieldHeader(buffer []byte, number protowire.Number, contentSize int) []byte {
	return binary.AppendUvarint(append(buffer, byte(protowire.EncodeTag(number, protowire.BytesType))), uint64(contentSize))
}

func appendDelimitedField[Content string | []byte](buffer []byte, number protowire.Number, content Content) []byte {
	return append(appendFieldHeader(buffer, number, len(content)), content...)
}
