package protocol

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEnvelopeEncodesASharedBlockOnce(t *testing.T) {
	const blockBytes = 1000
	first, second := bytes.Repeat([]byte{1}, blockBytes), bytes.Repeat([]byte{2}, blockBytes)
	envelope := &Envelope{Router: "router"}
	for index, block := range [][]byte{first, first, first, second, second, nil} {
		envelope.Parts = append(envelope.Parts, Part{Message: &EpochRequest{ID: uint64(index), Block: block}})
	}
	requireRoundTrip(t, envelope)
	require.Less(t, len(AppendMessage(nil, envelope)), 3*blockBytes)
}

func TestEveryOtherMessagePassesARouter(t *testing.T) {
	for _, message := range generateMessages(20) {
		if _, isEnvelope := message.(*Envelope); !isEnvelope {
			requireRoundTrip(t, &Envelope{Parts: []Part{{Message: message}, {Message: message}}})
		}
	}
}
