package node

import (
	"context"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

func TestRestartedNodeRemembersAnInitializer(t *testing.T) {
	t.Parallel()
	config := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.PeerAddress)
	seed, err := Start(config)
	require.NoError(t, err)
	initializerConfig := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &initializerConfig.PeerAddress)
	initializerConfig.Seeds = []string{string(seed.Info().ID)}
	initializer, err := Start(initializerConfig)
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- initializer.Initialize(ctx, admin.InitRequest{NodeCount: 3, PartitionCount: 1}) }()
	require.Eventually(t, func() bool {
		content, err := os.ReadFile(seed.getPath(identityNames[0]))
		return err == nil && strings.Contains(string(content), string(initializer.Info().ID))
	}, time.Minute, standalonePollInterval)
	cancel()
	require.ErrorIs(t, <-result, context.Canceled)
	require.NoError(t, initializer.Stop())
	require.NoError(t, seed.Stop())

	seed, err = Start(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, seed.Stop()) }()
	require.ErrorContains(t, seed.Initialize(t.Context(), admin.InitRequest{NodeCount: 1, PartitionCount: 1}), "may have created a cluster")
}

func TestRestartedInitializerRemembersItsVoters(t *testing.T) {
	t.Parallel()
	config := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.PeerAddress)
	initializer, err := Start(config)
	require.NoError(t, err)
	absentVoter, err := Start(NewStandaloneConfig(t.TempDir()))
	require.NoError(t, err)
	absentVoter.transport.Close()
	defer func() { require.NoError(t, absentVoter.Stop()) }()
	stored := make(chan error)
	initializer.membership.loop.Post(func() {
		initializer.identity.storeChosenVoters([][]protocol.NodeID{{absentVoter.Info().ID}}, func(err error) { stored <- err })
	})
	require.NoError(t, <-stored)
	require.NoError(t, initializer.Stop())

	initializer, err = Start(config)
	require.NoError(t, err)
	defer func() { require.NoError(t, initializer.Stop()) }()
	require.ErrorContains(t, initializer.Initialize(t.Context(), admin.InitRequest{NodeCount: 1, PartitionCount: 1}), "may have created a cluster with the voters")
}
