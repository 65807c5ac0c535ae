package balance

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLaneLoadShowsInOneRound(t *testing.T) {
	var meter loadMeter
	meter.addSample(RoundInterval*6/10, 0, RoundInterval)
	require.Greater(t, meter.utilization, busyUtilization)
	require.Zero(t, meter.saturatedRoundCount)
	meter.addSample(meter.laneTime+RoundInterval, 0, 2*RoundInterval)
	require.Equal(t, 1, meter.saturatedRoundCount)
}

func TestMachineLoadCountsFromTheSecondSample(t *testing.T) {
	var meter loadMeter
	meter.addSample(0, time.Hour, RoundInterval)
	require.Zero(t, meter.utilization)
	meter.addSample(0, time.Hour+RoundInterval, 2*RoundInterval)
	require.Equal(t, 1, meter.saturatedRoundCount)
}

func TestOnlyAGatewayFarBusierThanOthersSheds(t *testing.T) {
	for name, test := range map[string]struct {
		load                 loadMeter
		others               protocol.Utilization
		isShedding, expected bool
	}{
		"saturated alone":     {loadMeter{utilization: 850, saturatedRoundCount: 2}, 600, false, true},
		"for one round":       {loadMeter{utilization: 850, saturatedRoundCount: 1}, 600, false, false},
		"all are saturated":   {loadMeter{utilization: 850, saturatedRoundCount: 9}, 800, false, false},
		"lowered by shedding": {loadMeter{utilization: 550}, 600, true, true},
		"fast again":          {loadMeter{utilization: 400}, 500, true, false},
		"others saturate":     {loadMeter{utilization: 550}, 800, true, false},
	} {
		table := slices.Repeat([]protocol.GatewayLoad{{Utilization: test.others}}, 8)
		require.Equal(t, test.expected, shouldShed(&test.load, table, test.isShedding), name)
	}
}
