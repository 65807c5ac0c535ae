package durablefs

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ExchangeFiles atomically swaps the names of two files in directory. It does not sync.
func ExchangeFiles(directory vfs.File, firstName, secondName string) error {
	descriptor := int(directory.Fd())
	return unix.Renameat2(descriptor, firstName, descriptor, secondName, unix.RENAME_EXCHANGE)
}
