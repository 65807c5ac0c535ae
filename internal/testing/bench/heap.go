package bench

import (
	"os"
	"runtime"
	"runtime/debug"

	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// A worker allocates fast and keeps little, so it trades memory for fewer
// collections. The merging process keeps gigabytes that have no pointers, so
// frequent collections cost it little.
const (
	workerGCPercent         = 100
	workerBallastBytes      = 96 << 20
	totalWorkerBallastBytes = 3 << 30
	mergerGCPercent         = 10
	mergerBallastBytes      = 1280 << 20
	// operationBytes is roughly what a worker allocates per operation.
	operationBytes = 5 << 10
)

// tuneGC sets the GC percentage, unless GOGC is set, and allocates a
// ballast that raises the first heap goal. Its pages are never touched, so it
// takes no memory. The returned function undoes both.
func tuneGC(percent, ballastBytes int) (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ballast, previous := make([]byte, ballastBytes), debug.SetGCPercent(percent)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(previous)
	}
}

// TuneMergerGC prepares this process to hold the records of a long run.
func TuneMergerGC() (restore func()) { return tuneGC(mergerGCPercent, mergerBallastBytes) }

// tuneWorkerGC also maps the heap that the first second of the run will use, as
// a process that has been running for a while would have. See journal/load-generator.md.
func tuneWorkerGC(parameters workload.Parameters) (restore func()) {
	ballastBytes := int(min(workerBallastBytes, totalWorkerBallastBytes/int64(parameters.ProcessCount)))
	restore = tuneGC(workerGCPercent, ballastBytes)
	garbage := make([]byte, int(min(float64(ballastBytes), operationBytes*parameters.Rate/float64(parameters.ProcessCount))))
	for offset := 0; offset < len(garbage); offset += os.Getpagesize() {
		garbage[offset] = 1
	}
	runtime.GC()
	return restore
}
