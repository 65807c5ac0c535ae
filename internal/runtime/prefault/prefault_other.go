//go:build !linux

package prefault

// GetAvailableBytes returns 0, because only Linux is supported.
func GetAvailableBytes() int64 { return 0 }

// MapHeap does nothing.
func MapHeap(int) {}

// MapHeapInBackground returns a closed channel.
func MapHeapInBackground(int) <-chan struct{} {
	done := make(chan struct{})
	close(done)
	return done
}
