// Package blockstore is the state machine of a storage node on the columnar write path. It logs
// blocks as it receives them, applies the commit feed to them, and answers lookups and reads.
// journal/columnar-epochs.md has the design, and lists what it does not do yet.
//
// All partitions of the node apply in lockstep, so the node has one applied position.
package blockstore

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// progressInterval separates two reports of the durable position.
const progressInterval = 500 * time.Millisecond

// Store implements machine.Machine. It passes messages to its stages, each of which refers only to those declared before it.
type Store struct {
	node
	writer      logWriter
	prepared    preparedTable
	directory   directory
	indexer     indexer
	reindexer   reindexer
	feed        feedFollower
	applier     applier
	fetcher     spanFetcher
	epochs      epochQueue
	reads       readQueue
	checkpoints checkpointer

	progressDueAt time.Duration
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
	s.directory = directory{node: shared, prepared: &s.prepared}
	s.indexer = indexer{node: shared}
	s.reindexer = reindexer{node: shared, directory: &s.directory, indexer: &s.indexer}
	s.feed = feedFollower{node: shared}
	s.applier = applier{node: shared, prepared: &s.prepared, directory: &s.directory, indexer: &s.indexer, feed: &s.feed}
	s.fetcher = spanFetcher{node: shared, writer: &s.writer, prepared: &s.prepared, feed: &s.feed, applier: &s.applier}
	s.epochs = epochQueue{node: shared, writer: &s.writer, prepared: &s.prepared, indexer: &s.indexer, applier: &s.applier}
	s.reads = readQueue{node: shared, directory: &s.directory, indexer: &s.indexer, applier: &s.applier}
	s.checkpoints = checkpointer{node: shared, prepared: &s.prepared, directory: &s.directory}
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
		s.reads.addSpanRequest(from, message)
	case *protocol.SpanReply:
		s.fetcher.handleReply(message)
	case *protocol.FeedFrame:
		s.feed.handleFrame(from.Node, message)
	case *protocol.HeadReply:
		s.feed.handleHeadReply(message)
	case *protocol.NotLeader:
		s.feed.handleNotLeader(from.Node)
	}
}

func (s *Store) handleView(view *protocol.View) {
	previous := s.view
	var hosted protocol.PartitionSet
	for index, partition := range view.Map.Partitions {
		if slices.Contains(partition.Replicas, s.env.Address().Node) {
			hosted.Add(protocol.PartitionID(index))
		}
	}
	s.view = view
	switch {
	case previous == nil:
		s.setHosted(hosted)
		if err := s.openFiles(); err != nil {
			s.failNode(err)
		}
	case !slices.Equal(hosted, s.hosted):
		s.failNode(errPartitionsChanged)
	}
	s.feed.adoptView(previous)
}

// Flush implements machine.Machine.
func (s *Store) Flush() {
	if s.view == nil || s.hasFailed {
		return
	}
	// The disk and the sequencer work while the index does.
	isSpanDue := s.directory.closeSpanIfDue(s.writer.isWriteDue())
	s.checkpoints.advanceCheckpoint(isSpanDue)
	s.writer.startWrite(isSpanDue)
	s.feed.pollFeed(max(s.epochs.awaitedPosition, s.reads.awaitedPosition))
	s.applier.applyPending()
	s.writer.laneCount = s.prepared.activeLeaseCount
	s.fetcher.fetchMissing()
	s.epochs.answerRequests()
	s.reads.startReads()
	s.reindexer.advanceReindexing()
	s.indexer.startJobs(s.directory.getDurablePosition())
	if s.isDue(&s.progressDueAt, progressInterval) {
		s.writer.maintainFiles()
		s.reportProgress()
	}
}

func (s *Store) reportProgress() {
	report := &protocol.ProgressReport{Incarnation: s.view.Incarnation, MapVersion: s.view.Map.Version, DiskFull: s.writer.isDiskFull()}
	for _, id := range s.listHosted() {
		report.Partitions = append(report.Partitions, protocol.PartitionProgress{Partition: id, Durable: s.directory.getDurablePosition()})
	}
	if len(report.Partitions) > 0 {
		s.env.Send(protocol.Address{Node: s.env.Address().Node, Actor: protocol.ActorMembership}, report)
	}
}

// Status is a snapshot of a store for operators.
type Status struct {
	// IsCurrent is set while the node's acknowledgments count for Partitions, and it answers their lookups.
	IsCurrent, IsDiskFull bool
	Partitions            []protocol.PartitionID
	Applied, Durable      uint64
	// LogEnd and DurableLogEnd are addresses in the log.
	LogEnd, DurableLogEnd uint64
	// TransferredBytes sums the blocks that peers have sent since the start.
	TransferredBytes uint64
}

// GetStatus must be called as a step of the machine.
func (s *Store) GetStatus() Status {
	if s.view == nil || s.hasFailed {
		return Status{}
	}
	return Status{
		IsCurrent: len(s.hosted) == 0 || s.applier.isCurrent() && s.indexer.canLookUp(), IsDiskFull: s.writer.isDiskFull(), Partitions: s.listHosted(),
		Applied: s.directory.applied, Durable: s.directory.getDurablePosition(),
		LogEnd: s.log.GetEnd(), DurableLogEnd: s.log.GetDurableEnd(), TransferredBytes: s.fetcher.transferredBytes,
	}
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
