package broker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// stallFixture has eight members, of which member 0 owns a hot item and member 3 is the fastest.
type stallFixture struct {
	members   []*member
	owners    []uint64
	coreCount float64
}

func newStallFixture() *stallFixture {
	f := &stallFixture{}
	for id := range uint64(8) {
		f.members, f.owners = append(f.members, &member{session: &Session{memberID: id}, hasReachedRelay: true}), append(f.owners, id)
	}
	return f
}

// runTicks lets each of stalledIDs report stallTime in each tick. It returns the dismissed members.
func (f *stallFixture) runTicks(tickCount int, stallTime time.Duration, stalledIDs ...int) (dismissedIDs []int) {
	for range tickCount {
		for id, m := range f.members {
			report := &tagstorev1.MemberReport{IntakeMicroseconds: 100 + 100*uint32(max(id-3, 3-id))}
			if slices.Contains(stalledIDs, id) {
				report.StallMicroseconds = uint32(stallTime.Microseconds())
			}
			m.queue.recordReport(report)
			m.stalls.recordReport(report)
		}
		dismissStalledMembers(f.members, f.coreCount)
		replaceStalledOwners(f.members, f.owners, append([]float64{50_000}, slices.Repeat([]float64{15_000}, 7)...))
	}
	for id, m := range f.members {
		if !m.isFit() {
			dismissedIDs = append(dismissedIDs, id)
		}
	}
	return dismissedIDs
}

const halfTick = 50 * time.Millisecond

func TestStalledOwnerIsDismissedUntilItsStallsHaveEnded(t *testing.T) {
	f := newStallFixture()
	require.Empty(t, f.runTicks(7, halfTick, 0))
	require.Equal(t, []int{0}, f.runTicks(1, halfTick, 0))
	require.EqualValues(t, 3, f.owners[0])
	require.Equal(t, []int{0}, f.runTicks(2*readmissionTicks, halfTick, 0))
	require.Equal(t, []int{0}, f.runTicks(readmissionTicks-1, 0))
	require.Empty(t, f.runTicks(1, 0))
	require.EqualValues(t, 3, f.owners[0])
}

func TestSinglePauseSmallStallsAndCommonStallsDismissNobody(t *testing.T) {
	require.Empty(t, newStallFixture().runTicks(1, time.Second, 0))
	require.Empty(t, newStallFixture().runTicks(1000, stallAllowance, 0))
	require.Empty(t, newStallFixture().runTicks(1000, halfTick, 0, 1, 2, 3, 4, 5, 6))
}

func TestStallsThatFollowTheHotItemMoveItWithIncreasingDelays(t *testing.T) {
	f := newStallFixture()
	for _, tickCount := range []int{8, 32, 128} {
		owner := f.owners[0]
		f.runTicks(tickCount-1, halfTick, int(owner))
		require.Equal(t, owner, f.owners[0])
		f.runTicks(1, halfTick, int(owner))
		require.NotEqual(t, owner, f.owners[0])
	}
}

func TestAtMostHalfOfTheMembersAreDismissed(t *testing.T) {
	f := newStallFixture()
	require.Equal(t, []int{1, 2, 4, 5}, f.runTicks(100, halfTick, 1, 2, 4, 5, 6))
	require.Equal(t, []int{2, 4, 5, 6}, f.runTicks(2*recoveryTicks, halfTick, 2, 4, 5, 6))
}

func TestDismissalsLeaveEnoughOwnersForTheLoad(t *testing.T) {
	f := newStallFixture()
	f.coreCount = 5.5 * maxOwnerCores
	require.Equal(t, []int{1, 2}, f.runTicks(100, halfTick, 1, 2, 4))
	require.Equal(t, []int{2, 4}, f.runTicks(recoveryTicks, halfTick, 2, 4))
	f.coreCount = 8 * maxOwnerCores
	require.Equal(t, []int{4}, f.runTicks(recoveryTicks, halfTick, 4))
}

func TestRecoveredMemberReplacesTheNextStalledOne(t *testing.T) {
	f := newStallFixture()
	require.Equal(t, []int{1}, f.runTicks(8, halfTick, 1))
	require.Equal(t, []int{1}, f.runTicks(penaltyTicks, 0))
	require.Equal(t, []int{2}, f.runTicks(8, halfTick, 2))
}
