package durablefs

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// statBlockBytes is the unit of syscall.Stat_t.Blocks.
const statBlockBytes = 512

// MeasureAllocatedBytes returns the space of the file at path, including its preallocation, or 0 if that is unknown.
func MeasureAllocatedBytes(fs vfs.FS, path string) int64 {
	if info, err := fs.Stat(path); err == nil {
		if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
			return status.Blocks * statBlockBytes
		}
	}
	return 0
}
