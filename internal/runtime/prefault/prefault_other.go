//go:build !linux

package prefault

// GetAvailableBytes returns 0, because only Linux is supported.
func GetAvailableBytes() int64 { return 0 }

// MapHeap does nothing.
func MapHeap(int) {}
