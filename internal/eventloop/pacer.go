package eventloop

import (
	"os"
	"time"
)

func readDuration(name string) time.Duration {
	value, _ := time.ParseDuration(os.Getenv(name))
	return value
}

var slope, maxPeriod = readDuration("SLOPE"), readDuration("MAXP")

// pacer spaces the groups of a loop in proportion to its utilization above 10%.
type pacer struct{ sampledAt, sampledBusyTime, period, nextStart time.Duration }

func (p *pacer) getDelay(now, busyTime time.Duration) time.Duration {
	if elapsed := now - p.sampledAt; elapsed >= 50*time.Millisecond {
		utilization := float64(busyTime-p.sampledBusyTime) / float64(elapsed)
		p.period = min(time.Duration((utilization-0.1)*float64(slope)), maxPeriod)
		p.sampledAt, p.sampledBusyTime = now, busyTime
	}
	delay := max(0, p.nextStart-now)
	p.nextStart = now + delay + p.period
	return delay
}
