//go:build !linux

package durablefs

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ExchangeFiles is supported only on Linux.
func ExchangeFiles(vfs.File, string, string) error { return errors.ErrUnsupported }
