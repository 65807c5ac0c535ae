package standby

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// The pages that are read ahead must cover the round trip. The unacknowledged batches should cover two stripes, so that a slow copier
	// stores its next one while the previous commits. Each may take half of Config.Memory, up to these bounds.
	maxPageWindowBytes, maxBatchWindowBytes = 192 << 20, 96 << 20
	maxBatchAppends                         = 1024
	// A lane keeps at least minAppendWeight for an append. minBatchWeight bounds the count of batches.
	minAppendWeight, minBatchWeight = 1 << 10, 32 << 10
	// No standby commits a position faster than minCommitTime, so a copier polls for its turn accordingly.
	minCommitTime       = 500 * time.Nanosecond
	minTurnPollInterval = time.Millisecond
)

var errOtherCopier = errors.New("another node has copied the same appends")

// startCopy copies the stripes of this gateway, if it has any, until stop is called.
func (s *session) startCopy(ctx context.Context, copiers []protocol.NodeID) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	if s.isCopier.Store(slices.Contains(copiers, s.config.Node)); s.isCopier.Load() {
		running.Go(func() { s.repeatCopy(ctx, copiers) })
	}
	return func() {
		cancel()
		running.Wait()
	}
}

func (s *session) repeatCopy(ctx context.Context, copiers []protocol.NodeID) {
	for delay, loggedAt := time.Duration(0), (time.Time{}); waitFor(ctx, delay) == nil; {
		if delay = statePollInterval; !s.source.isReachable() {
			continue
		}
		err := s.copyAppends(ctx, copiers)
		if ctx.Err() != nil || errors.Is(err, errOtherCopier) {
			continue
		}
		if s.recordFailure(err); errors.Is(err, errDiverged) {
			delay = time.Second
		}
		if time.Since(loggedAt) >= failureTolerance {
			loggedAt = time.Now()
			s.config.Logger.Warn("the copy from the source was interrupted", "source", s.source.clusterID, "error", err)
		}
	}
}

// copyRun is one attempt to copy the stripes of a gateway.
type copyRun struct {
	*session
	copiers   []protocol.NodeID
	tasks     *errgroup.Group
	chain     *transfer.Chain
	submitted chan submittedBatch
	// window has the getBatchWeight of each unacknowledged batch.
	window *transfer.Window
	// submittedPosition is the last one of the latest batch, or the head before the first.
	submittedPosition uint64
}

type submittedBatch struct {
	*transfer.Batch
	lastPosition  uint64
	lastTimestamp int64
	weight        int64
}

// copyAppends follows the source until it fails. An outage of the source ends it, so the comparison is repeated afterwards.
func (s *session) copyAppends(ctx context.Context, copiers []protocol.NodeID) error {
	state, err := s.changeState(ctx, nil)
	if err != nil {
		return err
	}
	ctx, release := s.source.bindToReachability(ctx)
	defer release()
	if err := compareAppends(ctx, s.readOwnPage, s.source.readPage, state.Head); err != nil {
		return err
	}
	s.updateLocked(func() {
		if errors.Is(s.failure, errDiverged) {
			s.failure = nil
		}
	})
	r := &copyRun{session: s, copiers: copiers, chain: s.config.Writer.OpenChain(), submittedPosition: state.Head}
	share := s.config.Memory
	r.window, r.submitted = transfer.NewWindow(share, min(share.MaxBytes/2, maxBatchWindowBytes)), make(chan submittedBatch, maxBatchWindowBytes/minBatchWeight)
	defer r.window.Close()
	r.tasks, ctx = errgroup.WithContext(ctx)
	s.reader.ReadPage, s.reader.GetNextRange = s.source.readReservedPage, r.waitForRange
	r.tasks.Go(func() error {
		defer close(r.submitted)
		pageWindow := transfer.NewWindow(share, min(share.MaxBytes/2, maxPageWindowBytes))
		return s.reader.ReadAppends(ctx, pageWindow, state.Head, func(page []*tagstorev1.StoredAppend) error { return r.submitPage(ctx, page) })
	})
	r.tasks.Go(func() error { return r.awaitBatches(ctx) })
	return r.tasks.Wait()
}

// waitForRange returns the next positions of this gateway once the source has them.
func (r *copyRun) waitForRange(ctx context.Context, position uint64) (after, through uint64, _ error) {
	for after, through = findStripe(r.copiers, r.config.Node, position); ; {
		if _, sourceHead := r.getHeads(); sourceHead > after {
			return after, min(through, sourceHead), nil
		}
		select {
		case <-r.source.headChanges:
		case <-ctx.Done():
			return 0, 0, context.Cause(ctx)
		}
	}
}

func (r *copyRun) submitPage(ctx context.Context, page []*tagstorev1.StoredAppend) error {
	for appends := range slices.Chunk(page, maxBatchAppends) {
		precedingPosition, last := appends[0].Position-1, appends[len(appends)-1]
		followsOtherCopier := precedingPosition != r.submittedPosition
		if followsOtherCopier {
			// A stored append waits only for seconds, so a stripe starts when the head is about one second away.
			if err := r.pollHead(ctx, precedingPosition, r.countRecentPositions); err != nil {
				return err
			}
			// These polls also show the lane that it may commit.
			r.tasks.Go(func() error { return r.pollHead(ctx, precedingPosition, func() uint64 { return 0 }) })
		}
		weight := getBatchWeight(appends)
		if err := r.window.Acquire(ctx, weight); err != nil {
			return err
		}
		batch, err := r.chain.SubmitBatch(ctx, appends, transfer.BatchOptions{RestoreVersion: r.state.Version, AwaitsHead: followsOtherCopier})
		if err != nil {
			return err
		}
		r.submittedPosition = last.GetLastPosition()
		r.submitted <- submittedBatch{batch, r.submittedPosition, last.TimestampUnixMicros, weight}
	}
	return nil
}

// getBatchWeight returns the memory of appends until they commit: their decoded form, and as much for the lane's encoding.
func getBatchWeight(appends []*tagstorev1.StoredAppend) int64 {
	return max(2*transfer.EstimateDecodedBytes(appends), int64(len(appends))*minAppendWeight, minBatchWeight)
}

// pollHead returns once the standby's head is at most the result of getMargin before position.
func (r *copyRun) pollHead(ctx context.Context, position uint64, getMargin func() uint64) error {
	for {
		state, err := r.changeState(ctx, nil)
		if err != nil {
			return err
		}
		if state.Version != r.state.Version {
			return errOtherCopier
		}
		r.recordOwnHead(state.Head)
		reached := state.Head + getMargin()
		if reached >= position {
			return nil
		}
		delay := time.Duration(min(position-reached, uint64(statePollInterval/minCommitTime))) * minCommitTime
		if err := waitFor(ctx, max(delay, minTurnPollInterval)); err != nil {
			return err
		}
	}
}

func (r *copyRun) awaitBatches(ctx context.Context) error {
	for batch := range r.submitted {
		outcome, err := batch.AwaitOutcome(ctx)
		if outcome.DuplicateEventCount > 0 || dcb.GetCode(err) == dcb.CodeConflict {
			return errOtherCopier
		}
		if err != nil {
			return err
		}
		r.window.Release(batch.weight)
		r.recordOwnHead(batch.lastPosition)
		r.recordTimestamp(batch.lastTimestamp)
	}
	return nil
}
