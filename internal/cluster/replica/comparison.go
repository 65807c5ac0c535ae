package replica

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Commits from before data format 5 have no leader's nonce, so no voter can confirm a node whose history ends with
// them. Such a node compares the records of each partition with the feed and with its peers, range by range. Until then the
// partition serves nothing and reports no progress, so the voters trim only commits that the other replicas have applied.
// journal/bug-old-copy-of-only-voter.md has the argument.

const (
	// comparisonMarkerName is an empty file that makes a restart repeat an unfinished comparison.
	comparisonMarkerName = "comparison-pending"
	comparisonTimeout    = 250 * time.Millisecond
)

// comparison is the range (after, end] that a partition has yet to compare, with the answers for its start.
type comparison struct {
	after, end uint64
	// id is 0 until the requests for after are sent. A resend keeps it, so a slow answer still counts.
	id    uint64
	frame *protocol.FeedFrame
	// replies includes this node's own.
	replies map[protocol.NodeID]*protocol.TransferReply
	// fetch asks the abstaining peers for their prepared records of the feed's commits up to fetchThrough.
	fetch        *protocol.FetchRequest
	fetchThrough uint64
	fetchReplies map[protocol.NodeID]*protocol.TransferReply
	// isDisputed is set while a peer has other records, and no peer has the same.
	isDisputed bool
}

// comparer advances one partition at a time, and turns to the next after a timeout.
type comparer struct {
	*nodeState
	feed *feedFollower

	isActive bool
	cursor   int
	resendAt time.Duration
}

func (p *partition) isComparing() bool { return p.comparison != nil }

// startComparisons follows resumeHistory.
func (k *comparer) startComparisons() error {
	path := k.getPath(comparisonMarkerName)
	if _, err := k.config.FS.Stat(path); errors.Is(err, fs.ErrNotExist) {
		if k.feed.reached.Position == 0 || k.feed.reachedSpan.Nonce != 0 {
			return nil
		}
		marker, err := k.config.FS.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		if err := marker.Close(); err != nil {
			return err
		}
	} else if err != nil {
		return err
	}
	k.env.Logger().Info("comparing the records of an earlier data format with the other replicas", "position", k.feed.reached.Position)
	k.isActive = true
	for _, p := range k.hosted {
		if p.applied > 0 {
			p.comparison = &comparison{end: p.applied}
		}
	}
	return durablefs.SyncParentDirectory(k.config.FS, path)
}

func (k *comparer) advanceComparisons() {
	if !k.isActive {
		return
	}
	remaining := slices.DeleteFunc(slices.Clone(k.hosted), func(p *partition) bool { return !p.isComparing() })
	if len(remaining) == 0 {
		k.isActive = false
		_ = k.config.FS.Remove(k.getPath(comparisonMarkerName)) // A remaining marker only repeats the comparison.
		return
	}
	if k.now >= k.resendAt {
		k.cursor++
	} else if remaining[k.cursor%len(remaining)].comparison.id != 0 {
		return
	}
	k.resendAt = k.now + comparisonTimeout
	k.sendRequests(remaining[k.cursor%len(remaining)])
}

// listComparedPeers returns the other replicas of p, except those that an operator has given up.
func (k *comparer) listComparedPeers(p *partition) []protocol.NodeID {
	return slices.DeleteFunc(slices.Clone(k.view.Map.Partitions[p.id].Replicas), func(id protocol.NodeID) bool {
		node := k.view.Map.FindNode(id)
		return id == k.env.Address().Node || node == nil || node.Down && node.Draining
	})
}

func (k *comparer) sendRequests(p *partition) {
	c := p.comparison
	if c.id == 0 {
		c.id, c.replies = k.newRequestID(), map[protocol.NodeID]*protocol.TransferReply{}
	}
	poll := &protocol.FeedRequest{ID: c.id, After: c.after, Reached: k.feed.reached, ReachedSpan: k.feed.reachedSpan}
	poll.Partitions.Add(p.id)
	k.env.Send(protocol.Address{Node: k.feed.source, Actor: protocol.ActorSequencer}, poll)
	request := &protocol.CopyRequest{ID: c.id, Partitions: []protocol.PartitionID{p.id}, After: c.after, Through: c.end, IsOverdue: true, IsComparison: true}
	for _, id := range append(k.listComparedPeers(p), k.env.Address().Node) {
		k.env.Send(protocol.Address{Node: id, Actor: protocol.ActorReplica}, request)
	}
}

// recordAnswer calls record for the comparison whose requests have id, if there is one.
func (k *comparer) recordAnswer(id uint64, record func(*comparison)) {
	if !k.isActive {
		return
	}
	for _, p := range k.hosted {
		if c := p.comparison; c != nil && (c.id == id || c.fetch != nil && c.fetch.ID == id) {
			record(c)
			k.compareAnswers(p)
		}
	}
}

func (k *comparer) handleFeedFrame(frame *protocol.FeedFrame) {
	if !frame.IsDivergent {
		k.recordAnswer(frame.ID, func(c *comparison) { c.frame = frame })
	}
}

func (k *comparer) handleTransferReply(sender protocol.NodeID, reply *protocol.TransferReply) {
	if reply.Copy == nil {
		k.recordAnswer(reply.ID, func(c *comparison) { c.fetchReplies[sender] = reply })
	} else if len(reply.Copy.Refused) == 0 {
		k.recordAnswer(reply.ID, func(c *comparison) { c.replies[sender] = reply })
	}
}

// compareAnswers accepts a range once the feed does not contradict it, and one peer has the same records.
func (k *comparer) compareAnswers(p *partition) {
	c, peers := p.comparison, k.listComparedPeers(p)
	own := c.replies[k.env.Address().Node]
	if own == nil || c.frame == nil {
		return
	}
	var feed protocol.PartitionFeed
	if len(c.frame.Partitions) > 0 {
		feed = c.frame.Partitions[0]
	}
	through := min(own.Copy.Covered, max(c.frame.To, feed.Trimmed))
	commits := selectCommits(feed.Commits.Decode(), max(c.after, feed.Trimmed), through)
	switch {
	case len(peers) == 0 && p.hasDamage():
		// Nothing can repair the damage, and the other records are the only copy.
		k.acceptRange(p, c.end)
	case len(peers) == 0 && feed.Trimmed > c.after:
		k.acceptRange(p, feed.Trimmed)
	case through <= c.after:
	case !slices.Equal(commits, selectCommits(listRecordCommits(own.Records), max(c.after, feed.Trimmed), through)):
		k.stopDivergentNode("in partition %d, this node has other commits than the sequencer between positions %d and %d", p.id, c.after+1, through)
	default:
		if c.fetchThrough != through {
			c.fetch = &protocol.FetchRequest{ID: k.newRequestID(), Partition: p.id, Commits: commits, IsComparison: true}
			c.fetchThrough, c.fetchReplies = through, map[protocol.NodeID]*protocol.TransferReply{}
		}
		k.compareWithPeers(p, peers, own.Records, through)
	}
}

func (k *comparer) compareWithPeers(p *partition, peers []protocol.NodeID, records []protocol.CommittedRecord, through uint64) {
	c := p.comparison
	differingCount, awaitedCount, abstainingCount := 0, 0, 0
	for _, id := range peers {
		reply := c.replies[id]
		if reply != nil && reply.Copy.Covered == c.after {
			// The peer may have acknowledged a record that it cannot apply yet.
			if reply = c.fetchReplies[id]; reply == nil {
				k.env.Send(protocol.Address{Node: id, Actor: protocol.ActorReplica}, c.fetch)
			}
		}
		switch {
		case reply == nil:
			if !k.view.Map.FindNode(id).Down {
				awaitedCount++
			}
		case reply.Copy == nil && containsRecords(records, reply.Records):
			abstainingCount++
		case reply.Copy != nil && matchesRecords(records, reply.Records, min(through, reply.Copy.Covered)):
			k.acceptRange(p, min(through, reply.Copy.Covered))
			return
		default:
			differingCount++
		}
	}
	switch c.isDisputed = differingCount > 0; {
	case differingCount > 1:
		k.stopDivergentNode("in partition %d, this node has other records than %v between positions %d and %d", p.id, peers, c.after+1, through)
	case len(peers) == 0 || !c.isDisputed && abstainingCount > 0 && awaitedCount == 0:
		// A majority has applied each trimmed commit, and has prepared each other one. If the abstaining peer has not, this node is in that majority.
		k.acceptRange(p, through)
	}
}

func (k *comparer) acceptRange(p *partition, through uint64) {
	if end := p.comparison.end; through < end {
		p.comparison = &comparison{after: through, end: end}
	} else {
		p.comparison = nil
	}
}

// selectCommits keeps the commits in (after, through].
func selectCommits(commits []protocol.Commit, after, through uint64) []protocol.Commit {
	return slices.DeleteFunc(commits, func(commit protocol.Commit) bool { return commit.Position <= after || commit.Position > through })
}

func listRecordCommits(records []protocol.CommittedRecord) []protocol.Commit {
	commits := make([]protocol.Commit, len(records))
	for index, record := range records {
		commits[index] = record.Commit
	}
	return commits
}

func isEqualRecord(left, right protocol.CommittedRecord) bool {
	return left.Commit == right.Commit && slices.Equal(left.Record, right.Record)
}

// containsRecords reports whether subset is a subsequence of records.
func containsRecords(records, subset []protocol.CommittedRecord) bool {
	for _, record := range records {
		if len(subset) > 0 && isEqualRecord(record, subset[0]) {
			subset = subset[1:]
		}
	}
	return len(subset) == 0
}

func matchesRecords(left, right []protocol.CommittedRecord, through uint64) bool {
	truncateRecords := func(records []protocol.CommittedRecord) []protocol.CommittedRecord {
		return slices.DeleteFunc(slices.Clone(records), func(record protocol.CommittedRecord) bool { return record.Commit.Position > through })
	}
	return slices.EqualFunc(truncateRecords(left), truncateRecords(right), isEqualRecord)
}

// replaceWithHashes prepares records for the reply to a comparison.
func replaceWithHashes(records []protocol.CommittedRecord) {
	for index := range records {
		records[index].Record = binary.LittleEndian.AppendUint64(nil, xxhash.Sum64(records[index].Record))
	}
}

// abstainsFromComparison reports whether p lacks the records that request names. It may need the sender to get them.
func (p *partition) abstainsFromComparison(request *protocol.CopyRequest) bool {
	return p.applied <= request.After || p.hasDamage()
}
