// Package bulk keeps the work of large reads from taking every core of the process.
//
// Go has no priorities, and polls the network only on an idle core or every 10 ms. While scans,
// decoders and encoders fill all cores, each hop of a small request waits that long, and then
// behind their run queues. See journal/long-lookups.md.
package bulk

import (
	"runtime"
	"time"
)

// stallTimeout frees the slot of work that is waiting for the disk.
const stallTimeout = 50 * time.Millisecond

var slots = make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))

// Run calls work, which should take a few milliseconds, once less than half of the cores do
// such work. Callers proceed in the order of their arrival. work must not call Run.
func Run(work func()) {
	slots <- struct{}{}
	stall := time.AfterFunc(stallTimeout, func() { <-slots })
	if work(); stall.Stop() {
		<-slots
	}
}
