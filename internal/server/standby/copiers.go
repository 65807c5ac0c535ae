package standby

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// One lane cannot store the appends of a whole cluster, so the copiers take stripes of positions in rotation. Each stores its stripe
// while the earlier ones commit. A gateway that reaches the source adds itself to the copiers, and removes the one at whose stripe the head has stopped.

const (
	// stripeLength makes the handover, which waits for a commit and a head, small beside the stripe's own commits.
	stripeLength = 1 << 15
	// The stall timeout doubles with each removal, so that a slow link keeps a copier. It halves after each stallTimeoutHalfLife without one.
	minStallTimeout      = time.Second
	maxStallTimeout      = 32 * time.Second
	stallTimeoutHalfLife = 15 * time.Second
	// rejoinDelay keeps a removed gateway out, unless no copier remains.
	rejoinDelay = 10 * time.Second
)

// findCopier returns the one of the append that starts at position.
func findCopier(copiers []protocol.NodeID, position uint64) protocol.NodeID {
	return copiers[(position-1)/stripeLength%uint64(len(copiers))]
}

// findStripe returns the first positions of node after position, as (after, through]. copiers must have node.
func findStripe(copiers []protocol.NodeID, node protocol.NodeID, position uint64) (after, through uint64) {
	for after = position; ; after = through {
		if through = (after/stripeLength + 1) * stripeLength; findCopier(copiers, through) == node {
			return after, through
		}
	}
}

// copierPlanner decides the changes of the copiers that one gateway proposes.
type copierPlanner struct {
	node    protocol.NodeID
	copiers []protocol.NodeID
	// The head has been stalledHead, and behind a reachable source, since stalledAt.
	stalledHead uint64
	stalledAt   time.Time
	// stallTimeout was last changed at timeoutChangedAt.
	stallTimeout     time.Duration
	timeoutChangedAt time.Time
	mayJoinAt        time.Time
}

// copierObservation is the input of a copierPlanner.
type copierObservation struct {
	// sampledAt is the time of the latest request that the source has answered. A stall counts only until then, since the whole link may have failed.
	now, sampledAt      time.Time
	clusterMap          *protocol.ClusterMap
	copiers             []protocol.NodeID
	ownHead, sourceHead uint64
	// canCopy is set if the gateway reaches the source, and knows of no divergence.
	canCopy bool
}

// planChange returns nil if the copiers should stay as they are.
func (p *copierPlanner) planChange(o copierObservation) *protocol.StandbyChange {
	p.observeCopiers(o.copiers, o.now)
	if !o.canCopy || o.ownHead >= o.sourceHead || o.ownHead != p.stalledHead {
		p.stalledHead, p.stalledAt = o.ownHead, o.now
	}
	downIndex := slices.IndexFunc(o.copiers, func(id protocol.NodeID) bool { return id != p.node && isDown(o.clusterMap, id) })
	switch {
	case !o.canCopy:
	case downIndex >= 0:
		return &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: o.copiers[downIndex]}
	case len(o.copiers) == 0 || len(o.copiers) < protocol.MaxCopierCount && !slices.Contains(o.copiers, p.node) && !o.now.Before(p.mayJoinAt):
		return &protocol.StandbyChange{Action: protocol.ActionAddCopier, Copier: p.node}
	case o.sampledAt.Sub(p.stalledAt) >= p.stallTimeout && findCopier(o.copiers, o.ownHead+1) != p.node:
		return &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: findCopier(o.copiers, o.ownHead+1)}
	}
	return nil
}

func isDown(clusterMap *protocol.ClusterMap, id protocol.NodeID) bool {
	node := clusterMap.FindNode(id)
	return node == nil || node.Down
}

func (p *copierPlanner) observeCopiers(copiers []protocol.NodeID, now time.Time) {
	if now.Sub(p.timeoutChangedAt) >= stallTimeoutHalfLife {
		p.stallTimeout, p.timeoutChangedAt = max(p.stallTimeout/2, minStallTimeout), now
	}
	for _, id := range p.copiers {
		if slices.Contains(copiers, id) {
			continue
		}
		if p.stallTimeout, p.timeoutChangedAt = min(2*p.stallTimeout, maxStallTimeout), now; id == p.node {
			p.mayJoinAt = now.Add(rejoinDelay)
		}
	}
	if !slices.Equal(p.copiers, copiers) {
		p.copiers, p.stalledAt = copiers, now
	}
}

// confirmStall reports whether the standby is still at head after the source has served the next position.
// An overloaded source answers for its head long before it serves a page, and a removal would restart every copy.
func (s *session) confirmStall(ctx context.Context, head uint64) bool {
	if _, err := s.source.readPage(ctx, head, head+1); err != nil {
		return false
	}
	ownHead, _ := s.getHeads()
	return ownHead == head
}

// maintainCopiers runs the planner, and a copy for each list of copiers that has this gateway.
func (s *session) maintainCopiers(ctx context.Context) {
	planner, stopCopy := copierPlanner{node: s.config.Node}, func() {}
	defer func() { stopCopy() }()
	for waitFor(ctx, statePollInterval) == nil {
		state := s.GetState()
		if time.Since(state.PolledAt) > minStallTimeout/2 {
			planner.stalledAt = time.Now() // The standby's own sequencer does not answer.
			continue
		}
		o := copierObservation{now: time.Now(), clusterMap: s.config.GetView().Map, copiers: state.Standby.Copiers, canCopy: s.source.isReachable()}
		s.updateLocked(func() {
			o.ownHead, o.sourceHead, o.sampledAt = s.lag.ownHead, s.lag.sourceHead, s.lag.sampledAt
			o.canCopy = o.canCopy && !errors.Is(s.failure, errDiverged)
		})
		if !slices.Equal(planner.copiers, o.copiers) {
			stopCopy()
			stopCopy = s.startCopy(ctx, o.copiers)
		}
		if change := planner.planChange(o); change != nil {
			if change.Action == protocol.ActionRemoveCopier {
				if !isDown(o.clusterMap, change.Copier) && !s.confirmStall(ctx, o.ownHead) {
					continue
				}
				s.config.Logger.Warn("removing a copier of the standby, because it is down or the head has stopped", "node", change.Copier, "head", o.ownHead)
			}
			_, _ = s.changeState(ctx, &protocol.RestoreChange{ExpectedVersion: s.state.Version, Standby: change}) // The next round repeats it.
		}
	}
}
