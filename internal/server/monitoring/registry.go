// Package monitoring holds the reports that the members of deciders, and backups, send to one gateway.
// A status merges those of all gateways, and Prometheus sums their metrics.
package monitoring

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/api"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxTokenEntryCount bounds the deciders and members that one token name adds.
	maxTokenEntryCount = 4096
	// A member is forgotten after maxMissedReportCount of its intervals, and a decider after deciderLifetime without reports.
	maxMissedReportCount = 3
	deciderLifetime      = 5 * time.Minute
)

// Registry implements the Monitoring service. It is safe for concurrent use.
type Registry struct {
	tagstorev1.UnimplementedMonitoringServer

	// BackupTimePath is a file in the data directory. Set it before serving.
	BackupTimePath string

	origin time.Time

	// mutex guards the fields below.
	mutex    sync.Mutex
	deciders map[string]*decider
	// entryCounts is keyed by token name, and totals by metric label.
	entryCounts map[string]int
	totals      map[string]*protocol.DeciderCounts
	// second is the time since origin at the last advanceTime.
	second int
}

type decider struct {
	// tokenName sent the first report.
	tokenName, label string
	reportedAt       time.Time
	members          map[memberKey]member
	// seconds has the counts of the window, and of the current second, at their time modulo its length.
	seconds     [protocol.DeciderWindowSeconds + 1]protocol.DeciderCounts
	lastError   string
	lastErrorAt int64
}

type memberKey struct {
	tokenName string
	id        uint64
}

type member struct {
	protocol.DeciderMember
	expiresAt time.Time
}

// NewRegistry returns an empty registry.
func NewRegistry() *Registry {
	return &Registry{origin: time.Now(), deciders: map[string]*decider{}, entryCounts: map[string]int{}, totals: map[string]*protocol.DeciderCounts{}}
}

// ReportDecider implements tagstorev1.MonitoringServer.
func (r *Registry) ReportDecider(ctx context.Context, report *tagstorev1.ReportDeciderRequest) (*tagstorev1.ReportDeciderResponse, error) {
	return &tagstorev1.ReportDeciderResponse{}, tagstorev1.ToGRPCError(r.recordReport(api.GetCallerName(ctx), report))
}

func (r *Registry) recordReport(tokenName string, report *tagstorev1.ReportDeciderRequest) error {
	if size := max(len(report.Decider), len(report.Version), len(report.MemberName), len(report.LastError)); report.Decider == "" || size > tagstorev1.MaxDeciderReportTextBytes {
		return dcb.Errorf(dcb.CodeInvalidArgument, "decider has %d bytes, and the longest string %d; expected a decider, and at most %d bytes each",
			len(report.Decider), size, tagstorev1.MaxDeciderReportTextBytes)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now, key, d := r.advanceTime(), memberKey{tokenName, report.MemberId}, r.deciders[report.Decider]
	if (d == nil || d.members[key].expiresAt.IsZero()) && r.entryCounts[tokenName] >= maxTokenEntryCount {
		return dcb.Errorf(dcb.CodeOverloaded, "token %q has reported %d deciders and members to this gateway, which is the limit", tokenName, maxTokenEntryCount)
	}
	if d == nil {
		d = &decider{tokenName: tokenName, label: r.chooseLabel(report.Decider), members: map[memberKey]member{}}
		r.deciders[report.Decider] = d
		r.entryCounts[tokenName]++
	}
	counts := protocol.DeciderCounts{
		Committed: uint64(report.CommittedCount), Refused: uint64(report.RefusedCount), Failed: uint64(report.FailedCount),
		LockWaits: uint64(report.LockWaitCount), LockWaitMicroseconds: report.LockWaitMicroseconds,
	}
	d.seconds[r.second%len(d.seconds)].Add(counts)
	r.totals[d.label].Add(counts)
	previousCount := len(d.members)
	d.updateMember(key, report, now)
	r.entryCounts[tokenName] += len(d.members) - previousCount
	return nil
}

func (d *decider) updateMember(key memberKey, report *tagstorev1.ReportDeciderRequest, now time.Time) {
	if d.reportedAt = now; report.LastError != "" {
		d.lastError, d.lastErrorAt = report.LastError, now.UnixMicro()
	}
	if report.HasStopped {
		delete(d.members, key)
		return
	}
	d.members[key] = member{expiresAt: now.Add(maxMissedReportCount * report.GetInterval()), DeciderMember: protocol.DeciderMember{
		Name: report.MemberName, Version: report.Version, IsOwner: report.IsOwner, IsWorker: report.IsWorker,
		PendingCount: uint64(report.PendingCount), QueueDelayMicroseconds: report.QueueDelayMicroseconds,
	}}
}

// advanceTime removes what has expired, at most once a second, and returns the time.
func (r *Registry) advanceTime() time.Time {
	now, previous := time.Now(), r.second
	if r.second = int(now.Sub(r.origin) / time.Second); r.second == previous {
		return now
	}
	clear(r.entryCounts)
	for name, d := range r.deciders {
		if now.Sub(d.reportedAt) > deciderLifetime {
			if delete(r.deciders, name); d.label != overflowLabel {
				delete(r.totals, d.label)
			}
			continue
		}
		for second := max(previous, r.second-len(d.seconds)) + 1; second <= r.second; second++ {
			d.seconds[second%len(d.seconds)] = protocol.DeciderCounts{}
		}
		maps.DeleteFunc(d.members, func(_ memberKey, m member) bool { return now.After(m.expiresAt) })
		r.entryCounts[d.tokenName]++
		for key := range d.members {
			r.entryCounts[key.tokenName]++
		}
	}
	return now
}

// ListDeciders returns a report for each decider, in any order.
func (r *Registry) ListDeciders() (reports []protocol.DeciderReport) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime()
	for name, d := range r.deciders {
		report := protocol.DeciderReport{Name: name, LastError: d.lastError, LastErrorAt: d.lastErrorAt}
		for offset := 1; offset < len(d.seconds); offset++ {
			report.Counts.Add(d.seconds[(r.second+offset)%len(d.seconds)])
		}
		d.addMembersTo(&report)
		reports = append(reports, report)
	}
	return reports
}

func (d *decider) addMembersTo(report *protocol.DeciderReport) {
	for _, m := range d.members {
		report.AddMember(m.DeciderMember)
	}
}
