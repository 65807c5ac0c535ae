package node

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/admin"
)

func TestInterruptedInitializationCreatesNothingAndCanBeRepeated(t *testing.T) {
	first, _ := startTestNode(t, newTestConfig(t))
	interrupted, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, first.Initialize(interrupted, admin.InitRequest{NodeCount: 2, PartitionCount: 1}), context.Canceled)

	config := newTestConfig(t)
	// The seed is an alias, which the initializer must identify.
	config.Seeds = []string{strings.Replace(string(first.Info().ID), "127.0.0.1", "localhost", 1)}
	startTestNode(t, config)
	require.Never(t, first.IsReady, time.Second, testPollInterval)

	require.NoError(t, first.Initialize(t.Context(), admin.InitRequest{NodeCount: 2, PartitionCount: 4}))
	require.Eventually(t, func() bool { return len(first.GetStatus().Partitions) == 4 }, testTimeout, testPollInterval)
}
