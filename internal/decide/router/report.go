package router

import (
	"maps"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// An item's state is reported again after snapshotInterval, plus that much per snapshotIntervalBytes
// of its size. A new owner thus reads the events of about one second, however long the history is.
const (
	snapshotInterval      = 500 * time.Millisecond
	snapshotIntervalBytes = 128 << 10
)

const smoothedReportCount = 5

// reporter collects the next report to the coordinators.
type reporter struct {
	*environment
	network      *network
	isLeaving    bool
	dueAt        time.Duration
	commandCount uint32
	// samples is a reservoir sample of those commands.
	samples        [tagstorev1.MaxRouteSampleCount]routeSample
	forwardedBytes uint64
	appendAddress  string
	// busyTime is the time in batches, stallTime that of RecordStall, and intake has the waits for the router, since the last report at reportedAt.
	busyTime, stallTime, reportedAt time.Duration
	intake                          Timer
	// startedCount and finishedCount count the commands that have entered and left the executor. Like busyFraction, they cover about smoothedReportCount reports.
	busyFraction                float64
	startedCount, finishedCount int
	setWaitCount                uint64
	// canHandOver is set if a successor could start from the state of the last owned item, and isStateShareable if it could from that of the last loaded one.
	canHandOver, isStateShareable bool
	// lastOwnedItem is the route of the latest owned command, so each item is that in proportion to its load.
	lastOwnedItem decide.Item
	// snapshotTimes has the time of the next snapshot by key, until that time.
	snapshotTimes map[uint64]time.Duration
}

type routeSample struct {
	key, linkedKey uint64
	isLinked       bool
}

func (p *reporter) sampleCommand(command *decide.Command, routes *routeChooser) {
	index := p.commandCount
	if p.commandCount++; index >= tagstorev1.MaxRouteSampleCount {
		if index = p.config.Random.Uint32N(max(p.commandCount, 1)); index >= tagstorev1.MaxRouteSampleCount {
			return
		}
	}
	p.samples[index] = routeSample{key: command.Items[command.RouteIndex].Key}
	if linkedIndex := routes.findLinkedItem(command.Items, command.RouteIndex); linkedIndex != noItem {
		p.samples[index].linkedKey, p.samples[index].isLinked = command.Items[linkedIndex].Key, true
	}
}

// queueReports gives each coordinator a copy of the report, if that is due and the last one has left.
func (p *reporter) queueReports() {
	if p.now < p.dueAt && !p.network.needsReport {
		p.output.FlushAt = p.dueAt
		return
	}
	if slices.ContainsFunc(p.network.sessions, func(s *session) bool { return s.isLive() && s.report != nil }) {
		p.output.FlushAt = p.now + pacing.MaxFrameInterval
		return
	}
	p.dueAt, p.network.needsReport = p.now+p.network.getTickInterval(), false
	p.output.FlushAt = p.dueAt
	followed, snapshots := p.network.findCoordinatorSession(), p.takeSnapshots()
	intakeDelay, queueDelay := p.takeDelays()
	for _, gateway := range p.network.coordinators {
		if s := p.network.findSession(gateway); s.isLive() {
			s.report = p.buildReport(intakeDelay, queueDelay)
			if s.report.IsStandby, s.report.Snapshots = s != followed, snapshots; s.table != p.table {
				s.report.Table, s.table = p.table, p.table
			}
		}
	}
	p.commandCount, p.forwardedBytes, p.busyTime, p.stallTime, p.setWaitCount = 0, 0, 0, 0, p.config.Executor.GetSetWaitCount()
}

// takeDelays returns the mean intake, and the wait that a faster member would save. That is none if it would have
// to read the history, or if this one is working off a burst. The executor's queue does not count if the store or a lock causes it.
func (p *reporter) takeDelays() (intakeDelay, delay time.Duration) {
	intakeDelay = p.intake.Total / time.Duration(max(p.intake.Count, 1))
	delay = intakeDelay
	// Answers come in bursts, so one interval says little.
	p.busyFraction += (float64(p.busyTime)/float64(max(p.now-p.reportedAt, pacing.HeartbeatInterval)) - p.busyFraction) / smoothedReportCount
	if isCatchingUp := p.finishedCount > p.startedCount+p.startedCount/10; isCatchingUp || !p.canHandOver {
		delay = 0
	} else if p.busyFraction > 2.0/3 || intakeDelay > pacing.MaxFrameInterval {
		delay += p.config.Executor.GetQueueDelay()
	}
	p.intake, p.reportedAt = Timer{}, p.now
	p.startedCount -= p.startedCount / smoothedReportCount
	p.finishedCount -= p.finishedCount / smoothedReportCount
	return intakeDelay, delay
}

func (p *reporter) buildReport(intakeDelay, queueDelay time.Duration) *tagstorev1.MemberReport {
	report := &tagstorev1.MemberReport{
		OwnerCount: uint32(min(p.config.OwnerCount, tagstorev1.SlotCount)), IsLeaving: p.isLeaving, AppendAddress: p.appendAddress,
		CommandCount: p.commandCount, ForwardedBytes: p.forwardedBytes, TableVersion: p.table.GetVersion(),
		QueueDelayNanoseconds: int64(queueDelay), LockSetWaitCount: uint32(p.config.Executor.GetSetWaitCount() - p.setWaitCount),
		BusyMicroseconds: uint32(p.busyTime.Microseconds()), IntakeMicroseconds: uint32(intakeDelay.Microseconds()),
	}
	if p.isStateShareable {
		report.StallMicroseconds = uint32(min(p.stallTime, time.Hour).Microseconds())
	}
	messages := make([]tagstorev1.RouteSample, min(p.commandCount, tagstorev1.MaxRouteSampleCount))
	for i, sample := range p.samples[:len(messages)] {
		message := &messages[i]
		message.Key = sample.key
		if sample.isLinked {
			message.LinkedKey = new(sample.linkedKey)
		}
		report.Samples = append(report.Samples, message)
	}
	for _, s := range p.network.sessions {
		if s.isLive() && p.network.isGatewayNeeded(s.gateway) {
			report.RoundTrips = append(report.RoundTrips, &tagstorev1.RoundTrip{GatewayId: s.gateway.Id, Nanoseconds: int64(s.roundTrip), ExpectedNanoseconds: int64(s.expectedRoundTrip)})
		}
	}
	return report
}

func (p *reporter) takeSnapshots() []*tagstorev1.StateSnapshot {
	maps.DeleteFunc(p.snapshotTimes, func(_ uint64, due time.Duration) bool { return due <= p.now })
	item := p.lastOwnedItem
	if _, isRecent := p.snapshotTimes[item.Key]; item.Fold == nil || isRecent && !p.isLeaving {
		return nil
	}
	p.lastOwnedItem = decide.Item{}
	snapshot, isLoaded := p.exportSnapshot(item)
	if !isLoaded {
		// The member may still be folding the history, which a successor would start again.
		p.canHandOver = false
		return nil
	}
	p.snapshotTimes[item.Key] = p.now + snapshotInterval + snapshotInterval*time.Duration(len(snapshot.GetData()))/snapshotIntervalBytes
	p.isStateShareable = item.Fold.IsPortable && len(snapshot.GetData()) <= tagstorev1.MaxSnapshotBytes
	if p.canHandOver = p.isStateShareable; snapshot == nil || !p.canHandOver {
		return nil
	}
	return []*tagstorev1.StateSnapshot{snapshot}
}
