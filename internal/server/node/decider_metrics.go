package node

import (
	"github.com/prometheus/client_golang/prometheus"
)

func (n *Node) collectDeciderMetrics(sink metricSink) {
	for name, report := range n.deciders.GetMetrics() {
		labels, counts := prometheus.Labels{"decider": name}, report.Counts
		addGauge := func(name, help string, value float64) {
			sink.addMetric(prometheus.GaugeValue, name, help, labels, value)
		}
		addGauge("decider_members", "Processes and workers of a decider that report to this gateway.", float64(report.MemberCount))
		addGauge("decider_owners", "Those members that own items.", float64(report.OwnerCount))
		addGauge("decider_workers", "Those members that use the worker protocol.", float64(report.WorkerCount))
		addGauge("decider_pending_calls", "Unanswered calls of those members.", float64(report.PendingCount))
		addGauge("decider_queue_delay_seconds", "Longest recent wait of a sampled call for its answer.", report.GetQueueDelaySeconds())
		sink.addMetric(prometheus.CounterValue, "decider_lock_waits_total", "Finished lock requests.", labels, float64(counts.LockWaits))
		sink.addMetric(prometheus.CounterValue, "decider_lock_wait_seconds_total", "Time that those requests took.", labels, float64(counts.LockWaitMicroseconds)/1e6)
		for outcome, count := range map[string]uint64{"committed": counts.Committed, "refused": counts.Refused, "failed": counts.Failed} {
			sink.addMetric(prometheus.CounterValue, "decider_calls_total", "Answered calls.", prometheus.Labels{"decider": name, "outcome": outcome}, float64(count))
		}
	}
}
