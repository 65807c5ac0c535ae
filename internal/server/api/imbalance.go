package api

import (
	"sync"
	"time"
)

// Clients choose gateways evenly by count, but the owner of a hot tag sends
// several times as many calls as the others. Its gateway asks those others to
// move. It never asks the owner, since a move cuts the chains in flight.

const (
	rateSampleInterval = time.Second
	// A stream is heavy from heavyCallRate calls per second. One below
	// negligibleCallRate is not worth moving.
	heavyCallRate      = 30_000
	negligibleCallRate = 1_000
)

// imbalanceDetector holds the highest recent rate of a node's Pipeline streams.
type imbalanceDetector struct {
	mutex    sync.Mutex
	peakRate float64
	peakTime time.Time
}

// rateSample counts the calls that one stream has answered since startTime.
type rateSample struct {
	startTime time.Time
	callCount int
}

// checkStream restarts sample once it covers rateSampleInterval, and then
// reports whether a heavy stream has at least twice its rate.
func (d *imbalanceDetector) checkStream(sample *rateSample, now time.Time) (shouldMove bool) {
	elapsed := now.Sub(sample.startTime)
	if elapsed < rateSampleInterval {
		return false
	}
	rate := float64(sample.callCount) / elapsed.Seconds()
	*sample = rateSample{startTime: now}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if rate >= d.peakRate || now.Sub(d.peakTime) > 2*rateSampleInterval {
		d.peakRate, d.peakTime = rate, now
	}
	return rate >= negligibleCallRate && d.peakRate >= max(heavyCallRate, 2*rate)
}
