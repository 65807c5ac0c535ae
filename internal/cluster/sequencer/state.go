package sequencer

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer/raftlog"
)

// state is the replicated state: a function of the log up to applied.
type state struct {
	// getTime is the local clock, which only dates keyFences and downSince.
	getTime   func() time.Duration
	keyFences keyFences
	applied   raftlog.EntryID
	// voterChangeIndex is the latest voter change applied since the last restore, or 0.
	voterChangeIndex uint64
	// tokenRemovalIndex is that of the latest entry that has removed the token of a standby's source, or 0 once a snapshot covers it.
	tokenRemovalIndex uint64
	head              uint64
	// timestamp never decreases, whatever the leaders' clocks do.
	timestamp int64
	// clusterMap is nil until the first snapshot is installed.
	clusterMap *protocol.ClusterMap
	// downSince is local, and has the time from which each node has been Down in clusterMap.
	downSince map[protocol.NodeID]time.Duration
	// leases is sorted by id.
	leases []lease
	feed   commitFeed
	// termStarts is sorted by position.
	termStarts     []termStart
	generationEnds generationEnds
}

// lease is a live gateway lease.
type lease struct {
	id         protocol.LeaseID
	nonce      uint64
	watermarks watermarks
	// batches holds the decided batches from the batch watermark on, sorted by number.
	batches []recordedBatch
}

func (s *state) findLease(id protocol.LeaseID) *lease {
	index, found := slices.BinarySearchFunc(s.leases, id, func(l lease, id protocol.LeaseID) int { return cmp.Compare(l.id, id) })
	if !found {
		return nil
	}
	return &s.leases[index]
}

func (l *lease) searchBatch(number uint64) (index int, found bool) {
	return slices.BinarySearchFunc(l.batches, number, func(b recordedBatch, number uint64) int { return cmp.Compare(b.number, number) })
}

// loadLog restores the snapshot of log and applies the entries known to be committed.
func (s *state) loadLog(log *raftlog.Log) error {
	snapshot, commitIndex := log.GetSnapshot(), log.GetHardState().Commit
	if snapshot.Index == 0 {
		return nil
	}
	if err := s.restoreSnapshot(snapshot); err != nil || commitIndex == snapshot.Index {
		return err
	}
	entries, err := log.Entries(snapshot.Index+1, commitIndex+1, math.MaxUint64)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		if _, err := s.applyEntry(entry); err != nil {
			return err
		}
	}
	return nil
}

func (s *state) restoreSnapshot(snapshot raftlog.Snapshot) error {
	*s = state{getTime: s.getTime, applied: raftlog.EntryID{Term: snapshot.Term, Index: snapshot.Index}}
	if err := protocol.Decode(snapshot.Data, s); err != nil {
		return fmt.Errorf("decode snapshot at index %d: %w", snapshot.Index, err)
	}
	s.keyFences.setKnownAt(s.getTime())
	s.recordDownNodes()
	return nil
}

// applyEntry applies the next committed entry, and returns its voter change, if any.
func (s *state) applyEntry(entry *raftpb.Entry) (*raftpb.ConfChange, error) {
	s.applied = raftlog.EntryID{Term: entry.GetTerm(), Index: entry.GetIndex()}
	if entry.GetType() == raftpb.EntryConfChange {
		change := &raftpb.ConfChange{}
		if err := proto.Unmarshal(entry.GetData(), change); err != nil {
			return nil, fmt.Errorf("decode voter change at index %d: %w", entry.GetIndex(), err)
		}
		s.clusterMap, s.voterChangeIndex = applyVoterChange(s.clusterMap, change, entry.GetIndex()), entry.GetIndex()
		return change, nil
	}
	if len(entry.GetData()) == 0 {
		return nil, nil
	}
	var decoded command
	if err := protocol.Decode(entry.GetData(), &decoded); err != nil {
		return nil, fmt.Errorf("decode entry at index %d: %w", entry.GetIndex(), err)
	}
	return nil, s.applyCommand(&decoded)
}

func (s *state) applyCommand(c *command) error {
	if c.head != s.head {
		return fmt.Errorf("%w: entry %d follows position %d, but the head is %d", errDivergentHistory, s.applied.Index, c.head, s.head)
	}
	s.timestamp = max(s.timestamp, c.timestamp)
	s.recordTermStart(c.leaderNonce)
	if len(c.fences) > 0 {
		s.keyFences.addGroup(&fenceGroup{token: dcb.FenceToken{Position: s.head, LogIndex: s.applied.Index}, fences: c.fences, knownAt: s.getTime()}, s.timestamp)
	}
	s.keyFences.forgetSummaries(s.timestamp)
	for index := range c.batches {
		if err := s.applyBatch(&c.batches[index]); err != nil {
			return err
		}
	}
	s.generationEnds.recordEntry(c.generation, s.head)
	if len(c.expired) > 0 {
		s.leases = slices.DeleteFunc(s.leases, func(l lease) bool { return slices.Contains(c.expired, l.id) })
	}
	if c.grantNonce != nil {
		s.leases = append(s.leases, lease{id: s.getLeaseID(s.applied.Index), nonce: *c.grantNonce})
	}
	if c.mapChange != nil {
		s.clusterMap = placement.Apply(s.clusterMap, *c.mapChange, s.applied.Index, s.head)
		s.recordDownNodes()
	}
	for _, trim := range c.trims {
		if int(trim.Partition) >= len(s.feed.partitions) {
			return fmt.Errorf("entry %d trims partition %d of %d: %w", s.applied.Index, trim.Partition, len(s.feed.partitions), protocol.ErrMalformedEncoding)
		}
	}
	if len(c.trims) > 0 {
		s.feed.applyTrims(c.trims, s.head)
	}
	if len(c.recoveries) > 0 {
		s.startHistory(c.recoveries, c.timestamp)
	}
	if c.restoreChange != nil {
		s.applyRestoreChange(c.restoreChange)
	}
	return nil
}

func (s *state) applyBatch(batch *decidedBatch) error {
	holder := s.findLease(batch.lease)
	if holder == nil {
		return fmt.Errorf("%w: entry %d uses lease %d, which is not live", errDivergentHistory, s.applied.Index, batch.lease)
	}
	if batch.number != 0 {
		index, _ := holder.searchBatch(batch.number)
		holder.batches = slices.Insert(holder.batches, index, batch.recordedBatch)
	}
	if holder.watermarks.advanceWatermarks(batch.watermarks) {
		index, _ := holder.searchBatch(holder.watermarks.batch)
		holder.batches = slices.Delete(holder.batches, 0, index)
	}
	applied := appliedBatch{lease: batch.lease, commits: batch.commits, after: s.head, timestamp: s.timestamp, appliedAt: s.getTime()}
	timestamp, isWellFormed := s.feed.addBatch(&applied)
	if !isWellFormed {
		return fmt.Errorf("decode commits of entry %d: %w", s.applied.Index, protocol.ErrMalformedEncoding)
	}
	s.head, s.timestamp = applied.through, timestamp
	return nil
}

func (s *state) buildConfState() *raftpb.ConfState {
	confState := raftpb.EnsureConfState(nil)
	if s.clusterMap == nil {
		return confState
	}
	for _, voter := range s.clusterMap.Voters {
		if voter.Learner {
			confState.Learners = append(confState.Learners, voter.MemberID)
		} else {
			confState.Voters = append(confState.Voters, voter.MemberID)
		}
	}
	return confState
}

// cloneState returns a copy that another goroutine may encode while s changes. It
// shares the stored commits and verdicts, which are immutable.
func (s *state) cloneState() *state {
	frozen := *s
	frozen.leases, frozen.feed, frozen.keyFences = slices.Clone(s.leases), s.feed.cloneFeed(), s.keyFences.cloneFences()
	for index := range frozen.leases {
		frozen.leases[index].batches = slices.Clone(s.leases[index].batches)
	}
	return &frozen
}

// encodeValue appends a command or a snapshot at the applied cluster version. A proposed one may never commit.
func (s *state) encodeValue(buffer []byte, value protocol.Codable) []byte {
	return protocol.EncodeAt(buffer, s.clusterMap.GetClusterVersion(), value)
}

// Code codes a snapshot. Version 2 added termStarts, version 3 the map's history and keyFences,
// version 4 the nonces of termStarts, and version 5 the list of histories and the summaries of fences. Later ones are cluster versions.
func (s *state) Code(c *protocol.Codec) {
	version := c.CodeVersion()
	c.Uvarint(&s.head)
	c.Varint(&s.timestamp)
	protocol.CodeOptional(c, &s.clusterMap, (*protocol.ClusterMap).CodePlacement)
	protocol.CodeSlice(c, &s.leases, (*lease).Code)
	s.feed.Code(c)
	if version >= 2 {
		protocol.CodeSlice(c, &s.termStarts, (*termStart).Code)
	}
	if version >= 3 && s.clusterMap != nil {
		s.clusterMap.History.Code(c)
		if version >= 5 {
			s.keyFences.Code(c)
			s.clusterMap.Restore.Code(c)
		} else {
			s.keyFences.codeGroups(c)
			s.clusterMap.DecodeReleasedRestore(c)
		}
	}
	if version >= 4 {
		for index := range s.termStarts {
			c.Fixed64(&s.termStarts[index].nonce)
		}
	}
	c.Require(s.clusterMap != nil && len(s.feed.partitions) == len(s.clusterMap.Partitions))
	for index := range s.feed.partitions {
		c.Require(s.feed.partitions[index].getEndPosition() <= s.head)
	}
}

func (l *lease) Code(c *protocol.Codec) {
	codeLeaseID(&l.id, c)
	c.Fixed64(&l.nonce)
	l.watermarks.Code(c)
	protocol.CodeSlice(c, &l.batches, (*recordedBatch).Code)
}
