package driver

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	core "github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// monitor collects what status and metrics show of one member. It is safe for concurrent use.
// Its reports bypass the loop and the routing sessions, since those stop in the stalls that it must show.
type monitor struct {
	committedCount, refusedCount, failedCount atomic.Uint32
	isOwner                                   atomic.Bool
	// sampled is the one call that is being timed. The next call after its answer
	// replaces it, so the sample moves quickly past fast calls and stays on a stalled one.
	sampled atomic.Pointer[core.Command]

	// mutex guards the fields below, and changes of sampled.
	mutex         sync.Mutex
	sampledAt     time.Time
	maxDelay      time.Duration
	lockWaitCount uint32
	lockWait      time.Duration
	lastError     error
}

func (m *monitor) recordCall(command *core.Command) {
	if m.sampled.Load() != nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampled.CompareAndSwap(nil, command) {
		m.sampledAt = time.Now()
	}
}

func (m *monitor) recordAnswer(command *core.Command, verdict core.Verdict, err error) {
	switch verdict {
	case core.Committed, core.Repeated:
		m.committedCount.Add(1)
	case core.Refused, core.KeyReused:
		m.refusedCount.Add(1)
	case core.Failed, core.TokenOutdated:
		m.recordFailure(err)
	}
	if m.sampled.Load() == command {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.maxDelay = max(m.maxDelay, time.Since(m.sampledAt))
		m.sampled.Store(nil)
	}
}

func (m *monitor) recordFailure(err error) {
	m.failedCount.Add(1)
	m.recordError(err)
}

// recordError keeps the first error of each report, since later ones are often its consequences.
func (m *monitor) recordError(err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lastError == nil {
		m.lastError = err
	}
}

func (m *monitor) recordLockWait(duration time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.lockWaitCount, m.lockWait = m.lockWaitCount+1, m.lockWait+duration
}

// takeReport returns the measurements since its last call.
func (m *monitor) takeReport() *tagstorev1.ReportDeciderRequest {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.sampled.Load() != nil {
		m.maxDelay = max(m.maxDelay, time.Since(m.sampledAt))
	}
	report := &tagstorev1.ReportDeciderRequest{
		IsOwner: m.isOwner.Load(), QueueDelayMicroseconds: uint64(m.maxDelay.Microseconds()),
		CommittedCount: m.committedCount.Swap(0), RefusedCount: m.refusedCount.Swap(0), FailedCount: m.failedCount.Swap(0),
		LockWaitCount: m.lockWaitCount, LockWaitMicroseconds: uint64(m.lockWait.Microseconds()),
	}
	if m.lastError != nil {
		report.LastError = truncateText(m.lastError.Error())
	}
	m.maxDelay, m.lockWaitCount, m.lockWait, m.lastError = 0, 0, 0, nil
	return report
}

func truncateText(text string) string {
	return strings.ToValidUTF8(text[:min(len(text), tagstorev1.MaxDeciderReportTextBytes)], "?")
}

// sendReports runs until the loop has stopped, and then closes d.stopped.
func (d *Driver) sendReports() {
	defer close(d.stopped)
	hostName, _ := os.Hostname() // The process ID alone is still of use.
	memberID, memberName := rand.Uint64(), cmp.Or(d.config.WorkerAddress, fmt.Sprintf("%s/%d", hostName, os.Getpid()))
	sender := reportSender{send: d.sendReport}
	var dueAt time.Time
	var previous *tagstorev1.ReportDeciderRequest
	for ticks := time.Tick(tagstorev1.DeciderReportInterval); ; {
		select {
		case <-ticks:
		case <-d.lifetime.Done():
		}
		hasStopped := d.lifetime.Err() != nil
		report := d.monitor.takeReport()
		report.Decider, report.Version, report.HasStopped = truncateText(d.config.Name), truncateText(d.config.Version), hasStopped
		report.MemberId, report.MemberName, report.IsWorker = memberID, truncateText(memberName), d.config.WorkerAddress != ""
		report.PendingCount = uint32(d.callCount.Load())
		if hasStopped {
			sender.sendToGateway(context.Background(), lingerTimeout, d.client.CurrentGateway(), report)
			return
		}
		if !report.IsIdle() || !previous.IsIdle() || report.IsOwner != previous.GetIsOwner() || time.Now().After(dueAt) {
			previous, dueAt = report, time.Now().Add(report.GetInterval())
			sender.sendToGateway(d.lifetime, tagstorev1.DeciderReportInterval, d.client.CurrentGateway(), report)
		}
	}
}

// reportSender keeps a member listed at one gateway, since status adds up the members of all.
type reportSender struct {
	send func(ctx context.Context, timeout time.Duration, address string, report *tagstorev1.ReportDeciderRequest)
	// lastAddress is empty until the first report.
	lastAddress string
}

// sendToGateway does nothing if address is empty.
func (s *reportSender) sendToGateway(ctx context.Context, timeout time.Duration, address string, report *tagstorev1.ReportDeciderRequest) {
	if address == "" {
		return
	}
	if s.lastAddress != "" && s.lastAddress != address {
		s.send(ctx, lingerTimeout, s.lastAddress, &tagstorev1.ReportDeciderRequest{Decider: report.Decider, MemberId: report.MemberId, HasStopped: true})
	}
	s.lastAddress = address
	s.send(ctx, timeout, address, report)
}

// sendReport drops a report that no gateway takes. Status then shows the cluster's own problem.
func (d *Driver) sendReport(ctx context.Context, timeout time.Duration, address string, report *tagstorev1.ReportDeciderRequest) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if connection, err := d.client.Connection(address); err == nil {
		_, _ = tagstorev1.NewMonitoringClient(connection).ReportDecider(ctx, report)
	}
}
