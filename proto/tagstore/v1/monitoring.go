package tagstorev1

import "time"

const (
	// DeciderReportInterval separates the reports of a member that has commands.
	DeciderReportInterval     = time.Second
	idleDeciderReportInterval = 10 * time.Second
	// MaxDeciderReportTextBytes bounds each string of a ReportDeciderRequest.
	MaxDeciderReportTextBytes = 512
)

// IsIdle reports whether the member has had no command since its previous report.
func (r *ReportDeciderRequest) IsIdle() bool {
	return r.GetPendingCount()|r.GetCommittedCount()|r.GetRefusedCount()|r.GetFailedCount()|r.GetLockWaitCount() == 0
}

// GetInterval returns the longest time until the member's next report.
func (r *ReportDeciderRequest) GetInterval() time.Duration {
	if r.IsIdle() {
		return idleDeciderReportInterval
	}
	return DeciderReportInterval
}
