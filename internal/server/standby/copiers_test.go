package standby

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestStripesCoverEveryPositionOnce(t *testing.T) {
	copiers := []protocol.NodeID{"a", "b", "c"}
	for _, position := range []uint64{0, 1, stripeLength - 1, stripeLength, 7*stripeLength + 5} {
		for _, node := range copiers {
			after, through := findStripe(copiers, node, position)
			require.Equal(t, node == findCopier(copiers, position+1), after == position)
			require.Equal(t, []protocol.NodeID{node, node}, []protocol.NodeID{findCopier(copiers, after+1), findCopier(copiers, through)})
			require.NotEqual(t, node, findCopier(copiers, through+1))
			require.Less(t, after, position+uint64(len(copiers))*stripeLength)
		}
	}
}

// plannerHarness is the gateway "a" of a standby whose head is in the stripe of "b", unless a test moves it.
type plannerHarness struct {
	copierPlanner
	copierObservation
	isLinkCut bool
}

func newPlannerHarness() *plannerHarness {
	h := &plannerHarness{copierPlanner: copierPlanner{node: "a"}, copierObservation: copierObservation{
		now: time.Unix(1e9, 0), clusterMap: &protocol.ClusterMap{}, copiers: []protocol.NodeID{"a", "b", "c"}, ownHead: stripeLength, sourceHead: 2 * stripeLength, isReachable: true,
	}}
	for _, id := range h.copierObservation.copiers {
		h.clusterMap.Nodes = append(h.clusterMap.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Roles: protocol.RoleGateway}})
	}
	h.planAfter(0)
	return h
}

func (h *plannerHarness) planAfter(duration time.Duration) *protocol.StandbyChange {
	if h.now = h.now.Add(duration); !h.isLinkCut {
		h.sampledAt = h.now
	}
	return h.planChange(h.copierObservation)
}

var ownRemoval = &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: "a"}

func TestStalledCopierLeavesWithAGrowingTimeout(t *testing.T) {
	h := newPlannerHarness()
	h.ownHead = 0
	require.Nil(t, h.planAfter(0))
	require.Nil(t, h.planAfter(minStallTimeout/2))
	require.Equal(t, ownRemoval, h.planAfter(minStallTimeout/2))
	h.copierObservation.copiers = []protocol.NodeID{"a", "c"}
	require.Nil(t, h.planAfter(0))
	require.Nil(t, h.planAfter(minStallTimeout))
	require.Equal(t, ownRemoval, h.planAfter(minStallTimeout))
	h.copierObservation.copiers = []protocol.NodeID{"a"}
	require.Nil(t, h.planAfter(0))
	require.Nil(t, h.planAfter(2*maxStallTimeout))
}

// The other copier may be waiting for a full link.
func TestAnotherCopierIsRemovedOnlyAfterTheTimeoutOfItsPage(t *testing.T) {
	h := newPlannerHarness()
	require.Nil(t, h.planAfter(pageTimeout-time.Second))
	require.Equal(t, &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: "b"}, h.planAfter(time.Second))
}

func TestNoCopierIsRemovedWithoutEvidence(t *testing.T) {
	for name, change := range map[string]func(*plannerHarness){
		"the source is idle":       func(h *plannerHarness) { h.sourceHead = h.ownHead },
		"the source has diverged":  func(h *plannerHarness) { h.isDiverged = true },
		"the link has just failed": func(h *plannerHarness) { h.isLinkCut = true },
		"the head advances":        func(h *plannerHarness) { h.ownHead++ },
		"pages are arriving":       func(h *plannerHarness) { h.receivedAt = h.now.Add(foreignStallTimeout) },
	} {
		for _, head := range []uint64{0, stripeLength} {
			h := newPlannerHarness()
			h.ownHead = head
			h.planAfter(0)
			change(h)
			require.Nil(t, h.planAfter(foreignStallTimeout), "%s at head %d", name, head)
		}
	}
}

func TestCopierLeavesWhileItDoesNotReachTheSource(t *testing.T) {
	h := newPlannerHarness()
	h.isReachable = false
	require.Nil(t, h.planAfter(minStallTimeout/2))
	require.Equal(t, ownRemoval, h.planAfter(minStallTimeout/2))
	h.copierObservation.copiers = []protocol.NodeID{"b", "c"}
	require.Nil(t, h.planAfter(time.Second))
	h.isReachable = true
	require.Equal(t, &protocol.StandbyChange{Action: protocol.ActionAddCopier, Copier: "a"}, h.planAfter(0))
}

func TestDownCopierIsRemovedAtOnceAndARemovedOneWaits(t *testing.T) {
	h := newPlannerHarness()
	h.sourceHead, h.clusterMap.Nodes[2].Down = h.ownHead, true
	require.Equal(t, &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: "c"}, h.planAfter(0))
	added := &protocol.StandbyChange{Action: protocol.ActionAddCopier, Copier: "a"}
	h.copierObservation.copiers = nil
	require.Equal(t, added, h.planAfter(0))
	h.copierObservation.copiers = []protocol.NodeID{"b"}
	require.Nil(t, h.planAfter(0))
	require.Equal(t, added, h.planAfter(rejoinDelay))
}

func TestCopierWithoutTheGatewayRoleIsRemovedAtOnce(t *testing.T) {
	h := newPlannerHarness()
	h.clusterMap.Nodes[1].Roles = protocol.RoleStorage
	require.Equal(t, &protocol.StandbyChange{Action: protocol.ActionRemoveCopier, Copier: "b"}, h.planAfter(0))
}

func TestKeepalivePingIsNoPartOfAPage(t *testing.T) {
	var receivedAt atomic.Pointer[time.Time]
	near, far := net.Pipe()
	defer near.Close()
	const pingBytes, segmentBytes = 17, 536
	for _, byteCount := range []int{pingBytes, segmentBytes} {
		go func() { _, _ = far.Write(make([]byte, byteCount)) }()
		_, err := monitoredConnection{near, &receivedAt}.Read(make([]byte, segmentBytes))
		require.NoError(t, err)
		require.Equal(t, byteCount == segmentBytes, receivedAt.Load() != nil)
	}
}

// slowSource serves a page after pageDelay.
type slowSource struct {
	pageDelay time.Duration
}

func (s slowSource) readAnnouncedPage(ctx context.Context, _ *tagstorev1.ReadAppendsRequest, _ func(int64) bool) (*tagstorev1.ReadAppendsResponse, error) {
	return &tagstorev1.ReadAppendsResponse{}, waitFor(ctx, s.pageDelay)
}

// removalRecorder applies no change.
type removalRecorder struct {
	backend.Archive
	hasRemoved bool
}

func (r *removalRecorder) SubmitRestoreChanges(calls []backend.RestoreChangeCall) {
	for _, call := range calls {
		r.hasRemoved = r.hasRemoved || call.Request.Standby.Action == protocol.ActionRemoveCopier
		call.Done(backend.RestoreState{}, nil)
	}
}

func TestCopierIsRemovedOnlyIfItIsSlowerThanTheSource(t *testing.T) {
	const commitInterval = 3 * foreignStallTimeout / 2
	for pageDelay, isRemoved := range map[time.Duration]bool{foreignStallTimeout - time.Second: false, time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			// The list of copiers is full, so the gateway only watches.
			state, view, archive := backend.RestoreState{Restore: protocol.Restore{Standby: &protocol.Standby{}}}, &protocol.View{Map: &protocol.ClusterMap{}}, &removalRecorder{}
			for index := range protocol.MaxCopierCount {
				id := protocol.NodeID(rune('b' + index))
				state.Standby.Copiers, view.Map.Nodes = append(state.Standby.Copiers, id), append(view.Map.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id, Roles: protocol.RoleGateway}})
			}
			s := &session{Follower: NewFollower(Config{Node: "a", Archive: archive, GetView: func() *protocol.View { return view }, Logger: slog.New(slog.DiscardHandler)})}
			ctx, cancel := context.WithTimeout(t.Context(), 5*commitInterval)
			defer cancel()
			s.source.recordPoll(ctx, "source", slowSource{pageDelay: pageDelay}, nil)
			go func() {
				for start := time.Now(); ctx.Err() == nil; _ = waitFor(ctx, copyPollInterval) {
					s.Follower.state.Store(&State{state, time.Now()})
					s.recordSample(headSample{stripeLength, time.Now()})
					s.recordOwnHead(uint64(time.Since(start) / commitInterval))
				}
			}()
			s.maintainCopiers(ctx)
			require.Equal(t, isRemoved, archive.hasRemoved, "pageDelay %v", pageDelay)
		})
	}
}
