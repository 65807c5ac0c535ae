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
)

// TuneMergerGC prepares this process to hold the records of a long run, unless
// GOGC is set. The ballast raises the first heap goal. Its pages are never
// touched, so it takes no memory. The returned function undoes both settings.
func TuneMergerGC() (restore func()) {
	if os.Getenv("GOGC") != "" {
		return func() {}
	}
	ballast, previous := make([]byte, mergerBallastBytes), debug.SetGCPercent(mergerGCPercent)
	return func() {
		runtime.KeepAlive(ballast)
		debug.SetGCPercent(previous)
	}
}
