package tagstorev1

import "google.golang.org/protobuf/encoding/protowire"

// appendField is the field number of PipelineResult.append.
const appendField = 2

// ResponseBuffer decodes the responses of one Pipeline stream, and reuses the
// messages of their results. The zero value is ready to use.
type ResponseBuffer struct {
	// Response is valid until the next call of Reset or UnmarshalVT. Events and
	// errors stay valid after that.
	Response PipelineResponse
	// slots[i] backs Response.Results[i], unless another field precedes that result.
	slots []*resultSlot
}

type resultSlot struct {
	result PipelineResult
	append AppendResponse
}

// Reset releases the events and errors of Response.
func (b *ResponseBuffer) Reset() {
	for _, slot := range b.slots[:min(len(b.Response.Results), len(b.slots))] {
		*slot = resultSlot{}
	}
	b.Response = PipelineResponse{Results: b.Response.Results[:0]}
}

// UnmarshalVT replaces Response with the decoded message.
func (b *ResponseBuffer) UnmarshalVT(encoded []byte) error {
	b.Reset()
	var events eventDecoder
	return decodeLeadingFields(encoded, &b.Response, resultsField, func(content []byte) error {
		if len(b.Response.Results) == len(b.slots) {
			b.slots = append(b.slots, new(resultSlot))
		}
		slot := b.slots[len(b.Response.Results)]
		b.Response.Results = append(b.Response.Results, &slot.result)
		_, _, idLength := protowire.ConsumeField(content)
		if _, _, isAppend := cutField(content[max(idLength, 0):], appendField); isAppend {
			slot.result.Append = &slot.append
		} else if len(encoded) >= minBulkBytes {
			return events.decodeResult(content, &slot.result)
		}
		return slot.result.UnmarshalVT(content)
	})
}
