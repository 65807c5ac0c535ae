package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func runCapturedCommand(t *testing.T, server *apitest.Server, output, errorOutput io.Writer, arguments ...string) error {
	command := newRootCommand()
	command.SetArgs(append(arguments, "--endpoints", server.GRPCAddress))
	command.SetOut(output)
	command.SetErr(errorOutput)
	return command.ExecuteContext(t.Context())
}

func TestStatusFailsOnlyWhileTheClusterIsUnavailable(t *testing.T) {
	for _, health := range []dcb.Health{dcb.HealthHealthy, dcb.HealthDegraded, dcb.HealthUnavailable} {
		server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{GetStatus: func() dcb.Status { return dcb.Status{Health: health} }})
		for _, flag := range []string{"--json", "--json=false"} {
			var output strings.Builder
			err := runCapturedCommand(t, server, &output, io.Discard, "status", flag)
			require.Equal(t, health == dcb.HealthUnavailable, err != nil, "%s: %v", health, err)
			require.Contains(t, output.String(), health)
		}
	}
}

func TestReadPrintsAPositionThatAppendAccepts(t *testing.T) {
	for expected, histories := range map[string]dcb.Histories{"1": nil, "1@restored": {{ClusterID: "source", ForkPosition: 1}}} {
		server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{
			GetStatus:    func() dcb.Status { return dcb.Status{ClusterID: "restored"} },
			GetHistories: func() (dcb.Histories, uint64, bool) { return histories, 1, true },
		})
		var errorOutput strings.Builder
		require.NoError(t, runCapturedCommand(t, server, io.Discard, io.Discard, "append", "--type", "Sold"))
		require.NoError(t, runCapturedCommand(t, server, io.Discard, &errorOutput, "read"))
		require.Equal(t, "position "+expected+"\n", errorOutput.String())
		require.NoError(t, runCapturedCommand(t, server, io.Discard, io.Discard, "append", "--type", "Sold", "--fail-if-type", "Sold", "--after", expected))
	}
}
