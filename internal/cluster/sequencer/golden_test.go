package sequencer

import (
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/golden"
)

func TestEncodingsMatchTheirGoldenFiles(t *testing.T) {
	const advice = "the encoding in %s has changed: gate the change by a new cluster version, or pass -update-golden if this one is unreleased; see docs/contributing.md"
	c := startCluster(t, 1, Config{})
	c.registerClient()
	c.commitEvents(3)
	example := buildCompleteCommand()
	example.mapChange.Raise = &protocol.VersionRaise{Version: 19, MapVersion: 20}
	example.mapChange.Purge = &protocol.PurgeRequest{ExpectedVersion: 21}
	example.mapChange.TokenBindings = protocol.TokenBindings{{Digest: 22, Namespace: "shop"}}
	for version := protocol.FirstClusterVersion; version <= protocol.SupportedVersions.Max; version++ {
		for name, values := range map[string]struct{ example, decoded protocol.Codable }{
			"command": {&example, new(command)}, "snapshot": {c.nodes[0].state, new(state)},
		} {
			path := fmt.Sprintf("testdata/%s-%d.bin", name, version)
			if *golden.ShouldUpdate && version == protocol.SupportedVersions.Max {
				require.NoError(t, os.WriteFile(path, protocol.EncodeAt(nil, version, values.example), 0o600))
			}
			stored, err := os.ReadFile(path)
			require.NoError(t, err)
			require.NoError(t, protocol.Decode(stored, values.decoded), advice, path)
			require.Equal(t, stored, protocol.EncodeAt(nil, version, values.decoded), advice, path)
			if name == "command" {
				require.Equal(t, stored, protocol.EncodeAt(nil, version, values.example), advice, path)
			}
		}
	}
}
