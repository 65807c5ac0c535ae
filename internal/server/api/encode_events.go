package api

import (
	"io"
	"math"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/internal/runtime/bulk"
)

const (
	// partEventCount is the number of events that one goroutine encodes.
	partEventCount = 512
	// minBulkEventCount is the length from which a page waits for package bulk.
	minBulkEventCount = 256
	// maxTextPartBytes ends a part that can be written alone. Escapes and ids can make text many times as long as its events.
	maxTextPartBytes = 384 << 10
)

// bufferClassBytes has the greatest capacity in each class of a bufferPool.
var bufferClassBytes = [...]int{4 << 10, 64 << 10, 4 << 20}

// bufferPool keeps a slow client that is charged for a few events from holding the buffer of a whole page.
type bufferPool [len(bufferClassBytes)]sync.Pool

var partBuffers bufferPool

func (p *bufferPool) getBuffer(eventCount int, isBulk bool) *[]byte {
	const maxFewEvents = 16
	class := 1
	if isBulk {
		class = 2
	} else if eventCount <= maxFewEvents {
		class = 0
	}
	for ; class >= 0; class-- {
		if buffer, exists := p[class].Get().(*[]byte); exists {
			return buffer
		}
	}
	return new([]byte)
}

func (p *bufferPool) Put(buffer *[]byte) {
	if class, _ := slices.BinarySearch(bufferClassBytes[:], cap(*buffer)); class < len(p) {
		p[class].Put(buffer)
	}
}

// eventPart is a range of events, of which [next, end) has not been encoded yet.
type eventPart struct {
	buffer    *[]byte
	next, end int
}

// encodeNext replaces the content of the buffer by the next events, through the one that reaches maxBytes.
func (p *eventPart) encodeNext(maxBytes int, appendEvent func(buffer []byte, index int) []byte) {
	buffer, index := (*p.buffer)[:0], p.next
	for ; index < p.end && len(buffer) < maxBytes; index++ {
		buffer = appendEvent(buffer, index)
	}
	*p.buffer, p.next = buffer, index
}

// startParts divides eventCount events into at least one part, and encodes up to maxBytes of each.
// They are encoded in parallel, since a stream's single sender would otherwise limit a replay.
// hasMore marks a page of a long read, which waits for package bulk at any length.
func startParts(eventCount int, hasMore bool, maxBytes int, appendEvent func(buffer []byte, index int) []byte) []eventPart {
	parts, isBulk := make([]eventPart, max(1, eventCount/partEventCount)), eventCount >= minBulkEventCount || hasMore
	encodePart := func(index int) {
		parts[index] = eventPart{partBuffers.getBuffer(eventCount, isBulk), index * eventCount / len(parts), (index + 1) * eventCount / len(parts)}
		parts[index].encodeNext(maxBytes, appendEvent)
	}
	if !isBulk {
		encodePart(0)
		return parts
	}
	var encoders sync.WaitGroup
	for index := range parts {
		encoders.Go(func() { bulk.Run(func() { encodePart(index) }) })
	}
	encoders.Wait()
	return parts
}

// encodeEvents returns consecutive parts of the encoding of eventCount events, at least one. The caller returns each to partBuffers.
func encodeEvents(eventCount int, hasMore bool, appendEvent func(buffer []byte, index int) []byte) (buffers []*[]byte) {
	for _, part := range startParts(eventCount, hasMore, math.MaxInt, appendEvent) {
		buffers = append(buffers, part.buffer)
	}
	return buffers
}

// writeEvents writes the encoding of eventCount events, followed by trailer.
func writeEvents(writer io.Writer, eventCount int, hasMore bool, appendEvent func(buffer []byte, index int) []byte, trailer string) error {
	for _, part := range startParts(eventCount, hasMore, maxTextPartBytes, appendEvent) {
		for ; len(*part.buffer) > 0; part.encodeNext(maxTextPartBytes, appendEvent) {
			if _, err := writer.Write(*part.buffer); err != nil {
				return err
			}
		}
		partBuffers.Put(part.buffer)
	}
	_, err := io.WriteString(writer, trailer)
	return err
}
