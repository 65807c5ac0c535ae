package balance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

func TestMainClientLeavesOnlyASaturatedGateway(t *testing.T) {
	for name, test := range map[string]struct {
		source            protocol.LoadReport
		expectedMoveCount int
	}{
		"busy on a slower machine":         {protocol.LoadReport{BenchmarkTime: 150, Utilization: 400}, 0},
		"saturated":                        {protocol.LoadReport{BenchmarkTime: 100, Utilization: 400, SaturatingClientID: 7}, 1},
		"saturated on the fastest machine": {protocol.LoadReport{BenchmarkTime: 50, Utilization: 400, SaturatingClientID: 7}, 0},
	} {
		b := New(machinetest.NewEnvironment(protocol.Address{Node: "leader"}, 1), Config{})
		b.peers["source"], b.peers["unused"] = &peer{report: test.source}, &peer{report: protocol.LoadReport{BenchmarkTime: 100}}
		source := &plannedGateway{GatewayLoad: protocol.GatewayLoad{Node: "source", ClientCount: 1, Utilization: test.source.Utilization}}
		b.relocateClient([]*plannedGateway{source, {GatewayLoad: protocol.GatewayLoad{Node: "unused"}}})
		require.Len(t, source.moves, test.expectedMoveCount, name)
	}
}

func TestLaneLoadShowsInOneRound(t *testing.T) {
	var meter laneMeter
	meter.addSample(RoundInterval*6/10, RoundInterval)
	require.Greater(t, meter.utilization, busyUtilization)
	require.Zero(t, meter.saturatedRoundCount)
	meter.addSample(meter.busyTime+RoundInterval, 2*RoundInterval)
	require.Equal(t, 1, meter.saturatedRoundCount)
}
