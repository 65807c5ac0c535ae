package sequencer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestKnownBugFormerVoterKeepsAReplacedSourceToken(t *testing.T) {
	const replacedToken, maxFileBytes = "the-first-token", 1 << 20
	c := startCluster(t, 3, Config{})
	followSource := func(token string) {
		leader, _ := c.waitForLeader()
		change := &protocol.StandbyChange{Action: protocol.ActionFollow, ClusterID: "source", Link: &protocol.SourceLink{Token: token}}
		leader.Step(clientAddress, &protocol.RestoreChange{ExpectedVersion: leader.state.clusterMap.Restore.Version, Standby: change})
		c.runFor(10 * time.Second)
		require.Equal(t, token, getSourceToken(leader.state.clusterMap))
	}
	hasReplacedToken := func(node *testNode) bool {
		names, err := node.fs.List(testDirectory)
		require.NoError(t, err)
		return slices.ContainsFunc(names, func(name string) bool {
			content, err := durablefs.ReadFile(node.fs, node.fs.PathJoin(testDirectory, name), maxFileBytes)
			require.NoError(t, err)
			return bytes.Contains(content, []byte(replacedToken))
		})
	}
	followSource(replacedToken)
	leader, followers := c.waitForLeader()
	c.replaceVoter(followers[0])
	c.waitForRemoval(followers[0])
	followSource("the-second-token")
	require.False(t, hasReplacedToken(leader))

	var checkError error
	if hasReplacedToken(followers[0]) {
		checkError = errors.New("the former voter keeps the token")
	}
	knownbug.Expect(t, "keeps the token", checkError)
}
