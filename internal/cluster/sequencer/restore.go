package sequencer

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// This file proposes and applies the changes of protocol.Restore.

func (l *leader) proposeRestoreChange(change *protocol.RestoreChange) {
	changed := l.clusterMap.ApplyRestoreChange(change, l.nextIndex, l.decider.window.Head())
	if changed == l.clusterMap || l.isOverloaded() {
		return
	}
	if !changed.Restore.IsInProgress() && changed.Restore.Standby == nil && (l.clusterMap.Restore.KeepsPositions() || len(changed.Restore.Histories) > 0) {
		l.open.timestamp = l.member.getForkTimestamp()
	}
	l.clusterMap, l.open.restoreChange = changed, change
	if l.proposeCommand(); change.IsPromotion() {
		// No request reaches the fences before the entry is applied, since none can name its map.
		l.decider.fences = newFenceIndex(new(newPromotionFences(&changed.Restore, l.env.Now())))
		l.decider.fences.applied = &l.state.keyFences
	}
}

func (s *state) applyRestoreChange(change *protocol.RestoreChange) {
	if change.ExpectedVersion == repairVersion && change.Histories != nil {
		s.repairHistories(*change.Histories)
		return
	}
	changed := s.clusterMap.ApplyRestoreChange(change, s.applied.Index, s.head)
	if changed != s.clusterMap && change.IsPromotion() {
		s.keyFences = newPromotionFences(&changed.Restore, s.getTime())
	}
	if token := getSourceToken(s.clusterMap); token != "" && token != getSourceToken(changed) {
		s.tokenRemovalIndex = s.applied.Index
	}
	s.clusterMap = changed
}

// newPromotionFences fences every key against the calls that began before a promotion. A standby does not get the fences of its source.
func newPromotionFences(promoted *protocol.Restore, now time.Duration) keyFences {
	return keyFences{floor: fenceGroup{token: dcb.FenceToken{Position: promoted.Position, LogIndex: promoted.Version}, knownAt: now}}
}
