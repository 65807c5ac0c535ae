// Package prefault maps the Go heap in huge pages before it is used.
//
// A node that goes from idle to peak load touches a gigabyte within a second.
// Each first touch is a page fault in the goroutine that allocated, and those
// goroutines are the event loops. Huge pages also shorten the TLB misses of the
// node's large tables. See journal/storage-performance.md.
package prefault
