package bench

import (
	"os"
	"runtime"
	"runtime/debug"
)

// The merging process keeps gigabytes that have no pointers, so frequent
// collections cost it little. Client processes run with the default collector.
const (
	mergerGCPercent    = 10
	mergerBallastBytes = 1280 << 20
	// A share keeps no records. Its follower faults in a tenth of the ballast's size while the workers beside it start.
	shareBallastBytes = 160 << 20
)

// TuneMergerGC prepares this process to hold the records of a long run, unless
// GOGC is set. The ballast raises the first heap goal. Its pages are never
// touched, so it takes no memory. The returned function undoes both settings.
func TuneMergerGC() (restore func()) { return tuneGC(mergerBallastBytes) }

// TuneShareGC is TuneMergerGC for a process that calls RunShare.
func TuneShareGC() (restore func()) { return tuneGC(shareBallastBytes) }

func tuneGC(ballastBytes int) (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ballast, previous := make([]byte, ballastBytes), debug.SetGCPercent(mergerGCPercent)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(previous)
	}
}
