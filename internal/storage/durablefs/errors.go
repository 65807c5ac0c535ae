package durablefs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
)

var (
	// ErrSyncFailed reports a failed fsync. Linux marks the unwritten pages clean,
	// so a second fsync of the same file would succeed without writing them.
	ErrSyncFailed = errors.New("fsync failed")
	// ErrReadFailed reports an open or a read that says nothing about the stored
	// bytes. It is not damage, and the read may be repeated.
	ErrReadFailed = errors.New("read failed")
)

// IsMissingData reports whether err shows that a file is absent or too short.
func IsMissingData(err error) bool {
	return isAnyOf(err, fs.ErrNotExist, io.EOF, io.ErrUnexpectedEOF)
}

// NewReadFailure returns an error that wraps ErrReadFailed and cause.
func NewReadFailure(cause error) error { return fmt.Errorf("%w: %w", ErrReadFailed, cause) }

// IsDeviceError reports the errors with which Linux answers a bad sector, or a failed
// checksum of the file system. A brief outage of a network disk gives the same ones.
func IsDeviceError(err error) bool { return isAnyOf(err, syscall.EIO, syscall.EBADMSG) }

// IsOutOfSpace reports a full disk or an exhausted quota.
func IsOutOfSpace(err error) bool { return isAnyOf(err, syscall.ENOSPC, syscall.EDQUOT) }

// IsOutOfResources reports an operation that the kernel refused for lack of file
// descriptors or memory, or interrupted. It may be repeated.
func IsOutOfResources(err error) bool {
	return !errors.Is(err, ErrSyncFailed) && isAnyOf(err, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.EAGAIN, syscall.EINTR)
}

func isAnyOf(err error, targets ...error) bool {
	for _, target := range targets {
		if errors.Is(err, target) {
			return true
		}
	}
	return false
}
