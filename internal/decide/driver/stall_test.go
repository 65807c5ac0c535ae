package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallMeterCountsOnlyTheLatenessOfAnEnabledTicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newStallMeter()
		time.Sleep(time.Second)
		m.setEnabled(true)
		// The meter's goroutine does not run for this time.
		time.Sleep(stallSampleInterval + 30*time.Millisecond)
		go m.runUntil(t.Context().Done())
		time.Sleep(time.Second)
		require.Equal(t, 30*time.Millisecond, m.takeStallTime())
		require.Zero(t, m.takeStallTime())
	})
}
