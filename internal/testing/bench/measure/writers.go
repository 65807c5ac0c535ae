package measure

import (
	"math"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// writerP99Limit is the latency limit of a scenario's open-loop writers.
const writerP99Limit Milliseconds = 150

// WriterFigures are the figures of one writer of a scenario.
type WriterFigures struct {
	Name string `json:"name"`
	// OfferedPerSecond is 0 for a closed loop.
	OfferedPerSecond  float64      `json:"offeredPerSecond"`
	CommitsPerSecond  float64      `json:"commitsPerSecond"`
	AttemptsPerCommit float64      `json:"attemptsPerCommit"`
	Latency           ClassLatency `json:"latency"`
}

// RestartFigures describe the first writer from the first planned restart to the end of the run.
type RestartFigures struct {
	RestartCount     int     `json:"restartCount"`
	StartSecond      int     `json:"startSecond"`
	CommitsPerSecond float64 `json:"commitsPerSecond"`
	// MinCommitsPerSecond is the rate of the worst second.
	MinCommitsPerSecond int64 `json:"minCommitsPerSecond"`
}

func getWriterClass(kind workload.Kind) Class {
	return ClassCount + Class(kind-workload.KindFirstWriter)
}

// SummarizeWriters returns the figures of each writer of the plan's scenario.
func (t *Timeline) SummarizeWriters() (writers []WriterFigures) {
	for index, writer := range t.plan.Writers {
		class := ClassCount + Class(index)
		totals := t.classes[class]
		writers = append(writers, WriterFigures{
			Name: writer.Name, OfferedPerSecond: writer.Share * t.plan.Rate, CommitsPerSecond: t.GetCommitRate(class),
			AttemptsPerCommit: float64(totals.attemptCount) / float64(max(totals.commitCount, 1)), Latency: t.summarizeClass(class),
		})
	}
	return writers
}

// SummarizeRestarts returns the figures of a scenario that restarts workers, without RestartCount.
func (t *Timeline) SummarizeRestarts() *RestartFigures {
	first := int(t.plan.GetRestartOffset(0) / time.Second)
	end := max(int(t.plan.Duration/time.Second), first+1)
	figures := &RestartFigures{StartSecond: first, MinCommitsPerSecond: math.MaxInt64}
	for index := first; index < end; index++ {
		count := t.GetSample(index).HotCommitCount
		figures.CommitsPerSecond += float64(count) / float64(end-first)
		figures.MinCommitsPerSecond = min(figures.MinCommitsPerSecond, count)
	}
	return figures
}
