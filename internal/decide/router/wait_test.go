package router

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestEndedCallIsAnsweredBehindALongQueue(t *testing.T) {
	const sweepCount = 8
	f := newFixture(t)
	f.receiveFrame(&tagstorev1.GatewayFrame{LeftSessionIds: []uint64{peerSessionID}})
	for range sweepCount*maxSweepCount - 1 {
		f.submitCommand(t.Context(), "waiting")
	}
	ctx, cancel := context.WithCancel(t.Context())
	command := f.submitCommand(ctx, "canceled")
	cancel()
	for range sweepCount {
		f.forwarder.dropCommands(maxSweepCount, func(queued *decide.Command) error { return queued.Call.Err() })
	}
	require.ErrorIs(t, command.Answer.Err, context.Canceled)
}
