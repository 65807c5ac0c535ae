//go:build !linux

package durablefs

import "errors"

// O_DIRECT and POSIX_FADV_DONTNEED are specific to Linux.

func setDirectFlag(uintptr) error { return errors.ErrUnsupported }

func evictCleanPages(uintptr) error { return nil }
