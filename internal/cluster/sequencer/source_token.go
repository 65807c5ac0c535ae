package sequencer

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// A voter removes a replaced source token with its next snapshot. A former voter receives no entries, and must keep its log,
// whose vote the others may still need. So it blanks the token in place. No entry's effect depends on a token, and the
// entry that has replaced it has committed, so the states agree again from that entry on if the node becomes a voter.

// tokenScan is the input of a finished removal.
type tokenScan struct {
	restoreVersion, snapshotIndex uint64
	last                          raftlog.EntryID
}

// removeReplacedTokens leaves a damaged log alone, since its rewrite would look intact.
func (s *Sequencer) removeReplacedTokens() error {
	current, snapshot := s.viewMap, s.log.GetSnapshot()
	if current == nil || current.Restore.Version == 0 || s.isInRoster() || snapshot.Index == 0 || s.log.IsDamaged() || !s.log.CanCompact() {
		return nil
	}
	scan := tokenScan{current.Restore.Version, snapshot.Index, s.log.GetLastEntryID()}
	if scan == s.tokenScan {
		return nil
	}
	s.tokenScan = scan
	clearToken := func(link *protocol.SourceLink) (isCleared bool) {
		if isCleared = link.Token != "" && link.Token != getSourceToken(current); isCleared {
			link.Token = ""
		}
		return isCleared
	}
	// The view does not tell whether a token after its Restore.Version is replaced.
	stored := &state{getTime: s.env.Now}
	if err := stored.restoreSnapshot(snapshot); err != nil {
		return err
	}
	if standby := stored.clusterMap.Restore.Standby; standby != nil && snapshot.Index < current.Restore.Version && clearToken(&standby.Link) {
		s.log.ReplaceSnapshotData(stored.encodeValue(nil, stored))
	}
	return s.log.EditEntries(func(entry *raftpb.Entry) ([]byte, error) {
		data := entry.GetData()
		if entry.GetType() != raftpb.EntryNormal || len(data) == 0 || entry.GetIndex() > current.Restore.Version {
			return nil, nil
		}
		var decoded command
		if err := protocol.Decode(data, &decoded); err != nil {
			return nil, fmt.Errorf("decode entry at index %d: %w", entry.GetIndex(), err)
		}
		if change := decoded.restoreChange; change == nil || change.Standby == nil || change.Standby.Link == nil || !clearToken(change.Standby.Link) {
			return nil, nil
		}
		// A command starts with its version.
		return protocol.EncodeAt(nil, protocol.ClusterVersion(data[0]), &decoded), nil
	})
}

func getSourceToken(clusterMap *protocol.ClusterMap) string {
	if standby := clusterMap.Restore.Standby; standby != nil {
		return standby.Link.Token
	}
	return ""
}
