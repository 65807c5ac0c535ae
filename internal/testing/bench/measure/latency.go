// Package measure turns records and samples into the figures of a benchmark
// report: rates, latency percentiles, resource usage and hardware.
package measure

import (
	"encoding/json"
	"fmt"
	"math"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

// The latency limits of the on-sale.
const (
	P99Limit  = 100 * time.Millisecond
	P999Limit = time.Second
)

// Milliseconds is a latency. It is infinite, and null in JSON, for an
// operation that got no answer.
type Milliseconds float64

// MarshalJSON implements json.Marshaler.
func (m Milliseconds) MarshalJSON() ([]byte, error) {
	if m.IsInfinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(m))
}

// IsInfinite reports whether m stands for no answer.
func (m Milliseconds) IsInfinite() bool { return math.IsInf(float64(m), 1) }

func (m Milliseconds) String() string {
	if m.IsInfinite() {
		return "no answer"
	}
	return fmt.Sprintf("%.1f ms", float64(m))
}

// Latency summarizes a Distribution.
type Latency struct {
	Count int64        `json:"count"`
	P50   Milliseconds `json:"p50Ms"`
	P99   Milliseconds `json:"p99Ms"`
	P999  Milliseconds `json:"p999Ms"`
	Max   Milliseconds `json:"maxMs"`
}

// Distribution accumulates latencies. Percentiles are rounded up by less than
// 1%; the comparison with the limits is exact. The zero value is empty.
type Distribution struct {
	// answered is in microseconds, and nil until the first answer.
	answered *hdrhistogram.Histogram
	// The counts include operations without an answer.
	count, aboveP99Limit, aboveP999Limit int64
}

func (d *Distribution) getHistogram() *hdrhistogram.Histogram {
	if d.answered == nil {
		d.answered = hdrhistogram.New(1, math.MaxUint32, 2)
	}
	return d.answered
}

// AddLatency records one answered operation.
func (d *Distribution) AddLatency(latency time.Duration) {
	// RecordValue fails only outside the range to which the value is clamped.
	_ = d.getHistogram().RecordValue(min(max(latency.Microseconds(), 0), math.MaxUint32))
	d.countLatency(latency)
}

// AddUnanswered records one operation with infinite latency.
func (d *Distribution) AddUnanswered() { d.countLatency(math.MaxInt64) }

func (d *Distribution) countLatency(latency time.Duration) {
	d.count++
	if latency > P99Limit {
		d.aboveP99Limit++
	}
	if latency > P999Limit {
		d.aboveP999Limit++
	}
}

// Merge adds the operations of other.
func (d *Distribution) Merge(other *Distribution) {
	if other.answered != nil {
		d.getHistogram().Merge(other.answered)
	}
	d.count += other.count
	d.aboveP99Limit += other.aboveP99Limit
	d.aboveP999Limit += other.aboveP999Limit
}

// MeetsP99Limit reports whether the 99th percentile is at most P99Limit.
func (d *Distribution) MeetsP99Limit() bool { return d.aboveP99Limit*100 <= d.count }

// MeetsBothLimits also requires that the 99.9th percentile is at most P999Limit.
func (d *Distribution) MeetsBothLimits() bool {
	return d.MeetsP99Limit() && d.aboveP999Limit*1000 <= d.count
}

// getQuantile returns the nearest-rank quantile perMille/1000, or 0 if d is empty.
func (d *Distribution) getQuantile(perMille int64) Milliseconds {
	if d.count == 0 {
		return 0
	}
	rank, answeredCount := (d.count*perMille+999)/1000, d.getHistogram().TotalCount()
	if rank > answeredCount {
		return Milliseconds(math.Inf(1))
	}
	return Milliseconds(d.answered.ValueAtPercentile(100*float64(rank)/float64(answeredCount))) / 1000
}

// GetP99 returns the 99th percentile.
func (d *Distribution) GetP99() Milliseconds { return d.getQuantile(990) }

// Summarize returns the count and percentiles.
func (d *Distribution) Summarize() Latency {
	return Latency{Count: d.count, P50: d.getQuantile(500), P99: d.GetP99(), P999: d.getQuantile(999), Max: d.getQuantile(1000)}
}
