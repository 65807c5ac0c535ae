package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestSoleClientMovesOnlyWhenIdleOrSaturated(t *testing.T) {
	for name, test := range map[string]struct {
		source            protocol.LoadReport
		expectedMoveCount int
	}{
		"idle on a slower machine":         {protocol.LoadReport{BenchmarkTime: 150}, 1},
		"idle on a similar machine":        {protocol.LoadReport{BenchmarkTime: 120}, 0},
		"busy on a slower machine":         {protocol.LoadReport{BenchmarkTime: 150, Utilization: 400}, 0},
		"saturated":                        {protocol.LoadReport{BenchmarkTime: 100, Utilization: 400, IsSaturated: true}, 1},
		"saturated on the fastest machine": {protocol.LoadReport{BenchmarkTime: 50, Utilization: 400, IsSaturated: true}, 0},
	} {
		b := New(machinetest.NewEnvironment(protocol.Address{Node: "leader"}, 1), Config{})
		test.source.SoleClientID = 7
		b.peers["source"], b.peers["unused"] = &peer{report: test.source}, &peer{report: protocol.LoadReport{BenchmarkTime: 100}}
		source := &plannedGateway{GatewayLoad: protocol.GatewayLoad{Node: "source", ClientCount: 1, Utilization: test.source.Utilization}}
		b.relocateClient([]*plannedGateway{source, {GatewayLoad: protocol.GatewayLoad{Node: "unused"}}})
		require.Len(t, source.moves, test.expectedMoveCount, name)
	}
}

func TestSaturationMustLast(t *testing.T) {
	var meter saturationMeter
	for round := 1; round <= delaySampleCount; round++ {
		now := time.Duration(round) * RoundInterval
		require.Equal(t, round == delaySampleCount, meter.addSample(now, now))
	}
	require.False(t, meter.addSample(meter.busyTime, meter.measuredAt+RoundInterval))
}
