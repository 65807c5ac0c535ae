package bench

import (
	"cmp"
	"fmt"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/internal/testing/bench/check"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// followerLagLimit bounds the 99th percentile of the follower's lag.
const followerLagLimit measure.Milliseconds = 1000

// Report is the result of a run. `tagstore bench --help` defines its figures.
type Report struct {
	workload.Parameters
	// OnSaleFigures and StormFigures are set for their workloads.
	*OnSaleFigures
	*StormFigures
	// Writers is set for a scenario, and Restarts if it restarts workers.
	Writers             []measure.WriterFigures `json:"writers,omitempty"`
	Restarts            *measure.RestartFigures `json:"restarts,omitempty"`
	OvertakingCount     uint64                  `json:"overtakingCount"`
	OvertakenBuyerCount uint64                  `json:"overtakenBuyerCount"`
	CommitsPerSecond    float64                 `json:"commitsPerSecond"`
	WithinLatencyLimits bool                    `json:"withinLatencyLimits"`
	check.Violations
	measure.Totals
	Latency     map[measure.Class]measure.ClassLatency `json:"latency"`
	FollowerLag *measure.Latency                       `json:"followerLag,omitempty"`
	PerCommit   Costs                                  `json:"perCommit"`
	Servers     measure.ServerUsage                    `json:"servers"`
	Clients     ClientUsage                            `json:"clients"`
	Hardware    measure.Hardware                       `json:"hardware"`
	Series      []measure.Sample                       `json:"series"`
}

// OnSaleFigures are the figures particular to the on-sale.
type OnSaleFigures struct {
	PurchasesPerSecond      float64 `json:"purchasesPerSecond"`
	HotPurchasesPerSecond   float64 `json:"hotPurchasesPerSecond"`
	OtherPurchasesPerSecond float64 `json:"otherPurchasesPerSecond"`
	AttemptsPerPurchase     float64 `json:"attemptsPerPurchase"`
	HotSeatsSold            int64   `json:"hotSeatsSold"`
	SoldOut                 bool    `json:"soldOut"`
}

// StormFigures are the figures particular to the storm.
type StormFigures struct {
	AttemptsPerSecond          float64 `json:"attemptsPerSecond"`
	LoneWriterCommitsPerSecond float64 `json:"loneWriterCommitsPerSecond"`
	// BystanderP99Ratio is nil if either percentile is infinite or missing.
	BystanderP99Ratio *float64 `json:"bystanderP99Ratio"`
}

// Costs are resources divided by the number of committed events.
type Costs struct {
	ServerCPUMicros    float64 `json:"serverCpuMicros"`
	ClientCPUMicros    float64 `json:"clientCpuMicros"`
	MergerCPUMicros    float64 `json:"mergerCpuMicros"`
	DiskBytes          float64 `json:"diskBytes"`
	DiskWrittenBytes   float64 `json:"diskWrittenBytes"`
	NetworkBytes       float64 `json:"networkBytes"`
	ClientNetworkBytes float64 `json:"clientNetworkBytes"`
}

// ClientUsage sums the worker processes.
type ClientUsage struct {
	CPUSeconds float64 `json:"cpuSeconds"`
	// DecideStages has the stage times of each worker's decider, by worker index.
	DecideStages map[uint16]*decide.Stages `json:"decideStages,omitempty"`
	// Latencies has one element per worker.
	Latencies []measure.Latency `json:"latencies"`
	// MergerCPUSeconds covers the follower and the merging of records.
	MergerCPUSeconds float64 `json:"mergerCpuSeconds"`
	// NetworkBytes is the traffic between the workers and the store, in both directions.
	NetworkBytes uint64 `json:"networkBytes"`
	// PeakMemoryBytes is the largest peak of one worker.
	PeakMemoryBytes uint64                       `json:"peakMemoryBytes"`
	LostWorkerCount int                          `json:"lostWorkerCount"`
	Errors          map[string]record.ErrorCount `json:"errors,omitempty"`
}

// GetFailure returns an error if the run is void or incomplete.
func (r *Report) GetFailure() error {
	switch {
	case r.ViolationCount > 0:
		return fmt.Errorf("the run is void: the answer checks found %d violations", r.ViolationCount)
	case r.Clients.LostWorkerCount > 0:
		return fmt.Errorf("the run is incomplete: %d workers did not deliver all their records", r.Clients.LostWorkerCount)
	default:
		return nil
	}
}

func (r *Report) fillFigures(records *collector, result check.Result) {
	timeline := records.timeline
	r.Totals, r.Latency, r.Series = timeline.Totals, timeline.SummarizeClasses(), timeline.GetSeries()
	r.WithinLatencyLimits = r.FollowerLag == nil || r.FollowerLag.P99 < followerLagLimit
	for _, latency := range r.Latency {
		r.WithinLatencyLimits = r.WithinLatencyLimits && latency.WithinLimits
	}
	r.OvertakingCount, r.OvertakenBuyerCount = result.OvertakingCount, result.OvertakenBuyerCount
	r.fillUsage(records)
	switch r.Workload {
	case workload.OnSale:
		hot, other := timeline.GetCommitRate(measure.HotPurchases), timeline.GetCommitRate(measure.OtherShows)
		r.CommitsPerSecond = hot + other
		r.OnSaleFigures = &OnSaleFigures{
			PurchasesPerSecond: hot + other, HotPurchasesPerSecond: hot, OtherPurchasesPerSecond: other,
			AttemptsPerPurchase: r.divideByCommits(float64(r.AttemptCount)),
			HotSeatsSold:        result.HotSeatsSold, SoldOut: result.HotSeatsSold == records.plan.GetCapacity(workload.HotShow),
		}
	case workload.Storm:
		r.CommitsPerSecond = timeline.GetCommitRate(measure.StormAttempts)
		r.StormFigures = &StormFigures{
			AttemptsPerSecond:          timeline.GetAnswerRate(measure.StormAttempts),
			LoneWriterCommitsPerSecond: timeline.GetCommitRate(measure.LoneWriter),
		}
		calm, storm := r.Latency[measure.CalmUniqueAppends].P99, r.Latency[measure.UniqueAppends].P99
		if calm > 0 && !max(calm, storm).IsInfinite() {
			r.BystanderP99Ratio = new(float64(storm / calm))
		}
	case workload.Unique:
		r.CommitsPerSecond = timeline.GetCommitRate(measure.UniqueAppends)
	case workload.Contention:
		r.fillScenarioFigures(records)
	}
}

func (r *Report) fillScenarioFigures(records *collector) {
	r.Writers = records.timeline.SummarizeWriters()
	for _, writer := range r.Writers {
		r.CommitsPerSecond += writer.CommitsPerSecond
		r.WithinLatencyLimits = r.WithinLatencyLimits && writer.Latency.WithinLimits
	}
	if records.plan.Scenario.Restart == workload.RestartNone {
		return
	}
	r.Restarts = records.timeline.SummarizeRestarts()
	for _, summary := range records.summaries {
		if summary.HasRestarted {
			r.Restarts.RestartCount++
		}
	}
}

func (r *Report) fillUsage(records *collector) {
	clients := &r.Clients
	clients.LostWorkerCount, clients.Errors = len(records.plan.Sources)-len(records.summaries), map[string]record.ErrorCount{}
	clients.DecideStages, clients.Latencies = map[uint16]*decide.Stages{}, records.timeline.SummarizeWorkers()
	for _, summary := range records.summaries {
		if summary.DecideStages != nil {
			clients.DecideStages[summary.Worker] = summary.DecideStages
		}
		clients.CPUSeconds += summary.CPUTime.Seconds()
		clients.NetworkBytes += summary.NetworkBytes
		clients.PeakMemoryBytes = max(clients.PeakMemoryBytes, summary.PeakMemoryBytes)
		for code, added := range summary.Errors {
			sum := clients.Errors[code]
			clients.Errors[code] = record.ErrorCount{Count: sum.Count + added.Count, Example: cmp.Or(sum.Example, added.Example)}
		}
	}
	r.PerCommit = Costs{
		ServerCPUMicros:    r.divideByCommits(r.Servers.CPUSeconds * 1e6),
		ClientCPUMicros:    r.divideByCommits(clients.CPUSeconds * 1e6),
		MergerCPUMicros:    r.divideByCommits(clients.MergerCPUSeconds * 1e6),
		DiskBytes:          r.divideByCommits(r.Servers.DiskBytes),
		DiskWrittenBytes:   r.divideByCommits(r.Servers.DiskWrittenBytes),
		NetworkBytes:       r.divideByCommits(r.Servers.NetworkBytes),
		ClientNetworkBytes: r.divideByCommits(float64(clients.NetworkBytes)),
	}
}

func (r *Report) divideByCommits(total float64) float64 {
	return total / float64(max(r.CommitCount, 1))
}
