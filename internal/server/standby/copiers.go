package standby

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// One lane cannot store the appends of a whole cluster, so the copiers take stripes of positions in rotation. Each stores its stripe
// while the earlier ones commit. A gateway that reaches the source adds itself to the copiers. Each change of them discards all that is
// read ahead, and only a copier can tell its own failure from a full link. So it removes itself, and the others remove it if it is down.

const (
	// stripeLength makes the handover, which waits for a commit and a head, small beside the stripe's own commits.
	stripeLength = 1 << 15
	// A copier leaves once it has held up the head, or not reached the source, for the stall timeout.
	// That doubles with each removal for a stall, and halves after each stallTimeoutHalfLife without one.
	minStallTimeout      = time.Second
	maxStallTimeout      = 32 * time.Second
	stallTimeoutHalfLife = 15 * time.Second
	// After foreignStallTimeout, another gateway removes a copier that has not left, such as one of the first release with standbys.
	foreignStallTimeout = pageTimeout
	// rejoinDelay keeps out a gateway that was removed although it reaches the source, unless no copier remains.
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
	// reachedAt is the latest time at which the gateway reached the source, or was no copier.
	reachedAt time.Time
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
	// receivedAt is the latest time at which a part of a page has arrived. No stall counts before it.
	receivedAt              time.Time
	isReachable, isDiverged bool
}

// planChange returns nil if the copiers should stay as they are.
func (p *copierPlanner) planChange(o copierObservation) *protocol.StandbyChange {
	p.observeCopiers(o)
	canCopy, isCopier := o.isReachable && !o.isDiverged, slices.Contains(o.copiers, p.node)
	if !canCopy || o.ownHead >= o.sourceHead || o.ownHead != p.stalledHead {
		p.stalledHead, p.stalledAt = o.ownHead, o.now
	}
	if o.isReachable || !isCopier || p.reachedAt.IsZero() {
		p.reachedAt = o.now
	}
	stallDuration := min(o.sampledAt.Sub(p.stalledAt), o.now.Sub(o.receivedAt))
	downIndex := slices.IndexFunc(o.copiers, func(id protocol.NodeID) bool { return id != p.node && cannotCopy(o.clusterMap, id) })
	switch {
	case o.now.Sub(p.reachedAt) >= p.stallTimeout:
		return &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: p.node}
	case len(o.copiers) == 0 && o.isReachable: // Only a copier repeats the comparison that has shown a divergence.
		return &protocol.StandbyChange{Action: protocol.ActionAddCopier, Copier: p.node}
	case !canCopy:
	case downIndex >= 0:
		return &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: o.copiers[downIndex]}
	case len(o.copiers) < protocol.MaxCopierCount && !isCopier && !o.now.Before(p.mayJoinAt):
		return &protocol.StandbyChange{Action: protocol.ActionAddCopier, Copier: p.node}
	default:
		stalled := findCopier(o.copiers, o.ownHead+1)
		if stalled == p.node && len(o.copiers) > 1 && stallDuration >= p.stallTimeout || stalled != p.node && stallDuration >= foreignStallTimeout {
			return &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: stalled}
		}
	}
	return nil
}

// cannotCopy reports whether the node id runs no planner that could remove it.
func cannotCopy(clusterMap *protocol.ClusterMap, id protocol.NodeID) bool {
	node := clusterMap.FindNode(id)
	return node == nil || node.Down || node.Roles&protocol.RoleGateway == 0
}

func (p *copierPlanner) observeCopiers(o copierObservation) {
	if o.now.Sub(p.timeoutChangedAt) >= stallTimeoutHalfLife {
		p.stallTimeout, p.timeoutChangedAt = max(p.stallTimeout/2, minStallTimeout), o.now
	}
	for _, id := range p.copiers {
		// All copiers leave during an outage of the link, and are needed at once after it.
		if slices.Contains(o.copiers, id) || !o.isReachable {
			continue
		}
		if p.stallTimeout, p.timeoutChangedAt = min(2*p.stallTimeout, maxStallTimeout), o.now; id == p.node {
			p.mayJoinAt = o.now.Add(rejoinDelay)
		}
	}
	if !slices.Equal(p.copiers, o.copiers) {
		p.copiers, p.stalledAt = o.copiers, o.now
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
		o := copierObservation{now: time.Now(), clusterMap: s.config.GetView().Map, copiers: state.Standby.Copiers, isReachable: s.source.isReachable()}
		if receivedAt := s.source.receivedAt.Load(); receivedAt != nil {
			o.receivedAt = *receivedAt
		}
		s.updateLocked(func() {
			o.ownHead, o.sourceHead, o.sampledAt = s.lag.ownHead, s.lag.sourceHead, s.lag.sampledAt
			o.isDiverged = errors.Is(s.failure, errDiverged)
		})
		if !slices.Equal(planner.copiers, o.copiers) {
			stopCopy()
			stopCopy = s.startCopy(ctx, o.copiers)
		}
		if change := planner.planChange(o); change != nil {
			if change.Action == protocol.ActionRemoveCopier {
				if o.isReachable && !cannotCopy(o.clusterMap, change.Copier) && !s.confirmStall(ctx, o.ownHead) {
					continue
				}
				s.config.Logger.Warn("removing a copier of the standby, because it is down, does not reach the source, or has stopped the head", "node", change.Copier, "head", o.ownHead)
			}
			_, _ = s.changeState(ctx, &protocol.RestoreChange{ExpectedVersion: s.state.Version, Standby: change}) // The next round repeats it.
		}
	}
}
