package driver

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStallMeterCountsOnlyTheLatenessOfAnEnabledTicker(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newStallMeter(func() (busy, stolen time.Duration) { return 0, 0 })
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

func TestStallMeterCountsStolenTimeThatItsTimerMisses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bootTime := time.Now().Add(-time.Hour)
		m := newStallMeter(func() (busy, stolen time.Duration) { return 0, time.Since(bootTime) / 2 })
		go m.runUntil(t.Context().Done())
		for range 2 {
			m.setEnabled(true)
			time.Sleep(time.Second + 2*stallSampleInterval)
			m.setEnabled(false)
			time.Sleep(time.Minute)
			require.Equal(t, 375*time.Millisecond, m.takeStallTime())
		}
	})
}
