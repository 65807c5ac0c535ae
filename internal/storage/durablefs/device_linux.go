package durablefs

import (
	"os"

	"golang.org/x/sys/unix"
)

func setDirectFlag(descriptor uintptr) error {
	_, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT)
	return err
}

func evictCleanPages(descriptor uintptr) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED))
}
