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
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// Replica implements machine.Machine.
type Replica struct {
	env    machine.Environment
	config Config
	now    time.Duration
	failed bool

	// view and log are nil until the first View has opened the store.
	view *protocol.View
	log  *recordlog.Log
	// directory holds the log, the checkpoint and the indexes.
	directory string
	// partitions is indexed by ID, and nil where the node hosts no replica.
	partitions []*partition
	hosted     []*partition
	// retired partitions are closed, and are destroyed once their jobs end.
	retired          []*partition
	tasks            taskScheduler
	isFlushRequested bool

	prepared    preparedTable
	transferred transferCache
	copy        copyState
	copyServer  copyServer
	parseCache  index.ParseCache
	summaries   *index.SummaryCache
	// ready is the immutable set that the latest acknowledgment carried.
	ready       protocol.PartitionSet
	feed        feedState
	writes      writeState
	budget      backgroundBudget
	maintenance maintenanceState
	scrub       scrubState
	scans       scanState
	replies     replyQueue
	// servingCount is the number of fetch replies being read from disk.
	servingCount int
	// unresponsivePeer is the latest peer whose fetch timed out, until it replies.
	unresponsivePeer protocol.NodeID
	// transferredBytes sums the records that peers have sent.
	transferredBytes uint64
	// meanRecordBytes is a moving average over the logged records.
	meanRecordBytes int
}

// New returns a replica that opens its store when it receives its first View.
func New(env machine.Environment, config Config) (*Replica, error) {
	config.applyDefaults()
	if err := durablefs.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create storage directory %s: %w", config.Directory, err)
	}
	return &Replica{
		env: env, config: config, writes: writeState{freeBytes: math.MaxUint64}, replies: replyQueue{env: env},
		budget: backgroundBudget{basePause: jobProcessorTime / time.Duration(config.CoreCount), sleep: config.Sleep},
	}, nil
}

// Step implements machine.Machine.
func (r *Replica) Step(from protocol.Address, message protocol.Message) {
	r.now = r.env.Now()
	switch message := message.(type) {
	case *protocol.View:
		r.handleView(message)
	case *protocol.PrepareBatch:
		r.handlePrepareBatch(from, message)
	case *protocol.LookupBatch:
		r.handleLookupBatch(from, message)
	case *protocol.FeedFrame:
		r.handleFeedFrame(from.Node, message)
	case *protocol.HeadReply:
		r.handleHeadReply(message)
	case *protocol.NotLeader:
		r.handleNotLeader(from.Node)
	case *protocol.FetchRequest:
		r.serveWhenIdle(r.findPartition(message.Partition), func() { r.serveFetch(from, message) })
	case *protocol.CopyRequest:
		r.queueCopyRequest(from, message)
	case *protocol.TransferReply:
		r.handleTransferReply(from.Node, message)
	}
}

// Flush implements machine.Machine.
func (r *Replica) Flush() {
	if r.view == nil || r.failed {
		return
	}
	r.now = r.env.Now()
	// The disk and the sequencer work while the partitions do.
	r.startWrite()
	r.pollMainFeed()
	r.startSummaries(summaryBatchCount)
	r.advanceServedCopies()
	r.startTasks()
	r.startScans()
	r.replies.sendReplies()
	r.applyFences()
	r.pollCatchUpFeed()
	r.startFetches()
	r.advanceCopy()
	r.runMaintenance()
	r.startWrite()
}

// GetIdleDuration implements machine.Idler.
func (r *Replica) GetIdleDuration() time.Duration {
	isBusy := func(p *partition) bool { return !p.canServe() || p.durable < r.feed.head }
	switch poll := &r.feed.main; {
	case r.replies.unansweredCount > 0 || len(r.retired) > 0 || len(r.copyServer.queue) > 0 || slices.ContainsFunc(r.hosted, isBusy):
		return 0
	case poll.request != nil:
		return min(diskUsageInterval, poll.resendAt-r.now)
	case len(r.hosted) > 0:
		return min(diskUsageInterval, r.feed.pacing.dueAt-r.now)
	default:
		return machine.MaxIdleDuration
	}
}

// requestFlush causes another Flush before the next tick, since one follows every completion.
func (r *Replica) requestFlush() {
	if !r.isFlushRequested {
		r.isFlushRequested = true
		r.env.RunInBackground(func() {}, func() { r.isFlushRequested = false })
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

func (r *Replica) failNode(err error) {
	if !r.failed {
		r.failed = true
		r.env.Fail(fmt.Errorf("storage in %s: %w", r.config.Directory, err))
	}
}

// newRequestID returns a non-zero ID that no earlier process start has used.
func (r *Replica) newRequestID() uint64 { return r.env.Random().Uint64() | 1 }

// isDue reports whether *deadline has passed, and if so moves it interval ahead.
func (r *Replica) isDue(deadline *time.Duration, interval time.Duration) bool {
	if r.now < *deadline {
		return false
	}
	*deadline = r.now + interval
	return true
}
