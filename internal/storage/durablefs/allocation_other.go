//go:build !linux

package durablefs

import "github.com/cockroachdb/pebble/v2/vfs"

// MeasureAllocatedBytes returns 0, for unknown. It is supported only on Linux.
func MeasureAllocatedBytes(vfs.FS, string) int64 { return 0 }
