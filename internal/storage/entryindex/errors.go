package entryindex

import (
	"errors"
	"fmt"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// AllPartitions stands for every partition, and for the tag lists that they share.
const AllPartitions = -1

// DamageError reports a file that is missing, truncated or corrupt. The caller passes Partition,
// which may be AllPartitions, to DropPartition, and applies its entries again from position 0.
type DamageError struct {
	Partition int
	Cause     error
}

func (e *DamageError) Error() string {
	if e.Partition == AllPartitions {
		return fmt.Sprintf("index is damaged: %v", e.Cause)
	}
	return fmt.Sprintf("index of partition %d is damaged: %v", e.Partition, e.Cause)
}

// Unwrap returns Cause.
func (e *DamageError) Unwrap() error { return e.Cause }

func newDamageError(partition int, format string, arguments ...any) error {
	return &DamageError{partition, fmt.Errorf(format, arguments...)}
}

// recoverDamage must be deferred. The decoders rely on the checksums and on the bounds checks of the language,
// so a malformed unit with a valid checksum causes a runtime error. As damage it costs a rebuild, instead of every later start.
func recoverDamage(err *error, partition int) {
	switch cause := recover().(type) {
	case nil:
	case runtime.Error:
		*err = newDamageError(partition, "a file is malformed: %w", cause)
	default:
		panic(cause)
	}
}

func isDamage(err error) bool {
	_, ok := errors.AsType[*DamageError](err)
	return ok
}

// ReadError reports a failed open or read that says nothing about the stored bytes. It wraps durablefs.ErrReadFailed.
type ReadError struct {
	Partition      int
	path           string
	offset, length int
	cause          error
}

func (e *ReadError) Error() string { return e.Unwrap().Error() }

// Unwrap returns the cause, with the path.
func (e *ReadError) Unwrap() error {
	return durablefs.NewReadFailure(fmt.Errorf("%s: %w", e.path, e.cause))
}

// Repeat returns the error of another attempt. It is safe on any goroutine.
func (e *ReadError) Repeat(fs vfs.FS) error {
	file, err := fs.Open(e.path)
	if err != nil {
		return err
	}
	_, err = file.ReadAt(make([]byte, e.length), int64(e.offset))
	return errors.Join(err, file.Close())
}

func classifyReadError(failure ReadError) error {
	if durablefs.IsMissingData(failure.cause) {
		return newDamageError(failure.Partition, "%s: %w", failure.path, failure.cause)
	}
	return &failure
}

var (
	errWorkLimit   = errors.New("lookup needs more than the remaining work of its searcher")
	errJobCanceled = errors.New("index job was canceled")
	errJobNotRun   = errors.New("index job was finished without having run")
)
