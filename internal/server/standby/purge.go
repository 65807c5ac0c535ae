package standby

import (
	"context"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

// An erasure without matches has no tombstone that a standby could copy. But a standby also stores appends that never commit,
// such as those of a second copier, so it repeats the purges of its source. A restarted gateway repeats the latest one again.

// sourcePurge identifies a purge of the source.
type sourcePurge struct {
	sourceID string
	version  uint64
}

// repeatPurges returns when ctx has ended.
func (s *session) repeatPurges(ctx context.Context) {
	for waitFor(ctx, statePollInterval) == nil {
		var latest, repeated sourcePurge
		s.updateLocked(func() { latest, repeated = sourcePurge{s.source.clusterID, s.sourcePurgeVersion}, s.repeatedPurge })
		if latest.version == 0 || latest == repeated || !s.isFirstCopier() {
			continue
		}
		if _, err := backend.Await(ctx, s.config.Archive.SubmitPurges, backend.PurgeOptions{AllowsReadOnly: true}, dcb.CodeUnavailable); err == nil {
			s.updateLocked(func() { s.repeatedPurge = latest })
		}
	}
}
