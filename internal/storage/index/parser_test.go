package index

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A pooled parser serves every cluster of a process.
func TestReusedParserKeepsNoFingerprintOfAnotherCluster(t *testing.T) {
	var parser recordParser
	for secret := range uint64(2) {
		config := Config{Hasher: protocol.Hasher{Secret: [2]uint64{0, secret}, PartitionCount: 1}}
		require.NoError(t, parser.parseRecord(&config, protocol.EncodeRecord("key", []dcb.Event{{Type: "Shared"}})))
		require.Equal(t, config.Hasher.HashType("Shared"), parser.events[0].eventType)
	}
}
