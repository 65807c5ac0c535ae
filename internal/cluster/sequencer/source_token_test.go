package sequencer

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func TestFormerVoterRemovesAReplacedSourceToken(t *testing.T) {
	const replacedToken, maxFileBytes = "the-first-token", 1 << 20
	for name, test := range map[string]struct {
		snapshotInterval int
		restarts         bool
	}{"entry": {}, "snapshot": {snapshotInterval: 2}, "entry, restarted": {restarts: true}, "snapshot, restarted": {2, true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 3, Config{SnapshotInterval: test.snapshotInterval})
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
			former := followers[0]
			deliverView := func() {
				former.Step(clientAddress, &protocol.View{Map: leader.state.clusterMap})
				c.runFor(time.Second)
			}
			restartFormer := func() {
				former.cutPower()
				c.startNode(former, former.fs)
			}
			c.replaceVoter(former)
			c.waitForRemoval(former)
			deliverView()
			require.True(t, hasReplacedToken(former), "a forced recovery may need the current token")
			followSource("the-second-token")
			require.False(t, hasReplacedToken(leader))
			if test.restarts {
				restartFormer()
			}
			last, term := former.log.GetLastEntryID(), former.log.GetHardState().Term
			deliverView()
			require.False(t, hasReplacedToken(former))

			restartFormer()
			require.True(t, former.isLogIntact())
			require.Equal(t, last, former.log.GetLastEntryID())
			require.Equal(t, term, former.log.GetHardState().Term)
			require.Equal(t, &protocol.Standby{SourceID: "source"}, former.state.clusterMap.Restore.Standby)
		})
	}
}
