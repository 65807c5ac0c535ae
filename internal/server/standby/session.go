package standby

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// A watcher takes over once the head has been behind and unchanged for takeoverDelay times its rank.
	takeoverDelay = time.Second
	// yieldDelay is added after a copy has met the appends of another node, so that one of the two continues undisturbed.
	yieldDelay = takeoverDelay / 2
	// The ranges that are read ahead, at about 1 MiB each, must cover the round trip. Each takes memoryBytesPerRange of the node's memory.
	memoryBytesPerRange          = 32 << 20
	minRangeCount, maxRangeCount = 4, 48
	maxBatchAppends              = 1024
	maxUnacknowledgedBatches     = 24
)

var errOtherCopier = errors.New("another node has copied the same appends")

// session watches the source and copies from it, for one version of the standby's state.
type session struct {
	*Follower
	state     backend.RestoreState
	source    sourceEndpoints
	isCopying atomic.Bool
	cancel    context.CancelFunc
	tasks     sync.WaitGroup
}

func (f *Follower) startSession(ctx context.Context, state backend.RestoreState) *session {
	s := &session{Follower: f, state: state, source: sourceEndpoints{clusterID: state.Standby.SourceID, headChanges: make(chan struct{}, 1)}}
	ctx, s.cancel = context.WithCancel(ctx)
	f.updateLocked(func() { f.isWatching, f.failure, f.lag = true, nil, lagTracker{ownHead: state.Head} })
	for index := range state.Standby.Link.Endpoints {
		s.tasks.Go(func() { s.watchEndpoint(ctx, index) })
	}
	s.tasks.Go(func() { s.loadLastTimestamp(ctx) })
	s.tasks.Go(func() { s.copyWhenDue(ctx) })
	return s
}

// stopSession does nothing if s is nil.
func (s *session) stopSession() {
	if s != nil {
		s.cancel()
		s.tasks.Wait()
		s.updateLocked(func() { s.isWatching = false })
	}
}

// loadLastTimestamp gives a restarted standby a lag while its source does not answer.
func (s *session) loadLastTimestamp(ctx context.Context) {
	for {
		last, err := transfer.PageReader(s.readOwnPage).ReadAppendAt(ctx, s.state.Head)
		if last != nil {
			s.recordTimestamp(last.TimestampUnixMicros)
		}
		if err == nil || waitFor(ctx, retryDelay) != nil {
			return
		}
	}
}

func (s *session) recordTimestamp(unixMicros int64) {
	s.updateLocked(func() {
		if timestamp := time.UnixMicro(unixMicros); timestamp.After(s.lag.lastEventAt) {
			s.lag.lastEventAt = timestamp
		}
	})
}

func (s *session) copyWhenDue(ctx context.Context) {
	for extraDelay, loggedAt := time.Duration(0), (time.Time{}); s.waitForStall(ctx, extraDelay) == nil; {
		s.isCopying.Store(true)
		err := s.copyAppends(ctx)
		s.isCopying.Store(false)
		if extraDelay = yieldDelay; ctx.Err() != nil || errors.Is(err, errOtherCopier) {
			continue
		}
		if s.recordFailure(err); !errors.Is(err, errDiverged) {
			extraDelay = retryDelay
		}
		if time.Since(loggedAt) >= failureTolerance {
			loggedAt = time.Now()
			s.config.Logger.Warn("the copy from the source was interrupted", "source", s.source.clusterID, "error", err)
		}
	}
}

// waitForStall returns once the standby lacks events of the source, and no watcher of a lower rank has added any in time.
func (s *session) waitForStall(ctx context.Context, extraDelay time.Duration) error {
	for stalledHead, stalledAt := uint64(0), time.Now(); ; {
		ownHead, sourceHead := s.getHeads()
		if ownHead != stalledHead || ownHead >= sourceHead || !s.source.isReachable() {
			stalledHead, stalledAt = ownHead, time.Now()
		} else if time.Since(stalledAt) >= extraDelay+time.Duration(s.getRank())*takeoverDelay {
			return context.Cause(ctx)
		}
		if err := waitFor(ctx, statePollInterval); err != nil {
			return err
		}
	}
}

// submittedBatch ends with the append last.
type submittedBatch struct {
	*transfer.Batch
	lastPosition  uint64
	lastTimestamp int64
}

// copyAppends follows the source until it fails. An outage of the source ends it, so the comparison is repeated afterwards.
func (s *session) copyAppends(ctx context.Context) error {
	state, err := s.changeState(ctx, nil)
	if err != nil {
		return err
	}
	ctx, release := s.source.bindToReachability(ctx)
	defer release()
	if err := compareAppends(ctx, s.readOwnPage, s.source.readPage, state.Head); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	chain, submitted := s.config.Writer.OpenChain(), make(chan submittedBatch, maxUnacknowledgedBatches)
	group.Go(func() error {
		defer close(submitted)
		reader := transfer.RangeReader{
			ReadPage: s.source.readPage, GetEnd: s.waitForSourceHead, MaxRangeCount: int(min(max(s.config.MemoryBytes/memoryBytesPerRange, minRangeCount), maxRangeCount)),
		}
		return reader.ReadAppends(ctx, state.Head, func(page []*tagstorev1.StoredAppend) error { return s.submitPage(ctx, chain, page, submitted) })
	})
	group.Go(func() error {
		for batch := range submitted {
			outcome, err := batch.AwaitOutcome(ctx)
			if outcome.DuplicateEventCount > 0 || dcb.GetCode(err) == dcb.CodeConflict {
				return errOtherCopier
			}
			if err != nil {
				return err
			}
			s.recordOwnHead(batch.lastPosition)
			s.recordTimestamp(batch.lastTimestamp)
		}
		return nil
	})
	return group.Wait()
}

// waitForSourceHead returns a head of the source beyond position.
func (s *session) waitForSourceHead(ctx context.Context, position uint64) (uint64, error) {
	for {
		if _, sourceHead := s.getHeads(); sourceHead > position {
			return sourceHead, nil
		}
		select {
		case <-s.source.headChanges:
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		}
	}
}

func (s *session) submitPage(ctx context.Context, chain *transfer.Chain, page []*tagstorev1.StoredAppend, submitted chan<- submittedBatch) error {
	for appends := range slices.Chunk(page, maxBatchAppends) {
		last := appends[len(appends)-1]
		batch, err := chain.SubmitBatch(ctx, appends, s.state.Version)
		if err == nil {
			err = transfer.SendValue(ctx, submitted, submittedBatch{batch, last.GetLastPosition(), last.TimestampUnixMicros})
		}
		if err != nil {
			return err
		}
	}
	return nil
}
