package api

import (
	"io"
	"sync"

	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

// partEventCount is the number of events that one goroutine encodes.
const partEventCount = 512

// minBulkEventCount is the length from which a page waits for package bulk.
const minBulkEventCount = 256

var partBuffers = sync.Pool{New: func() any { return new([]byte) }}

// encodeEvents returns consecutive parts of the encoding of eventCount events, at least one.
// They are encoded in parallel, since a stream's single sender would otherwise
// limit a replay. The caller returns each part to partBuffers.
// hasMore marks a page of a long read, which waits for package bulk at any length.
func encodeEvents(eventCount int, hasMore bool, appendEvent func(buffer []byte, index int) []byte) []*[]byte {
	parts := make([]*[]byte, max(1, eventCount/partEventCount))
	encodePart := func(part int) {
		parts[part] = partBuffers.Get().(*[]byte)
		buffer := (*parts[part])[:0]
		for index := part * eventCount / len(parts); index < (part+1)*eventCount/len(parts); index++ {
			buffer = appendEvent(buffer, index)
		}
		*parts[part] = buffer
	}
	if eventCount < minBulkEventCount && !hasMore {
		encodePart(0)
		return parts
	}
	var encoders sync.WaitGroup
	for part := range parts {
		encoders.Go(func() { bulk.Run(func() { encodePart(part) }) })
	}
	encoders.Wait()
	return parts
}

// writeEvents writes the encoding of eventCount events, followed by trailer.
func writeEvents(writer io.Writer, eventCount int, hasMore bool, appendEvent func(buffer []byte, index int) []byte, trailer string) error {
	for _, part := range encodeEvents(eventCount, hasMore, appendEvent) {
		if _, err := writer.Write(*part); err != nil {
			return err
		}
		partBuffers.Put(part)
	}
	_, err := io.WriteString(writer, trailer)
	return err
}
