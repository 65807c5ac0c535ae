// Package standby makes a cluster follow another, and promotes it. See docs/operations.md.
//
// All durable state is in protocol.Restore and the events. Each append commits at its position or not at all, and only under the
// version of that state, so any number of nodes may copy at once. The division of the work is only an optimization.
package standby

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	viewPollInterval = 250 * time.Millisecond
	// statePollInterval separates the requests of a gateway for the head of its own cluster.
	statePollInterval = 50 * time.Millisecond
	// A failure is a problem once it has lasted for failureTolerance, and a lag from maxHealthyLag on.
	failureTolerance = 5 * time.Second
	maxHealthyLag    = time.Minute
)

// Config configures NewFollower.
type Config struct {
	Node    protocol.NodeID
	Archive backend.Archive
	Writer  *transfer.Writer
	// GetView returns nil until the node has registered.
	GetView func() *protocol.View
	// Memory has the appends that have been read and not yet committed.
	Memory *memory.Share
	Logger *slog.Logger
}

// State is that of a standby, at a head that it had at PolledAt or later.
type State struct {
	backend.RestoreState
	PolledAt time.Time
}

// Follower runs on each gateway. It is idle unless the cluster is a standby.
type Follower struct {
	config Config
	// state is the latest linearizable one, or nil if that is not a standby.
	state atomic.Pointer[State]

	mutex      sync.Mutex
	isWatching bool
	lag        lagTracker
	rate       rateTracker
	// failure is the latest one since failedAt. The standby has neither advanced nor been current since then.
	failure  error
	failedAt time.Time
	// successorID is the cluster in whose favour the source has been read-only since retiredAt, or empty.
	successorID string
	retiredAt   time.Time
	erasures    erasureCheck
	// repeatedPurge is the latest one that this process has repeated on the standby.
	repeatedPurge sourcePurge
}

// NewFollower returns a follower that does nothing before Run.
func NewFollower(config Config) *Follower {
	return &Follower{config: config}
}

// GetState returns a recent state of the standby with its head, or nil.
func (f *Follower) GetState() *State { return f.state.Load() }

// Run returns when ctx has ended.
func (f *Follower) Run(ctx context.Context) {
	for ; ctx.Err() == nil; _ = waitFor(ctx, viewPollInterval) {
		if view := f.config.GetView(); view != nil && view.Map.Restore.Standby != nil {
			f.superviseSessions(ctx)
		}
	}
}

// superviseSessions runs one session for each version of the state, until the node's map is no longer that of a standby.
func (f *Follower) superviseSessions(ctx context.Context) {
	var running *session
	defer func() {
		running.stopSession()
		f.state.Store(nil)
	}()
	for ; ctx.Err() == nil && f.config.GetView().Map.Restore.Standby != nil; _ = waitFor(ctx, statePollInterval) {
		polledAt := time.Now()
		state, err := f.changeState(ctx, nil)
		if err != nil || state.Standby == nil {
			continue
		}
		f.state.Store(&State{state, polledAt})
		isWatcher := f.getRank() < protocol.MaxCopierCount || slices.Contains(state.Standby.Copiers, f.config.Node)
		if running != nil && (!isWatcher || running.state.Version != state.Version) {
			running.stopSession()
			running = nil
		}
		if running == nil && isWatcher {
			running = f.startSession(ctx, state)
		}
		f.recordOwnHead(state.Head)
	}
}

// changeState only returns the state if change is nil.
func (f *Follower) changeState(ctx context.Context, change *protocol.RestoreChange) (backend.RestoreState, error) {
	return backend.Await(ctx, f.config.Archive.SubmitRestoreChanges, change, dcb.CodeUnavailable)
}

func (f *Follower) readOwnPage(ctx context.Context, after, through uint64) (*tagstorev1.ReadAppendsResponse, error) {
	page, err := backend.Await(ctx, f.config.Archive.SubmitRecordReads, backend.RecordRange{After: after, Through: through}, dcb.CodeUnavailable)
	return transfer.ConvertPage(page), err
}

// getRank counts the running gateways that precede this one.
func (f *Follower) getRank() (rank int) {
	for _, node := range f.config.GetView().Map.Nodes {
		if node.ID < f.config.Node && node.Roles&protocol.RoleGateway != 0 && !node.Down {
			rank++
		}
	}
	return rank
}

func (f *Follower) updateLocked(update func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	update()
}

func (f *Follower) getHeads() (ownHead, sourceHead uint64) {
	f.updateLocked(func() { ownHead, sourceHead = f.lag.ownHead, f.lag.sourceHead })
	return ownHead, sourceHead
}

func (f *Follower) recordOwnHead(head uint64) {
	f.updateLocked(func() {
		if head > f.lag.ownHead {
			f.failure = nil
		}
		f.lag.recordOwnHead(head)
		f.rate.recordHead(f.lag.ownHead, time.Now())
	})
}

func (f *Follower) countRecentPositions() (count uint64) {
	f.updateLocked(func() { count = f.rate.countRecentPositions() })
	return count
}

func (f *Follower) recordSample(sample headSample) {
	f.updateLocked(func() {
		if f.lag.addSample(sample); sample.head == f.lag.ownHead && !errors.Is(f.failure, errDiverged) {
			f.failure = nil
		}
	})
}

func (f *Follower) recordSuccessor(successorID string) {
	f.updateLocked(func() {
		if successorID != f.successorID {
			f.successorID, f.retiredAt = successorID, time.Now()
		}
	})
}

func (f *Follower) recordFailure(err error) {
	f.updateLocked(func() {
		if f.failure == nil {
			f.failedAt = time.Now()
		}
		// A divergence explains more than the failure of another endpoint does.
		if !errors.Is(f.failure, errDiverged) || errors.Is(err, errDiverged) {
			f.failure = err
		}
	})
}

// GetReport returns nil unless the node watches the source of a standby.
func (f *Follower) GetReport() (report *protocol.StandbyReport, problems []dcb.Problem) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.isWatching {
		return nil, nil
	}
	report = &protocol.StandbyReport{SourceHead: f.lag.sourceHead}
	report.Lag, report.IsLagKnown = f.lag.getLag(time.Now())
	switch {
	case errors.Is(f.failure, errDiverged):
		problems = []dcb.Problem{{
			Description: fmt.Sprintf("the standby has stopped: %v", f.failure),
			Action:      "keep the standby's events with `tagstore standby promote --accept-data-loss`, or replace it by an empty standby",
		}}
	case f.failure != nil && time.Since(f.failedAt) >= failureTolerance:
		problems = []dcb.Problem{{
			Description: fmt.Sprintf("the standby does not follow its source: %v", f.failure),
			Action:      "check the source and the link to it. To change the endpoints or credentials, repeat `tagstore standby start`",
		}}
	case f.successorID != "" && time.Since(f.retiredAt) >= failureTolerance:
		problems = []dcb.Problem{{
			Description: fmt.Sprintf("the source is read-only in favour of cluster %s, and this cluster is still its standby", f.successorID),
			Action: "if this cluster was to take over, no cluster accepts appends: repeat `tagstore standby promote`, or run `tagstore standby cancel-promotion`. " +
				"Otherwise follow that cluster with `tagstore standby start`",
		}}
	// Before the first sample, the lag is the age of the last event, which an idle source also has.
	case (!f.lag.currentAt.IsZero() || f.lag.sourceHead > f.lag.ownHead) && report.Lag >= maxHealthyLag:
		problems = []dcb.Problem{{
			Description: fmt.Sprintf("the standby is more than %v behind its source", maxHealthyLag),
			Action:      "wait if its position approaches that of the source. Otherwise check the bandwidth of the link and the load of the standby",
		}}
	}
	return report, append(problems, f.erasures.listProblems()...)
}
