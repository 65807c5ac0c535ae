//go:build !linux

package recordlog

import "github.com/cockroachdb/pebble/v2/vfs"

// enableDirectWrites leaves writes buffered: O_DIRECT is specific to Linux.
func enableDirectWrites(vfs.File) {}
