//go:build !amd64 && !arm64

package prefetch

// StartLine does nothing on this processor.
func StartLine(uintptr) {}

// StartLinePair does nothing on this processor.
func StartLinePair(uintptr) {}

// StartRange does nothing on this processor.
func StartRange(_, _ uintptr) {}

func startLines([]uintptr) {}
