package router

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An item's state is reported again after snapshotInterval, plus that much per snapshotIntervalBytes
// of its size. A new owner thus reads the events of about one second, however long the history is.
const (
	snapshotInterval      = 500 * time.Millisecond
	snapshotIntervalBytes = 128 << 10
)

// reporter collects the next report to the coordinators.
type reporter struct {
	dueAt        time.Duration
	commandCount uint32
	// samples is a reservoir sample of those commands.
	samples        [tagstorev1.MaxRouteSampleCount]routeSample
	forwardedBytes uint64
	appendAddress  string
	// busyTime is the time in batches since the last report, which left at reportedAt with these totals.
	busyTime, reportedAt time.Duration
	intake               Timer
	// startedCount and finishedCount count the commands that have entered and left the executor since then.
	startedCount, finishedCount int
	setWaitCount                uint64
	// canHandOver is set if a successor could start from the state of the last owned item.
	canHandOver bool
	// lastOwnedItem is the route of the latest owned command, so each item is that in proportion to its load.
	lastOwnedItem decide.Item
	// snapshotTimes has the time of the next snapshot by key, until that time.
	snapshotTimes map[uint64]time.Duration
}

type routeSample struct {
	key, linkedKey uint64
	isLinked       bool
}

// SetAppendAddress names the gateway that takes the appends of this process, which should not be a relay too.
func (r *Router) SetAppendAddress(address string) { r.reporter.appendAddress = address }

func (p *reporter) sampleCommand(command *decide.Command, routes *routeChooser, random *rand.Rand) {
	index := p.commandCount
	if p.commandCount++; index >= tagstorev1.MaxRouteSampleCount {
		if index = random.Uint32N(max(p.commandCount, 1)); index >= tagstorev1.MaxRouteSampleCount {
			return
		}
	}
	p.samples[index] = routeSample{key: command.Items[command.RouteIndex].Key}
	if linkedIndex := routes.findLinkedItem(command.Items, command.RouteIndex); linkedIndex != noItem {
		p.samples[index].linkedKey, p.samples[index].isLinked = command.Items[linkedIndex].Key, true
	}
}

func (r *Router) requestReport() { r.reporter.dueAt = 0 }

// queueReports gives each coordinator a copy of the report, if that is due and the last one has left.
func (r *Router) queueReports(now time.Duration) {
	if now < r.reporter.dueAt {
		r.output.FlushAt = r.reporter.dueAt
		return
	}
	if slices.ContainsFunc(r.sessions, func(s *session) bool { return s.isLive() && s.report != nil }) {
		r.output.FlushAt = now + tagstorev1.RoutingEpoch
		return
	}
	r.reporter.dueAt = now + r.GetTickInterval()
	r.output.FlushAt = r.reporter.dueAt
	followed, snapshots := r.findCoordinatorSession(), r.takeSnapshots(now)
	intakeDelay, queueDelay := r.takeDelays(now)
	for _, gateway := range r.coordinators {
		if s := r.findSession(gateway); s.isLive() {
			s.report = r.buildReport(intakeDelay, queueDelay)
			if s.report.IsStandby, s.report.Snapshots = s != followed, snapshots; s.table != r.table {
				s.report.Table, s.table = r.table, r.table
			}
		}
	}
	r.reporter.commandCount, r.reporter.forwardedBytes, r.reporter.busyTime, r.reporter.setWaitCount = 0, 0, 0, r.config.Executor.GetSetWaitCount()
}

// RecordBusyTime takes time that the host has spent on running commands.
func (r *Router) RecordBusyTime(duration time.Duration) { r.reporter.busyTime += duration }

// takeDelays returns the mean intake, and the wait that a faster member would save. That is none if it would have
// to read the history, or if this one is working off a burst. The executor's queue does not count if the store or a lock causes it.
func (r *Router) takeDelays(now time.Duration) (intakeDelay, delay time.Duration) {
	p, intake := &r.reporter, r.timers.Intake
	intakeDelay = (intake.Total - p.intake.Total) / time.Duration(max(intake.Count-p.intake.Count, 1))
	delay = intakeDelay
	if isCatchingUp := p.finishedCount > p.startedCount+p.startedCount/10; isCatchingUp || !p.canHandOver {
		delay = 0
	} else if p.busyTime > (now-p.reportedAt)*3/4 {
		delay += r.config.Executor.GetQueueDelay()
	}
	p.intake, p.reportedAt, p.startedCount, p.finishedCount = intake, now, 0, 0
	return intakeDelay, delay
}

func (r *Router) buildReport(intakeDelay, queueDelay time.Duration) *tagstorev1.MemberReport {
	p := &r.reporter
	report := &tagstorev1.MemberReport{
		OwnerCount: uint32(min(r.config.OwnerCount, tagstorev1.SlotCount)), IsLeaving: r.isLeaving, AppendAddress: p.appendAddress,
		CommandCount: p.commandCount, ForwardedBytes: p.forwardedBytes, TableVersion: r.table.GetVersion(),
		QueueDelayNanoseconds: int64(queueDelay), LockSetWaitCount: uint32(r.config.Executor.GetSetWaitCount() - p.setWaitCount),
		BusyMicroseconds: uint32(p.busyTime.Microseconds()), IntakeMicroseconds: uint32(intakeDelay.Microseconds()),
	}
	for _, sample := range p.samples[:min(p.commandCount, tagstorev1.MaxRouteSampleCount)] {
		message := &tagstorev1.RouteSample{Key: sample.key}
		if sample.isLinked {
			message.LinkedKey = new(sample.linkedKey)
		}
		report.Samples = append(report.Samples, message)
	}
	for _, s := range r.sessions {
		if s.isLive() && r.isGatewayNeeded(s.gateway) {
			report.RoundTrips = append(report.RoundTrips, &tagstorev1.RoundTrip{GatewayId: s.gateway.Id, Nanoseconds: int64(s.roundTrip)})
		}
	}
	return report
}

func (r *Router) takeSnapshots(now time.Duration) []*tagstorev1.StateSnapshot {
	p := &r.reporter
	maps.DeleteFunc(p.snapshotTimes, func(_ uint64, due time.Duration) bool { return due <= now })
	item := p.lastOwnedItem
	if _, isRecent := p.snapshotTimes[item.Key]; item.Fold == nil || isRecent && !r.isLeaving {
		return nil
	}
	p.lastOwnedItem = decide.Item{}
	snapshot := r.exportSnapshot(item)
	p.snapshotTimes[item.Key] = now + snapshotInterval + snapshotInterval*time.Duration(len(snapshot.GetData()))/snapshotIntervalBytes
	if p.canHandOver = item.Fold.IsPortable && len(snapshot.GetData()) <= tagstorev1.MaxSnapshotBytes; snapshot == nil || !p.canHandOver {
		return nil
	}
	return []*tagstorev1.StateSnapshot{snapshot}
}
