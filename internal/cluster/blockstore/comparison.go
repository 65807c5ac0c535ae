package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/divergence"
)

// Commits from before data format 5 have no leader's nonce, so no voter can confirm an imported history that ends with them. The node
// then compares its rows with the feed and with all its peers, range by range, since any of them may have the only copy of an append. Until then
// a partition serves nothing and reports no progress. journal/bug-majority-outvotes-the-only-copy.md has the argument.

const (
	// comparisonMarkerName is a file that makes each start compare, until one has finished.
	comparisonMarkerName = "comparison-pending"
	comparisonTimeout    = 250 * time.Millisecond
	// A comparison whose range is not accepted within comparisonTurn lets the others run.
	comparisonTurn = 2 * lookupTimeout
)

// comparison has partitions with the same replicas. They are compared through after, and the next range ends at most at through.
type comparison struct {
	positionRange
	// peers is the result of listPeers when the range began.
	peers []protocol.NodeID
	// The feed has no commit through trimmed. Digests stand for those rows, unless the range starts before rowsThrough.
	trimmed, rowsThrough uint64
	// digestRequest is set while the range is compared by its digests. Those of the nodes that lack the range are 0.
	digestRequest *protocol.SpanRequest
	digests       map[protocol.NodeID]uint64
	// positionCount, unless it is 0, bounds a range, so that damage of the node's own log stops the comparison no earlier than it must.
	positionCount uint64
	// id is 0 until the requests for the range are sent. A resend keeps it, so a slow answer still counts.
	id       uint64
	resendAt time.Duration
	frame    *protocol.FeedFrame
	// The comparison sends requests until turnEndsAt. summarizing has the nodes whose replies have arrived, but are not in answers yet.
	turnEndsAt  time.Duration
	summarizing []protocol.NodeID
	// answers includes the node's own.
	answers map[protocol.NodeID]*comparedRows
	// peerRequest is nil until the feed has confirmed the node's own rows.
	peerRequest *protocol.SpanRequest
	// hasMismatch is set while a peer has other rows.
	hasMismatch bool
}

// comparer runs Config.MaxPiecesAhead comparisons at a time, since each reply may hold the largest append.
type comparer struct {
	*node
	feed *feedFollower
	// ends has, by partition, the position that the start had applied.
	ends        []uint64
	comparisons []*comparison
	hasMarker   bool
}

// startComparisons follows the replay.
func (k *comparer) startComparisons() error {
	if _, err := k.config.FS.Stat(k.getPath(comparisonMarkerName)); errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	k.env.Logger().Info("comparing the data of an earlier format with the other replicas")
	k.hasMarker, k.ends = true, make([]uint64, len(k.view.Map.Partitions))
	for _, g := range k.groups {
		for id := range iteratePartitions(g.partitions) {
			index := slices.IndexFunc(k.comparisons, func(c *comparison) bool {
				return slices.Equal(k.listPeers(listPartitions(c.partitions)[0]), k.listPeers(id))
			})
			if index < 0 {
				index, k.comparisons = len(k.comparisons), append(k.comparisons, new(comparison))
			}
			k.ends[id] = g.getApplied()
			k.comparisons[index].partitions.Add(id)
		}
	}
	k.removeFinishedPartitions()
	return nil
}

// listPeers returns the other replicas of a partition, except those that an operator has given up, by a drain or by a change of their roles.
func (k *comparer) listPeers(id protocol.PartitionID) []protocol.NodeID {
	return slices.DeleteFunc(slices.Sorted(slices.Values(k.view.Map.Partitions[id].Replicas)), func(id protocol.NodeID) bool {
		node := k.view.Map.FindNode(id)
		return id == k.env.Address().Node || node == nil || node.Down && node.Draining || node.Roles&protocol.RoleStorage == 0
	})
}

func (k *comparer) removeFinishedPartitions() {
	k.uncompared = nil
	k.comparisons = slices.DeleteFunc(k.comparisons, func(c *comparison) bool {
		var remaining protocol.PartitionSet
		for id := range iteratePartitions(c.partitions) {
			if k.hosted.Contains(id) && c.after < k.ends[id] {
				remaining.Add(id)
			}
		}
		if k.uncompared = uniteSets(k.uncompared, remaining); !areSetsEqual(remaining, c.partitions) {
			*c = c.restartRange(remaining)
		}
		return remaining == nil
	})
}

// restartRange returns a comparison of partitions that continues after c.after.
func (c *comparison) restartRange(partitions protocol.PartitionSet) comparison {
	return comparison{positionRange: positionRange{partitions: partitions, after: c.after}, trimmed: c.trimmed, rowsThrough: c.rowsThrough}
}

// hasCompared reports whether the node may send its rows of a range to a peer that needs them.
func (k *comparer) hasCompared(partitions protocol.PartitionSet, through uint64) bool {
	return !slices.ContainsFunc(k.comparisons, func(c *comparison) bool { return c.after < through && hasIntersection(c.partitions, partitions) })
}

func (k *comparer) findMismatchedPartitions() (partitions protocol.PartitionSet) {
	for _, c := range k.comparisons {
		if c.hasMismatch {
			partitions = uniteSets(partitions, c.partitions)
		}
	}
	return partitions
}

func (k *comparer) advanceComparisons() {
	if !k.hasMarker || !k.isHistoryConfirmed {
		return
	}
	if k.removeFinishedPartitions(); len(k.comparisons) == 0 {
		k.hasMarker = false
		_ = k.config.FS.Remove(k.getPath(comparisonMarkerName)) // A remaining marker only repeats the comparison.
	}
	k.startTurns()
	for _, c := range k.comparisons {
		if !k.hasTurn(c) {
			continue
		}
		peers := k.listPeers(listPartitions(c.partitions)[0])
		if c.id != 0 && !slices.Equal(c.peers, peers) {
			*c = c.restartRange(c.partitions)
			continue
		}
		if c.id == 0 {
			c.id, c.through, c.answers, c.peers = k.newRequestID(), maxPosition, map[protocol.NodeID]*comparedRows{}, peers
			for id := range iteratePartitions(c.partitions) {
				c.through = min(c.through, k.ends[id])
			}
			if c.positionCount != 0 {
				c.through = min(c.through, c.after+c.positionCount)
			}
			c.planDigests()
		}
		if k.env.Now() >= c.resendAt {
			k.sendRequests(c)
		}
	}
}

func (k *comparer) hasTurn(c *comparison) bool { return k.env.Now() < c.turnEndsAt }

// startTurns prefers the comparisons whose range has had no turn, and then those that have waited longest.
func (k *comparer) startTurns() {
	waiting := slices.DeleteFunc(slices.Clone(k.comparisons), k.hasTurn)
	slices.SortStableFunc(waiting, func(a, b *comparison) int { return cmp.Compare(a.turnEndsAt, b.turnEndsAt) })
	freeCount := k.config.MaxPiecesAhead - (len(k.comparisons) - len(waiting))
	for _, c := range waiting[:min(freeCount, len(waiting))] {
		c.turnEndsAt = k.env.Now() + comparisonTurn
	}
}

func (k *comparer) sendRequests(c *comparison) {
	c.resendAt = k.env.Now() + comparisonTimeout
	if c.digestRequest != nil {
		k.requestDigests(c)
		return
	}
	if c.peerRequest != nil {
		for _, id := range c.peers {
			// An operator may empty a peer that differs.
			if answer := c.answers[id]; !slices.Contains(c.summarizing, id) && (answer == nil || c.hasMismatch) {
				k.env.Send(protocol.Address{Node: id, Actor: protocol.ActorReplica}, c.peerRequest)
			}
		}
		return
	}
	k.env.Send(protocol.Address{Node: k.feed.source.voter, Actor: protocol.ActorSequencer}, &protocol.FeedRequest{
		ID: c.id, After: c.after, Partitions: c.partitions, Reached: k.history.listed.reached, ReachedSpan: k.history.listed.leader,
	})
	if c.frame != nil {
		k.requestOwnRows(c)
	}
}

func (k *comparer) requestOwnRows(c *comparison) {
	if len(c.summarizing)+len(c.answers) == 0 {
		k.env.Send(k.env.Address(), &protocol.SpanRequest{ID: c.id, After: c.after, Through: c.through, Partitions: c.partitions, MaxBytes: uint32(k.config.MaxTransferBytes), IsComparison: true})
	}
}

func (k *comparer) findComparison(id uint64) *comparison {
	if index := slices.IndexFunc(k.comparisons, func(c *comparison) bool { return c.id == id }); index >= 0 {
		return k.comparisons[index]
	}
	return nil
}

func (k *comparer) handleFrame(frame *protocol.FeedFrame) {
	if c := k.findComparison(frame.ID); c != nil && !frame.IsDivergent && c.peerRequest == nil && c.digestRequest == nil {
		isFirst := c.frame == nil
		for _, part := range frame.Partitions {
			c.trimmed = max(c.trimmed, part.Trimmed)
		}
		if c.frame = frame; !isFirst {
			k.compareWithFeed(c)
		} else if c.planDigests(); c.digestRequest != nil {
			k.requestDigests(c)
		} else {
			k.requestOwnRows(c)
		}
	}
}

func (k *comparer) handleSpanReply(from protocol.NodeID, reply *protocol.SpanReply) {
	c, isOwn := k.findComparison(reply.ID), from == k.env.Address().Node
	if c == nil || reply.Covered <= reply.After && !reply.IsLacking {
		return
	}
	if c.digestRequest != nil {
		k.compareDigest(c, from, reply)
		return
	}
	if isOwn == (c.peerRequest != nil) {
		return
	}
	var answer *comparedRows
	var err error
	filter := partitionFilter{k.view.Map.Hasher, c.partitions}
	c.summarizing = append(c.summarizing, from)
	k.env.RunInBackground(func() { answer, err = filter.summarizeRows(reply) }, func() {
		c.summarizing = slices.DeleteFunc(c.summarizing, func(id protocol.NodeID) bool { return id == from })
		switch {
		case err != nil:
			k.env.Logger().Error("a block for a comparison is unusable", "node", from, "error", err)
		case k.findComparison(reply.ID) != c || isOwn == (c.peerRequest != nil):
		case isOwn:
			c.answers[from] = answer
			k.compareWithFeed(c)
		default:
			c.answers[from] = answer
			k.compareWithPeers(c)
		}
	})
}

// compareWithFeed asks the peers once the feed does not contradict the node's own rows.
func (k *comparer) compareWithFeed(c *comparison) {
	own, hasPeers := c.answers[k.env.Address().Node], len(c.peers) > 0
	if own == nil || c.frame == nil {
		return
	}
	trimmed := max(c.after, c.trimmed)
	through := min(own.covered, max(c.frame.To, trimmed))
	switch {
	case !hasPeers && own.isLacking:
		// Nothing can repair the damage, and the other rows are the only copy.
		k.acceptRange(c, c.through)
	case !hasPeers && trimmed > c.after:
		k.acceptRange(c, trimmed)
	case own.isLacking:
		if c.id, c.frame, c.positionCount = 0, nil, (c.through-c.after+1)/2; c.positionCount > 1 {
			c.resendAt = 0
		}
	case through > c.after:
		var merger commitMerger
		commits := merger.appendCommits(nil, c.frame.Partitions, c.after, through)
		if !own.matchesFeed(commits, trimmed, through) {
			k.stopComparedNode("in partitions %v, this node has other commits than the sequencer between positions %d and %d", listPartitions(c.partitions), c.after+1, through)
		} else if !hasPeers {
			k.acceptRange(c, through)
		} else {
			c.peerRequest = &protocol.SpanRequest{ID: c.id, After: c.after, Through: through, Partitions: c.partitions, IsComparison: true, Commits: protocol.EncodeCommits(commits...)}
			k.sendRequests(c)
		}
	}
}

// compareWithPeers accepts a range once every peer has answered, and none has other rows.
func (k *comparer) compareWithPeers(c *comparison) {
	own, through := c.answers[k.env.Address().Node], c.peerRequest.Through
	differingCount, awaitedCount, lackingCount := 0, 0, 0
	for _, id := range c.peers {
		switch answer := c.answers[id]; {
		case answer == nil:
			awaitedCount++
		case !own.matchesPeer(answer):
			differingCount++
		case answer.isLacking:
			lackingCount++
		default:
			through = min(through, answer.covered)
		}
	}
	switch ids := listPartitions(c.partitions); {
	case len(ids) > 1 && differingCount+lackingCount > 0:
		k.splitComparison(c)
	case differingCount > 1:
		k.stopComparedNode("in partition %d, this node has other records than %v between positions %d and %d. "+
			"It may have the only copy of an acknowledged append, so choose a version as docs/concepts.md describes under \"Divergent history\"", ids[0], c.peers, c.after+1, c.peerRequest.Through)
	case differingCount+awaitedCount > 0:
		c.hasMismatch = differingCount > 0
	default:
		// A majority has applied each trimmed commit, and has prepared each other one. If a lacking peer has not, this node is in that majority.
		k.acceptRange(c, through)
	}
}

// splitComparison replaces c with one for each partition, since a peer may lack, or differ in, only some of them.
func (k *comparer) splitComparison(c *comparison) {
	k.comparisons = slices.DeleteFunc(k.comparisons, func(other *comparison) bool { return other == c })
	for id := range iteratePartitions(c.partitions) {
		var single protocol.PartitionSet
		single.Add(id)
		k.comparisons = append(k.comparisons, new(c.restartRange(single)))
	}
}

func (k *comparer) acceptRange(c *comparison, through uint64) {
	positionCount := 2 * min(c.positionCount, through)
	*c = c.restartRange(c.partitions)
	c.after, c.positionCount = through, positionCount
}

func (k *comparer) stopComparedNode(format string, arguments ...any) {
	k.env.Probe("blockstore.history_diverged")
	k.failNode(divergence.Record(k.config.FS, k.config.Directory, fmt.Errorf("history diverges: "+format, arguments...)))
}
