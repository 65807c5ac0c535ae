package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The random simulation adds no node to a cluster of 1 or 2 during its initialization.
func TestOverlappingInitializationsOfOneOrTwoNodesCreateOneCluster(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		c := newCluster(seed, nil)
		c.settings.simplifyCluster(&c.scheduler)
		c.settings.nodeRoles = repeatRoles(allRoles, 1+int(seed%2))
		result := c.runScript(func() {
			c.advanceTime(c.drawDuration(time.Microsecond, 220*time.Millisecond))
			added := c.addNode(allRoles)
			c.initializeCluster(added.process, 1+c.random.IntN(len(c.nodes)))
			faultKinds[drawElement(c.random, "slow disk", "crash during a write", "loss")](c, c.nodes[0])
			c.advanceTime(time.Second)
		})
		require.NoError(t, result.Err, "seed %d", seed)
	}
}
