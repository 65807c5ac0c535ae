package membership

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const nextVersion = protocol.FirstClusterVersion + 1

var (
	earlierRelease = protocol.VersionRange{Min: protocol.FirstClusterVersion, Max: protocol.FirstClusterVersion}
	laterRelease   = protocol.VersionRange{Min: protocol.FirstClusterVersion, Max: nextVersion}
)

// newUpgradedCluster changes protocol.SupportedVersions, so its test must not be parallel.
func newUpgradedCluster(t *testing.T) *testCluster {
	previous := protocol.SupportedVersions
	protocol.SupportedVersions = laterRelease
	t.Cleanup(func() { protocol.SupportedVersions = previous })
	c := newRunningCluster(t, 4)
	for _, node := range c.nodes {
		c.restartWithRelease(node, laterRelease)
		c.waitUntilConverged()
	}
	return c
}

func (c *testCluster) restartWithRelease(node *testNode, versions protocol.VersionRange) {
	node.info.Versions = versions
	c.startNode(node)
}

func (c *testCluster) raiseVersion(version protocol.ClusterVersion) error {
	return c.awaitResult(func(done func(error)) { c.nodes[0].agent.RaiseVersion(version, done) })
}

func TestOnlyADeadNodeMayLackTheRaisedVersion(t *testing.T) {
	c := newUpgradedCluster(t)
	node := c.nodes[3]
	c.restartWithRelease(node, earlierRelease)
	c.waitUntilConverged()
	require.ErrorContains(t, c.raiseVersion(nextVersion), string(node.info.ID))
	c.stopNode(node)
	c.waitUntilConverged()
	require.ErrorContains(t, c.raiseVersion(nextVersion), string(node.info.ID))

	c.runFor(placement.DefaultDeadTimeout)
	require.ErrorContains(t, c.raiseVersion(nextVersion+1), "supports cluster versions 6 to 7")
	for range 2 {
		require.NoError(t, c.raiseVersion(nextVersion))
	}
	require.ErrorContains(t, c.raiseVersion(protocol.FirstClusterVersion), "cannot be lowered")
	c.restartWithRelease(node, earlierRelease)
	c.runFor(5 * time.Second)
	require.Nil(t, node.view)
	c.restartWithRelease(node, laterRelease)
	c.waitUntilConverged()
	require.Equal(t, nextVersion, node.view.Map.GetClusterVersion())
}

func TestEitherARaiseOrAConcurrentRollbackSucceeds(t *testing.T) {
	outcomeCounts := map[bool]int{}
	for seed := range uint64(100) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newUpgradedCluster(t)
			c.random, c.lossRate = rand.New(rand.NewPCG(seed, 0)), 0.1
			var raises []packet
			c.onDelivery = func(p *packet) {
				if _, isRaise := p.message.(*protocol.VersionRaise); isRaise {
					raises = append(raises, *p)
				}
			}
			node := c.nodes[3]
			c.restartWithRelease(node, earlierRelease)
			c.runFor(time.Duration(c.random.IntN(25)) * machine.TickInterval)
			err := c.raiseVersion(nextVersion)
			c.lossRate = 0
			c.runFor(3 * time.Second)
			outcomeCounts[err == nil]++
			require.Equal(t, err == nil, c.clusterMap.GetClusterVersion() == nextVersion)
			require.Equal(t, err == nil, node.view == nil, "the raise returned %v", err)
			if err != nil {
				// The refusal is final, also for the delayed copies of the request.
				require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err))
				c.restartWithRelease(node, laterRelease)
				c.waitUntilConverged()
				c.inFlight = append(c.inFlight, raises...)
				c.runFor(time.Second)
				require.Equal(t, protocol.FirstClusterVersion, c.clusterMap.GetClusterVersion())
			}
		})
	}
	require.Len(t, outcomeCounts, 2)
}
