package replica

import (
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Only missing bytes and a failed checksum are damage. Any other failed read is
// repeated. A failed write is repeated if it lacked space, file descriptors or
// memory, and otherwise stops the node. Neither removes a file.

const (
	// deviceFailureTimeout separates an outage of the device from a bad sector, or from
	// a checksum that failed within the file system. Linux reports all three as EIO.
	deviceFailureTimeout = time.Minute
	// startRetryInterval is the pause between two attempts of confirmDeviceFailure.
	startRetryInterval = time.Second
	// diskErrorLogInterval is the least time between two log lines of reportDiskError.
	diskErrorLogInterval = 10 * time.Second
	// diskErrorReportDuration keeps an error in the status until the next attempt.
	diskErrorReportDuration = 2 * time.Second
)

// diskErrorReporter tells the operator of the failed operations that are repeated.
type diskErrorReporter struct {
	*nodeState

	latest                  error
	reportedUntil, logDueAt time.Duration
}

// deviceFailure tracks the attempts of one read that is repeated until it succeeds.
type deviceFailure struct {
	// deadline is 0 unless the latest attempt ended with a device error.
	deadline time.Duration
}

// escalateError takes the result of each attempt. It returns err, or an error of
// damage once the device has failed every attempt for deviceFailureTimeout.
func (f *deviceFailure) escalateError(err error, now time.Duration) error {
	switch {
	case !errors.Is(err, durablefs.ErrReadFailed) || !durablefs.IsDeviceError(err):
		f.deadline = 0
	case f.deadline == 0:
		f.deadline = now + deviceFailureTimeout
	case now >= f.deadline:
		return fmt.Errorf("unreadable for %s: %s", deviceFailureTimeout, err.Error())
	}
	return err
}

func (f *deviceFailure) isPending() bool { return f.deadline != 0 }

// confirmDeviceFailure blocks a start while it repeats read, until that ends without a device error or has failed
// for deviceFailureTimeout. Without Config.Sleep it makes one attempt. It is safe on any goroutine.
func (n *nodeState) confirmDeviceFailure(read func() error) (isPermanent bool, err error) {
	for elapsed := time.Duration(0); ; elapsed += startRetryInterval {
		if err = read(); err == nil || !durablefs.IsDeviceError(err) || n.config.Sleep == nil {
			return false, err
		}
		if elapsed >= deviceFailureTimeout {
			return true, err
		}
		if elapsed%diskErrorLogInterval == 0 {
			n.env.Logger().Warn("a read that the start needs failed and will be repeated", "error", err, "remaining", deviceFailureTimeout-elapsed)
		}
		n.config.Sleep(startRetryInterval)
	}
}

// reportDiskError notes a failed operation that will be repeated.
func (d *diskErrorReporter) reportDiskError(err error) {
	d.env.Probe("replica.disk_operation_repeated")
	d.latest, d.reportedUntil = err, d.now+diskErrorReportDuration
	if d.isDue(&d.logDueAt, diskErrorLogInterval) {
		d.env.Logger().Warn("a disk operation failed and will be repeated", "error", err)
	}
}

func (d *diskErrorReporter) listDiskErrorProblems(hasDeviceFailure bool) []dcb.Problem {
	if d.env.Now() >= d.reportedUntil && !hasDeviceFailure {
		return nil
	}
	return []dcb.Problem{{
		Description: fmt.Sprintf("disk operations fail and are being repeated: %v", d.latest),
		Action:      "check the limit on open files, the memory, the permissions and the disk",
	}}
}

// handleWriteError takes the error of a write to the log, a patch or the checkpoint.
// It stops the node unless the write may be repeated.
func (d *diskErrorReporter) handleWriteError(err error) {
	if durablefs.IsOutOfResources(err) {
		d.reportDiskError(err)
	} else if !errors.Is(err, recordlog.ErrDiskFull) {
		d.failNode(err)
	}
}
