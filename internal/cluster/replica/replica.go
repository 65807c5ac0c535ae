// Package replica is the state machine of a storage node. It stores prepared
// records, applies the commit feed to the partitions that the node hosts,
// answers lookups, and exchanges records with other replicas.
//
// The machine owns the log, the prepared table and the queues of commits and
// lookups. Indexing and lookups run in background tasks, so prepares never wait
// for them. While a task owns a partition's index, the machine reaches that
// index through runWhenIdle.
package replica

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Replica implements machine.Machine. It passes messages to its parts, and opens and
// closes partitions. A part refers only to the parts that are declared before it.
type Replica struct {
	nodeState
	replies     replyQueue
	budget      backgroundBudget
	diskErrors  diskErrorReporter
	writes      logWriter
	records     recordStore
	scrub       scrubber
	fetches     fetcher
	feed        feedFollower
	comparisons comparer
	copy        copier
	copyServer  copyServer
	fetchServer fetchServer
	scans       scanQueue
	checkpoints checkpointer
	segments    segmentChecker
	replayScrub replayScrubber
	compactor   compactor
	search      logSearcher
	tasks       taskScheduler

	maintenance maintenanceState
	// transferredBytes sums the records that peers have sent.
	transferredBytes uint64
}

// New returns a replica that opens its store when it receives its first View.
func New(env machine.Environment, config Config) (*Replica, error) {
	config.applyDefaults()
	if err := durablefs.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create storage directory %s: %w", config.Directory, err)
	}
	r := &Replica{nodeState: nodeState{env: env, config: config}, replies: replyQueue{env: env}}
	node := &r.nodeState
	r.budget = backgroundBudget{basePause: jobProcessorTime / time.Duration(config.CoreCount), sleep: config.Sleep}
	r.diskErrors = diskErrorReporter{nodeState: node}
	r.writes = logWriter{nodeState: node, replies: &r.replies, budget: &r.budget, diskErrors: &r.diskErrors, freeBytes: math.MaxUint64}
	r.writes.group.interval = groupProcessorTime / time.Duration(config.CoreCount)
	r.records = recordStore{nodeState: node}
	r.scrub = scrubber{nodeState: node, diskErrors: &r.diskErrors}
	r.fetches = fetcher{nodeState: node, writes: &r.writes, records: &r.records, scrub: &r.scrub, diskErrors: &r.diskErrors, confirmationCounts: map[protocol.NodeID]uint64{}}
	r.feed = feedFollower{nodeState: node, records: &r.records, fetches: &r.fetches, writes: &r.writes}
	r.comparisons = comparer{nodeState: node, feed: &r.feed}
	r.copy = copier{nodeState: node, budget: &r.budget, records: &r.records, feed: &r.feed, writes: &r.writes}
	r.copyServer = copyServer{nodeState: node, scrub: &r.scrub, diskErrors: &r.diskErrors, budget: &r.budget}
	r.fetchServer = fetchServer{nodeState: node, records: &r.records, scrub: &r.scrub, diskErrors: &r.diskErrors, confirmedReads: map[protocol.Address]*confirmedRead{}}
	r.scans = scanQueue{nodeState: node, replies: &r.replies, scrub: &r.scrub}
	r.checkpoints = checkpointer{nodeState: node, feed: &r.feed, writes: &r.writes, diskErrors: &r.diskErrors, records: &r.records, scrub: &r.scrub}
	r.segments = segmentChecker{nodeState: node, search: &r.search, records: &r.records, scrub: &r.scrub, diskErrors: &r.diskErrors}
	r.replayScrub = replayScrubber{nodeState: node, segments: &r.segments, checkpoints: &r.checkpoints, scrub: &r.scrub, diskErrors: &r.diskErrors}
	r.compactor = compactor{nodeState: node, checkpoints: &r.checkpoints, records: &r.records}
	r.search = logSearcher{nodeState: node, compactor: &r.compactor, diskErrors: &r.diskErrors}
	r.tasks = taskScheduler{nodeState: node, checkpoints: &r.checkpoints, diskErrors: &r.diskErrors, copyServer: &r.copyServer, records: &r.records, replies: &r.replies, scrub: &r.scrub}
	return r, nil
}

// Step implements machine.Machine.
func (r *Replica) Step(from protocol.Address, message protocol.Message) {
	r.now = r.env.Now()
	if r.isFromEarlierHistory(from.Node, message) {
		return
	}
	switch message := message.(type) {
	case *protocol.View:
		r.handleView(message)
	case *protocol.PrepareBatch:
		r.handlePrepareBatch(from, message)
	case *protocol.LookupBatch:
		r.handleLookupBatch(from, message)
	case *protocol.FeedFrame:
		r.feed.handleFeedFrame(from.Node, message)
		r.comparisons.handleFeedFrame(message)
	case *protocol.HeadReply:
		r.feed.handleHeadReply(message)
	case *protocol.NotLeader:
		r.feed.handleNotLeader(from.Node)
	case *protocol.FetchRequest:
		r.serveWhenIdle(r.findPartition(message.Partition), func() { r.fetchServer.serveFetch(from, message) })
	case *protocol.CopyRequest:
		r.copyServer.queueCopyRequest(from, message)
	case *protocol.TransferReply:
		r.handleTransferReply(from.Node, message)
		r.comparisons.handleTransferReply(from.Node, message)
	}
}

// isFromEarlierHistory reports whether the positions in message may be those of a history that a forced recovery has ended.
// A sender whose registration this node has not received yet repeats its request, or is asked again.
func (r *Replica) isFromEarlierHistory(sender protocol.NodeID, message protocol.Message) bool {
	switch message.(type) {
	case *protocol.View, *protocol.PrepareBatch, *protocol.NotLeader:
		return false
	}
	return r.view != nil && r.view.Map.IsInEarlierHistory(sender)
}

// Flush implements machine.Machine.
func (r *Replica) Flush() {
	if r.view == nil || r.failed {
		return
	}
	r.now = r.env.Now()
	// The disk and the sequencer work while the partitions do.
	r.writeLog()
	r.feed.pollMainFeed()
	r.records.startSummaries(summaryBatchCount)
	r.copyServer.advanceServedCopies()
	r.tasks.startTasks(r.writes.group.isOpen(r.now))
	r.scans.startScans()
	r.replies.sendReplies()
	r.feed.applyFences()
	r.feed.pollCatchUpFeed()
	r.comparisons.advanceComparisons()
	r.fetches.startFetches()
	r.copy.advanceCopy()
	r.runMaintenance()
	r.writeLog()
}

func (r *Replica) writeLog() {
	if r.writes.startWrite() {
		r.records.startSummaries(1)
	}
}

// GetIdleDuration implements machine.Idler.
func (r *Replica) GetIdleDuration() time.Duration {
	isBusy := func(p *partition) bool { return !p.canServe() || p.durable < r.feed.head }
	switch poll := &r.feed.main; {
	case r.replies.unansweredCount > 0 || len(r.retired) > 0 || r.maintenance.hasUnopenedPartitions || len(r.copyServer.queue) > 0 || slices.ContainsFunc(r.hosted, isBusy):
		return 0
	case poll.request != nil:
		return min(diskUsageInterval, poll.resendAt-r.now)
	case len(r.hosted) > 0:
		return min(diskUsageInterval, r.feed.pacing.dueAt-r.now)
	default:
		return machine.MaxIdleDuration
	}
}

// Close releases the files. No background work may be running. It writes
// nothing, so a clean stop and a crash recover by the same path.
func (r *Replica) Close() error {
	for _, p := range r.hosted {
		p.index.Close()
	}
	if r.log == nil {
		return nil
	}
	return r.log.Close()
}
