//go:build !linux

package prefault

// populatePages leaves the pages to fault on first use.
func populatePages(_, _ uintptr) {}
