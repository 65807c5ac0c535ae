package simulation

import (
	"bytes"
	"maps"
	"reflect"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// observer checks the internal invariants. It knows only the messages that the
// machines send and the bytes on the disks.
type observer struct {
	maps map[uint64]*protocol.ClusterMap
	// latestMap is empty until a node has registered.
	latestMap *protocol.ClusterMap
	attempts  map[protocol.AttemptID]*attempt
	prepares  map[prepareID][]preparedPart
	batches   map[batchID]*observedBatch
	// commits holds each committed attempt by its first position.
	commits map[uint64]*attempt
}

type attempt struct {
	id protocol.AttemptID
	attemptContent
	// erased has the contents during and after an erasure. It is set on first use, and only for a person with tombstones.
	erased []attemptContent
	// keyPartition is set with partitions.
	keyPartition    protocol.PartitionID
	preparedAt      time.Duration
	acknowledgments []acknowledgment
	// partitions is set by the first commit request that may commit.
	partitions []protocol.PartitionID
	// position is 0 until the attempt is known to have committed.
	position uint64
	// mapVersion is that of the batch that committed it, or 0 if no verdict was sent.
	mapVersion uint64
}

type batchID struct {
	lease  protocol.LeaseID
	number uint64
}

type observedBatch struct {
	mapVersion uint64
	requests   []protocol.CommitRequest
	verdicts   []protocol.Verdict
}

func newObserver() observer {
	return observer{
		maps: map[uint64]*protocol.ClusterMap{}, attempts: map[protocol.AttemptID]*attempt{}, prepares: map[prepareID][]preparedPart{},
		batches: map[batchID]*observedBatch{}, commits: map[uint64]*attempt{}, latestMap: &protocol.ClusterMap{},
	}
}

func (c *cluster) observeMessage(sent envelope) {
	switch message := sent.message.(type) {
	case *protocol.ProgressReport:
		c.checkReportedDurability(c.findNode(sent.from.Node), message)
	case *protocol.CommitBatch:
		c.observeCommitBatch(message)
	case *protocol.VerdictBatch:
		c.observeMap(message.Map)
		c.observeVerdicts(message)
	case *protocol.FeedFrame:
		for _, feed := range message.Partitions {
			for _, commit := range feed.Commits.Decode() {
				c.observeCommit(commit.Attempt, commit.Position)
			}
		}
	default:
		c.observeStorageMessage(sent)
	}
}

// observeMap checks that there is one cluster, and one map per version. clusterMap may be nil.
func (c *cluster) observeMap(clusterMap *protocol.ClusterMap) {
	o := &c.observer
	if clusterMap == nil {
		return
	}
	if o.latestMap.ClusterID != 0 && clusterMap.ClusterID != o.latestMap.ClusterID {
		c.reportViolation("clusters %d and %d were both bootstrapped", o.latestMap.ClusterID, clusterMap.ClusterID)
	}
	if known := o.maps[clusterMap.Version]; known == nil {
		o.maps[clusterMap.Version] = clusterMap
		c.writeTrace("%v", describedMap{clusterMap})
	} else if !bytes.Equal(protocol.EncodeAt(nil, protocol.SupportedVersions.Max, known), protocol.EncodeAt(nil, protocol.SupportedVersions.Max, clusterMap)) {
		c.reportViolation("two maps have the same version: %+v and %+v", known, clusterMap)
	}
	if previous := o.latestMap; clusterMap.Version > previous.Version {
		o.latestMap = clusterMap
		c.retireRemovedNodes(previous, clusterMap)
	}
}

// observeAttempt returns the attempt with id, whose content a gateway is sending.
func (c *cluster) observeAttempt(id protocol.AttemptID) *attempt {
	if c.observer.attempts[id] == nil {
		c.observer.attempts[id] = &attempt{id: id, preparedAt: c.now}
	}
	return c.observer.attempts[id]
}

func (c *cluster) observeCommitBatch(batch *protocol.CommitBatch) {
	id := batchID{batch.Lease, batch.Number}
	if batch.Number == 0 || c.observer.batches[id] != nil {
		return
	}
	c.observer.batches[id] = &observedBatch{mapVersion: batch.MapVersion, requests: batch.Requests.Decode()}
	for _, request := range c.observer.batches[id].requests {
		if known := c.observer.attempts[protocol.AttemptID{Lease: batch.Lease, Sequence: request.Sequence}]; known != nil && len(request.Partitions) > 0 {
			known.partitions, known.keyPartition = request.Partitions, c.observer.latestMap.Hasher.GetPartition(request.Key)
			c.checkLayout(known, &request)
		}
	}
}

// observeVerdicts checks that a batch is decided once, and that its commits are durable.
func (c *cluster) observeVerdicts(reply *protocol.VerdictBatch) {
	batch := c.observer.batches[batchID{reply.Lease, reply.Number}]
	if batch == nil {
		return
	}
	verdicts := make([]protocol.Verdict, reply.Verdicts.Len())
	for index := range verdicts {
		verdicts[index] = reply.Verdicts.Get(index)
	}
	if batch.verdicts != nil {
		if !slices.EqualFunc(batch.verdicts, verdicts, func(first, resent protocol.Verdict) bool {
			first.FenceAge = resent.FenceAge // It describes the reply, and is no part of the decision.
			return reflect.DeepEqual(first, resent)
		}) {
			c.reportViolation("batch %d of lease %d has the verdicts %+v and %+v", reply.Number, reply.Lease, batch.verdicts, verdicts)
		}
		return
	}
	batch.verdicts = verdicts
	for index, verdict := range verdicts {
		if verdict.Code != protocol.VerdictCommitted || len(batch.requests[index].Events) == 0 {
			continue
		}
		id := protocol.AttemptID{Lease: reply.Lease, Sequence: batch.requests[index].Sequence}
		if committed := c.observeCommit(id, verdict.Position); committed != nil {
			committed.mapVersion = batch.mapVersion
			c.checkMajorityDurability(committed)
		}
	}
}

// observeCommit checks that attempts and positions correspond one to one. It
// returns nil after a violation.
func (c *cluster) observeCommit(id protocol.AttemptID, position uint64) *attempt {
	committed, previous := c.observer.attempts[id], c.observer.commits[position]
	switch {
	case committed == nil || committed.partitions == nil:
		c.reportViolation("attempt %v committed at position %d without a prepare and a commit request", id, position)
	case committed.position != 0 && committed.position != position:
		c.reportViolation("attempt %v committed at positions %d and %d", id, committed.position, position)
	case previous != nil && previous != committed:
		c.reportViolation("attempts %v and %v committed at position %d", previous.id, id, position)
	default:
		committed.position, c.observer.commits[position] = position, committed
		return committed
	}
	return nil
}

// listCommits returns the committed attempts in position order.
func (o *observer) listCommits() (commits []*attempt) {
	for _, position := range slices.Sorted(maps.Keys(o.commits)) {
		commits = append(commits, o.commits[position])
	}
	return commits
}
