package sequencer

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// After a forced recovery, a leader may lack commits and assign their positions
// again. It must first start a new history, which has another ID for clients.
//
// That leader need not be the forced voter, nor have its vote: a third voter can
// recover from the forced one's report. So the ID of the recovery travels with
// every report and Raft message, and each receiver stores it before it uses the
// message. It is pending until the voter's map lists it, and a voter with a pending
// recovery answers no request.

// maxLostEntryCount exceeds the entries that a recovery can lose: it is 3 years of 10,000 a second.
const maxLostEntryCount = 1 << 40

// A new history skips maxLostTermCount terms, and starts no lower than the Unix time in seconds,
// up to maxClockTerm. Terms must stay below 2^32; see getNextGeneration.
const (
	maxLostTermCount = 1 << 20
	maxClockTerm     = 3 << 30
)

// recoveryFileFormat names an empty file. It stays, since the applied state is not durable.
const recoveryFileFormat = "forced-recovery-%016x"

// loadRecoveries returns the recoveries that storeRecovery has stored.
func loadRecoveries(config *Config) (recoveries protocol.Recoveries, err error) {
	names, err := config.FS.List(config.Directory)
	slices.Sort(names)
	for _, name := range names {
		var id uint64
		if _, err := fmt.Sscanf(name, recoveryFileFormat, &id); err == nil {
			recoveries = append(recoveries, id)
		}
	}
	return recoveries, err
}

func storeRecovery(config *Config, id uint64) error {
	file, err := config.FS.Create(config.FS.PathJoin(config.Directory, fmt.Sprintf(recoveryFileFormat, id)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durablefs.SyncDirectory(config.FS, config.Directory))
}

// recordRecoveries makes the unknown ones among recoveries pending. It returns false after it has stopped the node.
func (s *Sequencer) recordRecoveries(recoveries protocol.Recoveries) bool {
	for _, id := range recoveries.Subtract(s.state.getRecoveries()).Subtract(s.pendingRecoveries) {
		if err := storeRecovery(&s.config, id); err != nil {
			s.env.Fail(fmt.Errorf("store forced recovery %016x: %w", id, err))
			return false
		}
		s.pendingRecoveries = append(s.pendingRecoveries, id)
	}
	return true
}

// advanceHistory requires that the member leads Raft and has applied its whole log. It first moves to
// a term beyond those of the lost history. A voter of that history may return, and would otherwise
// win an election with the later last entry, and replace the commits of the new one.
func (s *Sequencer) advanceHistory(term uint64) {
	if s.historyTerm == 0 {
		s.historyTerm = max(term+maxLostTermCount, uint64(min(max(s.env.WallTime().Unix(), 0), maxClockTerm)))
	}
	if term < s.historyTerm {
		s.member.requestNewTerm(s.memberID, s.historyTerm-1)
	} else {
		s.proposeHistory()
	}
}

// proposeHistory expires all leases, which ends the appends whose conditions belong to the previous history.
func (s *Sequencer) proposeHistory() {
	start := command{head: s.state.head, timestamp: s.member.getForkTimestamp(), recoveries: s.pendingRecoveries}
	for index := range s.state.leases {
		start.expired = append(start.expired, s.state.leases[index].id)
	}
	// The next flush repeats a dropped proposal.
	if s.member.node.Propose(s.state.encodeValue(nil, &start)) == nil {
		s.env.Logger().Warn("starting a new history after a forced recovery; positions beyond the head are assigned again", "head", s.state.head)
	}
}

func (s *state) getRecoveries() protocol.Recoveries {
	if s.clusterMap == nil {
		return nil
	}
	return s.clusterMap.History.Recoveries
}

// startHistory separates the IDs that derive from log indexes, which the new history uses again.
// Lease IDs are stored with records, so they skip the lost ones. Incarnations and map versions
// end with a node's process, so it suffices that no process of the previous history stays registered.
//
// timestamp, in microseconds, grows faster than any log. It matters only if the
// lost entries had started a history themselves, of which no voter knows.
func (s *state) startHistory(recoveries protocol.Recoveries, timestamp int64) {
	next, previous := *s.clusterMap, s.clusterMap.History
	next.Version = s.applied.Index
	next.History = protocol.History{Recoveries: slices.Concat(previous.Recoveries, recoveries), Version: next.Version}
	next.Restore.Histories = next.Restore.Histories.Truncate(s.head).Merge(dcb.History{ClusterID: s.clusterMap.FormatHistoryID(), ForkPosition: s.head})
	next.History.LeaseOffset = max(previous.LeaseOffset+maxLostEntryCount, uint64(max(timestamp, 0)))
	next.Nodes = slices.Clone(next.Nodes)
	for index := range next.Nodes {
		next.Nodes[index].Incarnation = 0
	}
	s.clusterMap = &next
}

// A snapshot of data format 4 or 5 has only the first history that a recovery has ended, and the log has each. So the voters of an upgraded
// cluster can have different lists, all of them true. Every change of the map therefore carries the list of its leader, which replaces theirs.
// A gateway serves only after such a change has registered it, so it reports no list that a later leader lacks.

// repairVersion is the ExpectedVersion of such a list. No state has it, so a binary that does not know the repair ignores the change.
const repairVersion = math.MaxUint64

// newHistoriesRepair returns nil if no forced recovery precedes m.
func newHistoriesRepair(m *protocol.ClusterMap) *protocol.RestoreChange {
	if len(m.History.Recoveries) == 0 {
		return nil
	}
	return &protocol.RestoreChange{ExpectedVersion: repairVersion, Histories: new(m.Restore.Histories)}
}

// repairHistories changes no version, so it has no effect on a voter that agrees with its leader.
func (s *state) repairHistories(histories dcb.Histories) {
	if !slices.Equal(s.clusterMap.Restore.Histories, histories) {
		s.clusterMap = new(*s.clusterMap)
		s.clusterMap.Restore.Histories = histories
	}
}

// isFromEarlierHistory reports whether sender is a gateway that has not registered
// in this history. It still admits clients by the previous ID.
func (l *leader) isFromEarlierHistory(sender protocol.Address) bool {
	return sender.Actor >= protocol.ActorGateway && l.clusterMap.IsInEarlierHistory(sender.Node)
}
