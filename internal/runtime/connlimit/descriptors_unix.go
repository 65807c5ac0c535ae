//go:build unix

package connlimit

import (
	"math"
	"syscall"
)

// GetDescriptorLimit returns the number of files that the process may open.
func GetDescriptorLimit() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // Fails only for invalid arguments.
	return int(min(limit.Cur, math.MaxInt32))
}
