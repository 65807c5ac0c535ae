package standby

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/server/transfer"
)

// session watches the source and copies from it, for one version of the standby's state.
type session struct {
	*Follower
	state    backend.RestoreState
	source   sourceEndpoints
	isCopier atomic.Bool
	// sourcePurgeVersion is the highest that the source has reported. Follower.mutex guards it.
	sourcePurgeVersion uint64
	// reader keeps the length of its ranges from one copy to the next.
	reader transfer.RangeReader
	cancel context.CancelFunc
	tasks  sync.WaitGroup
}

func (f *Follower) startSession(ctx context.Context, state backend.RestoreState) *session {
	s := &session{Follower: f, state: state, source: sourceEndpoints{clusterID: state.Standby.SourceID, headChanges: make(chan struct{}, 1)}}
	ctx, s.cancel = context.WithCancel(ctx)
	f.updateLocked(func() { f.isWatching, f.failure, f.successorID, f.lag = true, nil, "", lagTracker{ownHead: state.Head} })
	for index := range state.Standby.Link.Endpoints {
		s.tasks.Go(func() { s.watchEndpoint(ctx, index) })
	}
	s.tasks.Go(func() { s.loadLastTimestamp(ctx) })
	s.tasks.Go(func() { s.maintainCopiers(ctx) })
	s.tasks.Go(func() { s.checkErasures(ctx) })
	s.tasks.Go(func() { s.repeatPurges(ctx) })
	return s
}

// isFirstCopier selects one gateway for the work that the standby needs only once.
func (s *session) isFirstCopier() bool {
	copiers := s.GetState().Standby.Copiers
	return len(copiers) > 0 && slices.Min(copiers) == s.config.Node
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
