package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPurgeRequestPassesARelay(t *testing.T) {
	sent := &RelayRequests{Sequencer: "a", Messages: []RelayedMessage{{Gateway: Address{Node: "b", Actor: ActorGateway}, Message: &PurgeRequest{ExpectedVersion: 3}}}}
	received, err := DecodeMessage(AppendMessage(nil, sent))
	require.NoError(t, err)
	require.Equal(t, sent, received)
}
