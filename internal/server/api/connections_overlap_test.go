package api_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func TestOverlappingProbesWithoutTokenKeepTheirConnection(t *testing.T) {
	limiter, address, _ := startLimitedServer(t)
	health := connectToHealth(t, address)
	endPrevious := func() {}
	for range 2000 {
		ctx, cancel := context.WithCancel(t.Context())
		stream, err := health.Watch(ctx, &grpc_health_v1.HealthCheckRequest{})
		require.NoError(t, err)
		_, err = stream.Recv()
		require.NoError(t, err)
		endPrevious()
		endPrevious = func() {
			cancel()
			for err == nil {
				_, err = stream.Recv()
			}
			require.Equal(t, codes.Canceled, status.Code(err))
		}
	}
	endPrevious()
	require.Zero(t, limiter.GetStatistics().EvictedCount)
}
