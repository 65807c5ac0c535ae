package gateway

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

func TestChainsShareABoundedNumberOfSlots(t *testing.T) {
	g := newHarness(t).gateway
	commitMember := func(link dcb.ChainLink) *appendOperation {
		a := &appendOperation{lastPosition: 1, call: backend.AppendCall{Request: &dcb.AppendRequest{Condition: &dcb.AppendCondition{Chain: &link}}}}
		a.commit.Writer.Chain = link.ID
		require.True(t, g.joinChain(a))
		g.leaveChain(a)
		return a
	}
	for id := uint64(1); id <= 2*maxChainSlotCount/dcb.MaxChainDistance+1; id++ {
		for index := uint64(maxChainGap); index <= dcb.MaxChainDistance; index += maxChainGap {
			commitMember(dcb.ChainLink{ID: id, Index: index})
		}
		slotCount := 0
		for _, c := range g.chains {
			slotCount += len(c.members.slots)
		}
		require.LessOrEqual(t, slotCount, maxChainSlotCount)
	}
	for dependency, isForgotten := range map[uint64]bool{maxChainGap: true, dcb.MaxChainDistance - maxChainGap: false} {
		a := commitMember(dcb.ChainLink{ID: 1, Index: dcb.MaxChainDistance + 1, DependsOn: []uint64{dependency}})
		require.Equal(t, isForgotten, a.hasFailedDependency, "dependency %d", dependency)
	}
}

func TestRestoreStreamsHaveSeparateChains(t *testing.T) {
	g := newHarness(t).gateway
	joinMember := func(link dcb.ChainLink) *appendOperation {
		request := &backend.RestoreRequest{Append: dcb.AppendRequest{Events: []dcb.Event{{Type: "Restored"}}}, Link: link}
		a := lane{gateway: g}.newRestoreOperation(*g.hasher.Load(), backend.RestoreCall{Request: request})
		require.True(t, g.joinChain(a))
		return a
	}
	joinMember(dcb.ChainLink{ID: 1, Index: 1})
	first := joinMember(dcb.ChainLink{ID: 2, Index: 1})
	second := joinMember(dcb.ChainLink{ID: 2, Index: 2, DependsOn: []uint64{1}})
	require.Len(t, second.dependencies, 1)
	require.Same(t, first, second.dependencies[0])
}
