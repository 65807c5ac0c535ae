package monitoring

import (
	"unicode/utf8"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Beyond maxLabelCount names, deciders share overflowLabel, since clients choose the names.
const (
	maxLabelCount = 64
	overflowLabel = "(other)"
)

// chooseLabel returns the label of a new decider, for which it creates the totals.
func (r *Registry) chooseLabel(name string) string {
	if len(r.totals) >= maxLabelCount || !utf8.ValidString(name) {
		name = overflowLabel
	}
	if r.totals[name] == nil {
		r.totals[name] = &protocol.DeciderCounts{}
	}
	return name
}

// GetMetrics returns a report for each metric label. Its Counts are the totals since the label appeared.
func (r *Registry) GetMetrics() map[string]*protocol.DeciderReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.advanceTime()
	reports := map[string]*protocol.DeciderReport{}
	for label, totals := range r.totals {
		reports[label] = &protocol.DeciderReport{Counts: *totals}
	}
	for _, d := range r.deciders {
		d.addMembersTo(reports[d.label])
	}
	return reports
}
