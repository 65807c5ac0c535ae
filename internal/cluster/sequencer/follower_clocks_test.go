package sequencer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestThinnedClockSamplesStayLowerBounds(t *testing.T) {
	const lastIndex = 5 * maxClockSamples
	clocks := followerClocks{}
	for index := range uint64(lastIndex + 1) {
		clocks.recordReading(1, index, index, &protocol.ClockReading{Now: time.Duration(index), SavedAt: time.Duration(index)})
	}
	require.LessOrEqual(t, len(clocks[1].samples), maxClockSamples)
	for index := range uint64(lastIndex + 1) {
		age, actualAge := clocks.getAge(index), time.Duration(lastIndex-index)
		require.True(t, min(actualAge, maxClockSamples/2) <= age && age <= actualAge, "index %d has age %d", index, age)
	}
}
