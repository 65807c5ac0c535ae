//go:build !unix

package connlimit

import "math"

// GetDescriptorLimit returns the number of files that the process may open.
func GetDescriptorLimit() int { return math.MaxInt32 }
