package memory

import (
	"unsafe"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// EventBytes is the least memory of a decoded event: its struct and its quantity.
	EventBytes = int(unsafe.Sizeof(dcb.SequencedEvent{}) + unsafe.Sizeof(int64(0)))
	tagBytes   = int(unsafe.Sizeof(""))
	// A map has one group up to smallMapEntries. A larger one has slots of two strings, of which 7/16 or more are in use.
	smallMapEntries, smallMapBytes, mapEntryBytes = 8, 352, 88
)

// EstimateDecodedBytes returns the memory of an event whose strings and data have contentBytes, for a caller that has not decoded it yet.
func EstimateDecodedBytes(contentBytes, tagCount, metadataCount int) int {
	byteCount := EventBytes + contentBytes + tagCount*tagBytes
	if metadataCount > 0 {
		byteCount += smallMapBytes
	}
	if metadataCount > smallMapEntries {
		byteCount += metadataCount * mapEntryBytes
	}
	return byteCount
}

// EstimateMapBytes returns the memory of entryCount entries of large metadata maps, without their strings.
func EstimateMapBytes(entryCount int) int64 { return int64(entryCount) * mapEntryBytes }

// EstimateEventBytes is EstimateDecodedBytes for a decoded event.
func EstimateEventBytes(event *dcb.Event) int {
	return EstimateDecodedBytes(event.GetSize(), len(event.Tags), len(event.Metadata))
}

// EstimatePageBytes sums EstimateEventBytes.
func EstimatePageBytes(events []dcb.SequencedEvent) (byteCount int) {
	for index := range events {
		byteCount += EstimateEventBytes(&events[index].Event)
	}
	return byteCount
}
