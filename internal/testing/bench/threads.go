package bench

import (
	"context"
	"runtime"
	"time"

	"github.com/wildgate/tagstore/internal/testing/bench/measure"
)

const (
	threadSampleInterval = 100 * time.Millisecond
	// A worker adds a thread when its threads are busier than maxThreadLoad. It drops one when
	// the others would have been under minThreadLoad for maxLowLoadSampleCount samples in a row.
	maxThreadLoad, minThreadLoad = 0.8, 0.65
	maxLowLoadSampleCount        = 5
	// An idle worker keeps its threads, since the run may start at any moment.
	maxIdleLoad = 0.02
)

// adaptThreadCount keeps GOMAXPROCS as low as the load allows, until ctx ends. With
// spare threads, each hand-off between goroutines wakes another core, which costs
// a fifth of a worker's CPU time.
func adaptThreadCount(ctx context.Context, maxThreadCount int) {
	ticker := time.NewTicker(threadSampleInterval)
	defer ticker.Stop()
	threadCount, lowLoadSampleCount, sampledAt := maxThreadCount, 0, time.Now()
	previousCPUTime, _ := measure.GetProcessUsage()
	for ctx.Err() == nil {
		<-ticker.C
		cpuTime, _ := measure.GetProcessUsage()
		load := float64(cpuTime-previousCPUTime) / float64(time.Since(sampledAt))
		previousCPUTime, sampledAt = cpuTime, time.Now()
		if lowLoadSampleCount++; load >= minThreadLoad*float64(threadCount-1) || load < maxIdleLoad {
			lowLoadSampleCount = 0
		}
		if load > maxThreadLoad*float64(threadCount) {
			threadCount = min(threadCount+1, maxThreadCount)
		} else if lowLoadSampleCount == maxLowLoadSampleCount {
			threadCount, lowLoadSampleCount = threadCount-1, 0
		}
		runtime.GOMAXPROCS(threadCount)
	}
}
