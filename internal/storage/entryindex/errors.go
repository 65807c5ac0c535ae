package entryindex

import (
	"errors"
	"fmt"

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

func isDamage(err error) bool {
	_, ok := errors.AsType[*DamageError](err)
	return ok
}

// classifyReadError takes the error of an open or a read of path.
func classifyReadError(partition int, path string, err error) error {
	if durablefs.IsMissingData(err) {
		return newDamageError(partition, "%s: %w", path, err)
	}
	return durablefs.NewReadFailure(fmt.Errorf("%s: %w", path, err))
}

var (
	errDeclined    = errors.New("query needs more than its MaxPostings in a memtable")
	errJobCanceled = errors.New("index job was canceled")
	errJobNotRun   = errors.New("index job was finished without having run")
)
