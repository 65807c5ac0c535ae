package blockstore

import "github.com/wildgate/tagstore/internal/storage/format"

// The pieces of a copy are bounded by weight, which is the largest of three costs: the encoded bytes for the link, the decoded
// columns for the receiver's memory and index, and a part of the decoded items for the processor time of a rebuild.
const (
	decodedRowBytes, decodedEventBytes = 64, 24
	decodedItemDivisor                 = 16
)

func measureColumns(rowCount int, events []format.Event) int {
	byteCount := decodedRowBytes*rowCount + decodedEventBytes*len(events)
	if len(events) > 0 {
		byteCount += format.FingerprintBytes * int(events[len(events)-1].TagEnd-events[0].FirstTag)
	}
	return byteCount
}

func weighBlock(encoded format.Block, columns *format.Columns) int {
	decodedBytes := 0
	for _, extent := range columns.Chunks {
		decodedBytes += encoded.GetChunk(extent).GetDecodedBytes()
	}
	return max(len(encoded), measureColumns(len(columns.Rows), columns.Events), decodedBytes/decodedItemDivisor)
}

// weighRow omits the decoded items, which only their chunks state.
func weighRow(encoded format.Block, columns *format.Columns, row *format.Row) int {
	events := columns.GetEvents(row)
	itemBytes := encoded.MeasureItem(columns, row.Header)
	for index := range events {
		itemBytes += encoded.MeasureItem(columns, events[index].Payload)
	}
	return max(itemBytes, measureColumns(1, events))
}
