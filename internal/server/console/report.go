package console

import (
	"time"

	dto "github.com/prometheus/client_model/go"

	"github.com/wildgate/tagstore/dcb"
)

// report is one node's state. Its counters are cumulative since
// StartTimeSeconds; the browser derives rates from consecutive reports.
type report struct {
	Node string `json:"node"`
	// Error is set, and the fields below are zero, if the node gave no report.
	Error string `json:"error,omitempty"`

	SampleTimeSeconds    float64      `json:"sampleTimeSeconds"`
	StartTimeSeconds     float64      `json:"startTimeSeconds"`
	InDoubtCount         int          `json:"inDoubtCount"`
	OldestInDoubtSeconds float64      `json:"oldestInDoubtSeconds"`
	HotTags              []dcb.HotTag `json:"hotTags,omitempty"`
	DiskBytes            float64      `json:"diskBytes"`
	MemoryBytes          float64      `json:"memoryBytes"`
	// RequestCounts is keyed by "operation/code".
	RequestCounts map[string]float64 `json:"requestCounts"`
	// Latencies is keyed by operation.
	Latencies map[string]histogram `json:"latencies"`
}

type histogram struct {
	// Count also includes the requests slower than the last bucket.
	Count   uint64          `json:"count"`
	Buckets []latencyBucket `json:"buckets"`
}

// latencyBucket counts the requests that took at most UpperBoundSeconds.
type latencyBucket struct {
	UpperBoundSeconds float64 `json:"upperBoundSeconds"`
	Count             uint64  `json:"count"`
}

func (c *Console) buildReport(status *dcb.Status) report {
	families, err := c.config.Metrics.Gather()
	if err != nil {
		return report{Node: status.Node, Error: err.Error()}
	}
	built := report{
		Node:                 status.Node,
		SampleTimeSeconds:    float64(time.Now().UnixMilli()) / 1000,
		InDoubtCount:         status.InDoubtCount,
		OldestInDoubtSeconds: status.OldestInDoubtSeconds,
		HotTags:              status.HotTags,
		RequestCounts:        map[string]float64{},
		Latencies:            map[string]histogram{},
	}
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			built.addMetric(family.GetName(), metric)
		}
	}
	return built
}

func (r *report) addMetric(name string, metric *dto.Metric) {
	gauge := metric.GetGauge().GetValue()
	switch name {
	case "process_start_time_seconds":
		r.StartTimeSeconds = gauge
	case "process_resident_memory_bytes":
		r.MemoryBytes = gauge
	case "tagstore_disk_allocated_bytes":
		r.DiskBytes = gauge
	case "tagstore_requests_total":
		r.RequestCounts[getLabel(metric, "operation")+"/"+getLabel(metric, "code")] = metric.GetCounter().GetValue()
	case "tagstore_request_duration_seconds":
		latency := histogram{Count: metric.GetHistogram().GetSampleCount()}
		for _, bucket := range metric.GetHistogram().GetBucket() {
			latency.Buckets = append(latency.Buckets, latencyBucket{bucket.GetUpperBound(), bucket.GetCumulativeCount()})
		}
		r.Latencies[getLabel(metric, "operation")] = latency
	}
}

func getLabel(metric *dto.Metric, name string) string {
	for _, label := range metric.GetLabel() {
		if label.GetName() == name {
			return label.GetValue()
		}
	}
	return ""
}
