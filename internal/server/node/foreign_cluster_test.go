package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/ports"
)

func TestNodeWithTheDataOfAnotherClusterNamesThatCause(t *testing.T) {
	startCluster := func() *Node {
		started, err := StartStandalone(t.Context(), NewStandaloneConfig(t.TempDir()))
		require.NoError(t, err)
		return started
	}
	original, other := startCluster(), startCluster()
	defer func() { require.NoError(t, other.Stop()) }()
	config := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.PeerAddress)
	config.Roles, config.Seeds = []string{"gateway"}, []string{string(original.Info().ID)}
	member, err := Start(config)
	require.NoError(t, err)
	require.Eventually(t, member.IsReady, time.Minute, standalonePollInterval)
	require.NoError(t, member.Stop())
	require.NoError(t, original.Stop())

	config.Seeds = []string{string(other.Info().ID)}
	member, err = Start(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, member.Stop()) }()
	require.EventuallyWithT(t, func(t *assert.CollectT) {
		problems := fmt.Sprint(member.GetStatus().Problems)
		assert.Contains(t, problems, "belongs to cluster "+other.GetStatus().ClusterID)
		assert.NotContains(t, problems, "voters")
	}, time.Minute, standalonePollInterval)
}
