package blockstore

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Missing bytes, a failed checksum and a device error are damage in the log, whose repair only appends. Any other failed read
// is repeated. A failed write is repeated, unless it is an fsync or a write of the log that lacks neither space nor descriptors.

const (
	// deviceFailureTimeout separates an outage of the device from a bad sector, where a wrong guess costs a rebuild.
	deviceFailureTimeout = time.Minute
	// deviceRetryInterval separates two attempts of such a read.
	deviceRetryInterval = time.Second
	// diskErrorLogInterval is the least time between two log lines of reportDiskError.
	diskErrorLogInterval = 10 * time.Second
	// diskErrorReportDuration keeps an error in the status until the next attempt.
	diskErrorReportDuration = 2 * time.Second
	// maxFailedAddresses bounds the reports that wait for the auditor. The scrub finds the others.
	maxFailedAddresses = 64
)

// addressError is the failure of a read of the log.
type addressError struct {
	address uint64
	cause   error
}

func (e *addressError) Error() string { return fmt.Sprintf("log address %d: %v", e.address, e.cause) }

// Unwrap returns the cause.
func (e *addressError) Unwrap() error { return e.cause }

// wrapError returns nil for nil.
func (e logExtent) wrapError(cause error) error {
	if cause == nil {
		return nil
	}
	return &addressError{e.address, cause}
}

func isLogDamage(err error) bool {
	return errors.Is(err, recordlog.ErrDamaged) || errors.Is(err, format.ErrCorrupt) || durablefs.IsDeviceError(err)
}

// diskErrors collects the failures of all stages.
type diskErrors struct {
	// failedAddresses lists where reads have found damage, until the auditor takes them.
	failedAddresses []uint64
	// latest is reported until reportedUntil.
	latest                  error
	reportedUntil, logDueAt time.Duration
	// lacksFileSpaceUntil outlasts the next attempt of a flush or a checkpoint that has found no space.
	lacksFileSpaceUntil time.Duration
	// hasReserve is set once this start has created the reserve file.
	hasReserve bool
	freeBytes  uint64
}

// reportReadFailure takes the error of a read of the log.
func (n *node) reportReadFailure(err error) {
	failure, hasAddress := errors.AsType[*addressError](err)
	if failed := &n.disk.failedAddresses; !hasAddress || !isLogDamage(err) {
		n.reportDiskError(err)
	} else if len(*failed) < maxFailedAddresses && !slices.Contains(*failed, failure.address) {
		*failed = append(*failed, failure.address)
	}
}

// reportDiskError takes the error of an operation that will be repeated.
func (n *node) reportDiskError(err error) {
	if errors.Is(err, durablefs.ErrSyncFailed) {
		n.failNode(err)
		return
	}
	n.env.Probe("blockstore.disk_operation_repeated")
	if !durablefs.IsOutOfSpace(err) {
		n.disk.latest, n.disk.reportedUntil = err, n.env.Now()+diskErrorReportDuration
	}
	if n.isDue(&n.disk.logDueAt, diskErrorLogInterval) {
		n.env.Logger().Warn("a disk operation failed and will be repeated", "error", err)
	}
}

// reportWriteFailure is reportDiskError for a file without which memory or the replay would grow.
func (n *node) reportWriteFailure(err error) {
	if n.reportDiskError(err); durablefs.IsOutOfSpace(err) {
		n.env.Probe("blockstore.file_out_of_space")
		n.disk.lacksFileSpaceUntil = n.env.Now() + 4*writeRetryDelay
		n.releaseReserve()
	}
}

func (n *node) listDiskErrorProblems() []dcb.Problem {
	if n.env.Now() >= n.disk.reportedUntil {
		return nil
	}
	return []dcb.Problem{{
		Description: fmt.Sprintf("disk operations fail and are being repeated: %v", n.disk.latest),
		Action:      "check the limit on open files, the memory, the permissions and the disk",
	}}
}

// confirmDeviceFailure blocks a start while it repeats read, until that ends without a device error or has failed for timeout.
// Without Config.Sleep no time passes, so the start ends with the error.
func (n *node) confirmDeviceFailure(timeout time.Duration, read func() error) (isPermanent bool, err error) {
	for elapsed := time.Duration(0); ; elapsed += deviceRetryInterval {
		if err = read(); !durablefs.IsDeviceError(err) || errors.Is(err, durablefs.ErrSyncFailed) {
			return false, err
		}
		if elapsed >= timeout {
			return true, err
		}
		if n.config.Sleep == nil {
			return false, err
		}
		if elapsed%diskErrorLogInterval == 0 {
			n.env.Logger().Warn("a read that the start needs failed and will be repeated", "error", err, "remaining", timeout-elapsed)
		}
		n.config.Sleep(deviceRetryInterval)
	}
}
