package credit

import (
	"math"
	"time"
)

const (
	// A backlog that has grown for OverloadDuration although results arrived is neither a burst nor a stall. minGrowthDuration
	// suffices for one that would take OverloadDuration at the best recent rate. If the cluster has recently served
	// the demand, a machine is slow, which usually ends or is bypassed. slowdownDuration then applies.
	OverloadDuration                    = 2 * time.Second
	minGrowthDuration, slowdownDuration = 500 * time.Millisecond, 10 * time.Second
	// callTimeConstant is so long that the late calls of a paused process stay below minDemandExcess.
	callTimeConstant, resultTimeConstant, peakTimeConstant = 5 * time.Second, time.Second, time.Minute
	minDemandExcess                                        = 1.5
	// SamplePeriod is the usual duration of a BacklogSample. Time beyond maxSampleDuration is taken for a pause of the process.
	SamplePeriod      = 100 * time.Millisecond
	maxSampleDuration = 4 * SamplePeriod
)

// BacklogSample describes the calls of a client during Duration.
type BacklogSample struct {
	Duration time.Duration
	// Length calls waited at its end. CallCount were new, and ResultCount were answered.
	Length, CallCount, ResultCount int
	// HasOverflowed is set if a bound has refused a call, which counts as growth.
	HasOverflowed bool
}

// OverloadDetector tells a client when to refuse calls instead of keeping them. It has no clock.
type OverloadDetector struct {
	// IsOverloaded stays set until no call waits. The next two fields are zero then too.
	IsOverloaded   bool
	peakLength     int
	growthDuration time.Duration
	// The rates are per second. peakResultRate is the highest recent one that has left no backlog.
	callRate, resultRate, peakResultRate float64
}

// HasBacklog reports whether the last sample had one.
func (d *OverloadDetector) HasBacklog() bool { return d.peakLength > 0 }

// ExceedsServedRate reports whether the recent calls, or latestRate per second, are clearly more than the cluster has recently served.
func (d *OverloadDetector) ExceedsServedRate(latestRate float64) bool {
	return max(d.callRate, latestRate) > minDemandExcess*d.peakResultRate
}

// RecordSample updates IsOverloaded.
func (d *OverloadDetector) RecordSample(sample BacklogSample) {
	seconds := max(sample.Duration, SamplePeriod).Seconds()
	decayRate := func(rate float64, count int, timeConstant time.Duration) float64 {
		latest := float64(count) / seconds
		return latest + (rate-latest)*math.Exp(-seconds/timeConstant.Seconds())
	}
	d.callRate, d.resultRate = decayRate(d.callRate, sample.CallCount, callTimeConstant), decayRate(d.resultRate, sample.ResultCount, resultTimeConstant)
	if sample.Length == 0 {
		d.peakResultRate = max(decayRate(d.peakResultRate, 0, peakTimeConstant), d.resultRate)
		d.peakLength, d.growthDuration, d.IsOverloaded = 0, 0, false
		return
	}
	if sample.Length > d.peakLength || sample.HasOverflowed {
		if d.peakLength = sample.Length + sample.Length/64; sample.ResultCount > 0 {
			d.growthDuration += min(sample.Duration, maxSampleDuration)
		}
	}
	requiredDuration, length := OverloadDuration, float64(sample.Length)
	bestRate := max(d.peakResultRate, d.resultRate, float64(sample.ResultCount)/seconds)
	if !d.ExceedsServedRate(0) {
		requiredDuration = slowdownDuration
	} else if length > bestRate*OverloadDuration.Seconds() && length < d.peakResultRate*slowdownDuration.Seconds() {
		// Without the second bound, the few results of a slow start would pass for the capacity.
		requiredDuration = minGrowthDuration
	}
	d.IsOverloaded = d.IsOverloaded || d.growthDuration >= requiredDuration
}
