package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// Store implements machine.Machine. It passes messages to its stages, each of which refers only to those declared before it.
type Store struct {
	node
	writer      logWriter
	prepared    preparedTable
	retainer    blockRetainer
	directory   directory
	indexer     indexer
	table       groupTable
	space       spaceMeter
	feed        feedFollower
	applier     applier
	fetcher     spanFetcher
	comparer    comparer
	server      spanServer
	pool        readPool
	epochs      epochQueue
	reads       readQueue
	checkpoints checkpointer
	repairer    repairer
	reindexer   reindexer
	searcher    logSearcher
	scrubber    scrubber
	reclaimer   reclaimer
	eraser      eraser

	progressDueAt, spaceReportDueAt time.Duration
}

// New returns a store that opens its files when it receives its first View.
func New(env machine.Environment, config Config) (*Store, error) {
	config.applyDefaults()
	if err := durablefs.CreateDirectory(config.FS, config.Directory); err != nil {
		return nil, fmt.Errorf("create storage directory %s: %w", config.Directory, err)
	}
	s := &Store{node: node{env: env, config: config}}
	shared := &s.node
	s.writer = logWriter{node: shared}
	s.prepared = preparedTable{node: shared, leases: map[protocol.LeaseID]*leaseBlocks{}}
	s.directory = directory{node: shared, prepared: &s.prepared, garbageFrom: maxAddress}
	s.retainer = blockRetainer{node: shared, prepared: &s.prepared, writer: &s.writer, extendPurges: s.reclaimer.extendPurges}
	s.indexer = indexer{node: shared}
	s.reindexer = reindexer{node: shared, directory: &s.directory, indexer: &s.indexer, repairer: &s.repairer}
	s.table = groupTable{node: shared, directory: &s.directory, indexer: &s.indexer}
	s.space = spaceMeter{node: shared, indexer: &s.indexer}
	s.feed = feedFollower{node: shared}
	s.applier = applier{node: shared, prepared: &s.prepared, directory: &s.directory, indexer: &s.indexer, table: &s.table}
	s.fetcher = spanFetcher{writer: &s.writer, prepared: &s.prepared, feed: &s.feed, applier: &s.applier, space: &s.space}
	s.fetcher.transferClient = transferClient{node: shared, maxBytes: max(config.MaxTransferBytes/8, 1), avoidedUntil: map[protocol.NodeID]time.Duration{}}
	s.fetcher.loads = map[protocol.NodeID]reportedLoad{}
	s.comparer = comparer{node: shared, feed: &s.feed}
	s.server = spanServer{node: shared, comparer: &s.comparer, directory: &s.directory}
	s.pool = readPool{node: shared}
	s.epochs = epochQueue{node: shared, pool: &s.pool, writer: &s.writer, prepared: &s.prepared, indexer: &s.indexer, feed: &s.feed}
	s.reads = readQueue{node: shared, pool: &s.pool, directory: &s.directory, indexer: &s.indexer}
	s.checkpoints = checkpointer{node: shared, prepared: &s.prepared, directory: &s.directory, addState: s.addStageState}
	s.repairer = repairer{node: shared, prepared: &s.prepared, directory: &s.directory, fetcher: &s.fetcher}
	s.searcher = logSearcher{node: shared, prepared: &s.prepared, fetcher: &s.fetcher, repairer: &s.repairer}
	s.scrubber = scrubber{node: shared, writer: &s.writer, directory: &s.directory, repairer: &s.repairer, searcher: &s.searcher, checkpoints: &s.checkpoints}
	s.reclaimer = reclaimer{
		node: shared, writer: &s.writer, prepared: &s.prepared, directory: &s.directory, repairer: &s.repairer, searcher: &s.searcher, checkpoints: &s.checkpoints,
		fetcher: &s.fetcher, indexer: &s.indexer, reads: &s.reads,
	}
	s.eraser = eraser{node: shared, directory: &s.directory, fetcher: &s.fetcher, reclaimer: &s.reclaimer, repairer: &s.repairer}
	return s, nil
}

// Step implements machine.Machine.
func (s *Store) Step(from protocol.Address, message protocol.Message) {
	if view, isView := message.(*protocol.View); isView {
		s.handleView(view)
		return
	}
	if s.hasFailed {
		return
	}
	// The positions of a sender from before a forced recovery may be those of the lost history.
	if s.view != nil && s.view.Map.IsInEarlierHistory(from.Node) {
		return
	}
	switch message := message.(type) {
	case *protocol.EpochRequest:
		s.epochs.addRequest(from, message)
	case *protocol.EventRequest:
		s.reads.addEventRequest(from, message)
	case *protocol.SpanRequest:
		s.server.addRequest(from, message)
	case *protocol.SpanReply:
		s.fetcher.handleSpanReply(from.Node, message)
		s.comparer.handleSpanReply(from.Node, message)
	case *protocol.FeedFrame:
		s.feed.handleFrame(from.Node, message)
		s.comparer.handleFrame(message)
		s.searcher.handleFrame(message)
	case *protocol.HeadReply:
		s.feed.handleHeadReply(message)
	case *protocol.NotLeader:
		s.feed.handleNotLeader(from.Node)
	}
}

func (s *Store) handleView(view *protocol.View) {
	previous := s.view
	if s.view = view; s.hasFailed {
		return
	}
	if previous == nil {
		if err := s.openFiles(); err != nil {
			s.failNode(err)
		} else if err := s.comparer.startComparisons(); err != nil {
			s.failNode(err)
		}
	} else if view.Map.Version != previous.Map.Version {
		if s.table.reconcileGroups(); s.hosted == nil {
			s.prepared.dropBlocks(func(*preparedBlock) bool { return true })
		}
		s.reclaimer.noteGarbage()
		s.fetcher.restartRequests(previous.Map)
	}
	s.feed.adoptView(previous)
}

// Flush implements machine.Machine.
func (s *Store) Flush() {
	if s.view == nil || s.hasFailed {
		return
	}
	s.stalls.recordFlush(s.env.Now())
	// The disk and the sequencer work while the index does.
	isSpanDue := s.directory.closeSpanIfDue(s.writer.isWriteDue(), s.fetcher.isCopyAwaitingFlush())
	s.checkpoints.advanceCheckpoint(isSpanDue)
	s.writer.startWrite(isSpanDue)
	s.feed.pollFeed(max(s.epochs.awaitedPosition, s.reads.awaitedPosition))
	s.applier.applyPending()
	s.writer.laneCount = s.prepared.activeLeaseCount
	s.fetcher.fetchMissing()
	s.retainer.relogOldBlocks()
	s.epochs.answerRequests()
	s.reads.startReads()
	s.comparer.advanceComparisons()
	s.server.startTransfers()
	s.reindexer.advanceReindexing()
	s.repairer.advanceRepairs()
	s.searcher.advanceSearch()
	s.scrubber.advanceScrub()
	s.eraser.advanceErasure()
	s.reclaimer.advanceReclaiming()
	s.directory.updateDurablePositions()
	s.indexer.boundReplay(s.checkpoints.durable)
	s.indexer.startJobs(func(partition int) uint64 { return s.directory.partitions[partition].durable })
	if s.isDue(&s.progressDueAt, progressInterval) {
		s.writer.maintainFiles()
		s.reportProgress()
	}
}

// PauseReindexing removes the index, and leaves its space to the data that peers must supply. It does nothing if a partition has no peer.
// It must be called as a step of the machine.
func (s *Store) PauseReindexing(isPaused bool) {
	if isPaused = isPaused && s.selectUnreplicated(s.hosted) == nil; isPaused && !s.reindexer.isPaused {
		s.env.Logger().Warn("the disk is full, so the index is removed, and is built once the log is complete")
		for id := range iteratePartitions(s.hosted) {
			s.indexer.dropPartition(int(id))
		}
		s.reindexer.findLaggingPartitions()
	}
	s.reindexer.isPaused = isPaused
}

// GetIdleDuration implements machine.Idler.
func (s *Store) GetIdleDuration() time.Duration {
	if s.view == nil || s.hasFailed {
		return machine.MaxIdleDuration
	}
	waitingCount := len(s.comparer.comparisons) + len(s.epochs.waiting) + len(s.reads.ahead) + len(s.server.transfers) + len(s.fetcher.replacements) + len(s.directory.unlogged)
	if waitingCount > 0 || s.stalls.isTicking || s.log.GetDurableEnd() < s.log.GetEnd() || s.indexer.lagging != nil || s.checkpoints.isOutdated() || s.reclaimer.hasRequests() || !s.eraser.isIdle() ||
		len(s.groups) > 1 || slices.ContainsFunc(s.groups, func(g *group) bool { return g.isStalled || !g.isCaughtUp }) {
		return 0
	}
	return min(s.feed.getIdleDuration(), s.scrubber.getIdleDuration(), s.progressDueAt-s.env.Now())
}

// Close releases the files. No background work may be running. It writes
// nothing, so a clean stop and a crash recover by the same path.
func (s *Store) Close() error {
	if s.indexer.index != nil {
		s.indexer.index.Close()
	}
	if s.log == nil {
		return nil
	}
	return s.log.Close()
}
