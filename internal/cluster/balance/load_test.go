package balance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaneLoadShowsInOneRound(t *testing.T) {
	var meter loadMeter
	meter.addSample(BusyTimes{Lane: RoundInterval * 6 / 10}, 2, RoundInterval)
	require.Greater(t, meter.machine, busyUtilization)
}

func TestMachineLoadCountsFromTheSecondSample(t *testing.T) {
	var meter loadMeter
	meter.addSample(BusyTimes{Machine: time.Hour}, 2, RoundInterval)
	require.Zero(t, meter.machine)
	meter.addSample(BusyTimes{Machine: time.Hour + RoundInterval}, 2, 2*RoundInterval)
	require.Greater(t, meter.machine, overloadUtilization)
}
