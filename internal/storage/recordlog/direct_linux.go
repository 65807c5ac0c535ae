package recordlog

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// enableDirectWrites makes writes to file bypass the page cache. A file system
// without O_DIRECT refuses the flag, and its writes stay buffered.
func enableDirectWrites(file vfs.File) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_, _ = unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	}
}
