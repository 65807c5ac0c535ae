package broker_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// startHotTag returns a settled group of six members, of which four are owners, and the owner of its only tag.
func startHotTag(t *testing.T) (*network, *member) {
	n := newNetwork(t, 5, 6, func() string { return "hot" })
	n.run(4 * time.Second)
	n.run(time.Second)
	return n, n.getOwner("hot")
}

func TestNewGroupHasAllItsOwnersWithinAFewRoundTrips(t *testing.T) {
	var n *network
	n = newNetwork(t, 5, 6, func() string { return fmt.Sprint("show", n.lastKey) })
	n.run(50 * time.Millisecond)
	table := n.members[0].table
	require.Len(t, table.Owners, 4)
	require.Equal(t, []uint32{0, 1, 2, 3}, slices.Compact(slices.Sorted(slices.Values(table.Slots))))
}

func TestJoiningMembersNeverRunAHotItem(t *testing.T) {
	n := newNetwork(t, 5, 1, func() string { return "hot" })
	n.run(time.Second)
	for range 5 {
		n.addMember()
		n.run(time.Second)
		require.Same(t, n.members[0], n.getOwner("hot"))
		require.Less(t, n.maxLatency, 100*time.Millisecond)
	}
}

func TestBusyStreamsSendOncePerInterval(t *testing.T) {
	n, _ := startHotTag(t)
	// Each member has one busy stream at 500 frames/s each way. It and up to three others also have heartbeats.
	require.LessOrEqual(t, n.frameCount, 6*2*(500+4*10))
	// Each direction takes two hops, and on average half an interval before each.
	const forwardedLatency = commitDuration + 2*(2*oneWayDelay+2*time.Millisecond)
	require.Less(t, n.totalLatency/time.Duration(n.answerCount), (5*forwardedLatency+commitDuration)/6)
}

func TestIdleStreamsSendAtOnce(t *testing.T) {
	n, _ := startHotTag(t)
	n.arrivalInterval = 333 * time.Millisecond
	n.run(time.Second)
	n.run(5 * time.Second)
	require.Less(t, n.totalLatency/time.Duration(n.answerCount), commitDuration+4*(oneWayDelay+stepDuration))
}

func TestLostOwnerIsReplacedFromASnapshot(t *testing.T) {
	for name, loseOwner := range map[string]func(*network, *member){
		"Killed": (*network).removeMember,
		"Paused": func(_ *network, m *member) { m.isPaused = true },
	} {
		t.Run(name, func(t *testing.T) {
			n, owner := startHotTag(t)
			lostAt := n.now
			loseOwner(n, owner)
			n.run(time.Second)
			successor := n.getOwner("hot")
			require.Less(t, n.maxLatency, 700*time.Millisecond)
			require.Positive(t, n.resentCount)
			snapshot := successor.snapshots[buildItems("hot")[0].Key]
			require.Equal(t, "hot", string(snapshot.Data))
			require.Greater(t, time.Duration(snapshot.Position), lostAt-time.Second)

			owner.isPaused = false
			n.run(time.Second)
			n.run(time.Second)
			require.Same(t, successor, n.getOwner("hot"), "a hot item does not move back")
		})
	}
}

func TestAnyLostGatewayMovesNoItem(t *testing.T) {
	for index := range 5 {
		n, owner := startHotTag(t)
		lost, table := n.gateways[index], owner.table
		lost.isPaused = true
		for range 2 {
			n.run(3 * time.Second)
			require.Same(t, owner, n.getOwner("hot"))
			require.Less(t, n.maxLatency, 700*time.Millisecond)
			// The cluster map marks the gateway as down.
			n.publishGateways(slices.Delete(slices.Clone(n.gateways), index, index+1))
		}
		require.Equal(t, table.Slots, owner.table.Slots)
		require.Len(t, owner.table.Relays, 2, "the group has a standby again")

		n.removeMember(owner)
		n.run(time.Second)
		require.Contains(t, n.getOwner("hot").snapshots, buildItems("hot")[0].Key)
	}
}

func TestOwnerThatIsLostWithAnyGatewayIsReplacedFromASnapshot(t *testing.T) {
	for _, lost := range []int{0, 1, 2, 3, 4} {
		n, owner := startHotTag(t)
		owner.isPaused, n.gateways[lost].isPaused = true, true
		n.run(2 * time.Second)
		require.Contains(t, n.getOwner("hot").snapshots, buildItems("hot")[0].Key)
		require.Less(t, n.maxLatency, 700*time.Millisecond)
	}
}

func TestGatewayThatResumesMovesNoItem(t *testing.T) {
	for index := range 5 {
		for _, pause := range []time.Duration{450 * time.Millisecond, 2 * time.Second} {
			n, owner := startHotTag(t)
			slots := owner.table.Slots
			n.gateways[index].isPaused = true
			n.run(pause)
			n.gateways[index].isPaused = false
			n.run(2 * time.Second)
			require.Same(t, owner, n.getOwner("hot"), "gateway %d after %v", index, pause)
			require.True(t, slices.Equal(slots, owner.table.Slots), "gateway %d after %v", index, pause)
		}
	}
}

// All processes stand still again and again, for longer each time, as on a machine that is running out of processor time.
func TestGrowingDelaysEndNoSession(t *testing.T) {
	n, owner := startHotTag(t)
	for pause := 300 * time.Millisecond; pause < time.Second; pause += 50 * time.Millisecond {
		for _, isPaused := range []bool{true, false} {
			for _, m := range n.members {
				m.isPaused = isPaused
			}
			if isPaused {
				n.run(pause)
			} else {
				n.run(50 * time.Millisecond)
			}
			require.Zero(t, n.resentCount, "after a pause of %v", pause)
		}
	}
	n.run(10 * time.Second)
	require.Same(t, owner, n.getOwner("hot"))
	owner.isPaused = true
	n.run(time.Second)
	require.Less(t, n.maxLatency, 700*time.Millisecond, "the timeout is short again")
	require.Positive(t, n.resentCount)
}

func TestCommandsRunLocallyWhileNoGatewayAnswers(t *testing.T) {
	n, owner := startHotTag(t)
	for _, g := range n.gateways {
		g.extraDelay = time.Hour
	}
	n.run(4 * time.Second)
	require.Len(t, n.executions["hot"], 6)
	require.Less(t, n.maxLatency, 3*time.Second)
	n.run(time.Second)
	require.Equal(t, commitDuration, n.maxLatency)

	for _, g := range n.gateways {
		g.extraDelay = 0
	}
	n.run(3 * time.Second)
	n.run(time.Second)
	require.Same(t, owner, n.getOwner("hot"), "the members bring their table back")
}

func TestRollingRestartResendsNothingAndMovesTheHotItemOnce(t *testing.T) {
	n, owner := startHotTag(t)
	moveCount := 0
	for _, old := range slices.Clone(n.members) {
		n.addMember()
		n.run(500 * time.Millisecond)
		if successor := n.getOwner("hot"); successor != owner {
			owner, moveCount = successor, moveCount+1
		}
		old.hasNoCallers = true
		old.router.Leave()
		for len(old.running) > 0 || !old.router.IsDrained() {
			n.run(stepDuration)
			require.Zero(t, n.resentCount+n.overlapCount)
		}
		n.removeMember(old)
		n.run(100 * time.Millisecond)
		require.Zero(t, n.resentCount+n.overlapCount)
		require.Less(t, n.maxLatency, 4*commitDuration)
	}
	require.LessOrEqual(t, moveCount, 1)
}

func TestSlowOwnerLosesItsItems(t *testing.T) {
	n, owner := startHotTag(t)
	owner.extraDelay = 100 * time.Millisecond
	n.run(4 * time.Second)
	n.run(time.Second)
	require.NotSame(t, owner, n.getOwner("hot"))
}

func TestSlowRelayLosesItsTrafficAndNoItemMoves(t *testing.T) {
	n, owner := startHotTag(t)
	relay := n.listUsedRelays()[0]
	relay.extraDelay = 100 * time.Millisecond
	n.run(4 * time.Second)
	require.Zero(t, n.resentCount)
	n.run(10 * time.Second)
	require.NotContains(t, n.listUsedRelays(), relay)
	require.Same(t, owner, n.getOwner("hot"))
}

func TestRelayWithShortPausesLosesItsTraffic(t *testing.T) {
	for _, meanPause := range []time.Duration{15 * time.Millisecond, 30 * time.Millisecond} {
		n, owner := startHotTag(t)
		baselineLatency, relay := n.totalLatency/time.Duration(n.answerCount), n.listUsedRelays()[0]
		relay.meanPause = meanPause
		n.run(6 * time.Second)
		n.run(5 * time.Second)
		require.NotContains(t, n.listUsedRelays(), relay, "meanPause %v", meanPause)
		require.Less(t, n.totalLatency/time.Duration(n.answerCount), baselineLatency+time.Millisecond)
		require.Zero(t, n.resentCount)
		require.Same(t, owner, n.getOwner("hot"))
	}
}

func TestRelaysFollowTheBytesAndAvoidTheGatewayOfTheHotOwner(t *testing.T) {
	n := newNetwork(t, 5, 7, func() string { return "hot" })
	n.arrivalInterval = stepDuration
	n.run(time.Second)
	// The owner now appends through the relay.
	ownerGateway := n.listUsedRelays()[0]
	n.getOwner("hot").router.SetAppendAddress(ownerGateway.address.Address)
	// Six members forward 2,000 commands/s each.
	for _, step := range []struct{ paddingBytes, relayCount int }{{0, 1}, {13_000, 3}, {0, 1}} {
		n.paddingBytes = step.paddingBytes
		n.run(2500 * time.Millisecond)
		require.Zero(t, n.resentCount)
		n.run(100 * time.Millisecond)
		require.Len(t, n.listUsedRelays(), step.relayCount)
		require.NotContains(t, n.listUsedRelays(), ownerGateway)
	}
}

func TestHotOwnerGivesUpItsOtherItems(t *testing.T) {
	var n *network
	n = newNetwork(t, 3, 8, func() string {
		if n.random.IntN(2) == 0 {
			return "hot"
		}
		return fmt.Sprint("cold", n.random.IntN(2000))
	})
	n.arrivalInterval = stepDuration
	n.run(time.Second)
	require.Zero(t, n.overlapCount)
	hotOwner, slots := n.getOwner("hot"), n.members[0].table.Slots
	n.arrivalInterval = time.Hour
	n.run(10 * time.Second)
	n.arrivalInterval = stepDuration
	n.run(3 * time.Second)
	require.True(t, slices.Equal(slots, n.members[0].table.Slots), "neither a pause of the load nor a steady load moves a slot")
	coldCounts := map[*member]int{}
	for tag, counts := range n.executions {
		if owner := n.getOwner(tag); tag != "hot" {
			coldCounts[owner] += counts[owner]
		}
	}
	const coldCount = 8 * 1000 * 3
	require.Less(t, coldCounts[hotOwner], coldCount/50)
	delete(coldCounts, hotOwner)
	require.Len(t, coldCounts, 3)
	for _, count := range coldCounts {
		require.InEpsilon(t, coldCount/3, count, 0.25)
	}
}

func TestItemsThatAreHotTogetherHaveOneOwner(t *testing.T) {
	for commandWidth, expectedOwnerCount := range map[int]int{1: 4, 3: 1} {
		var n *network
		n = newNetwork(t, 3, 4, func() (tags string) {
			for _, index := range n.random.Perm(8)[:commandWidth] {
				tags += fmt.Sprint(" account", index)
			}
			return tags
		})
		n.arrivalInterval = stepDuration
		n.run(2 * time.Second)
		n.run(time.Second)
		owners := map[*member]bool{}
		for tag := range n.executions {
			owners[n.getOwner(tag)] = true
		}
		require.Len(t, owners, expectedOwnerCount)
	}
}

func TestRoutingIsOffWhileMembersShareNoItems(t *testing.T) {
	var n *network
	n = newNetwork(t, 3, 6, func() string { return fmt.Sprint("account", n.lastKey) })
	n.run(2 * time.Second)
	n.run(time.Second)
	require.Empty(t, n.listUsedRelays())

	n.newCommand = func() string { return "hot" }
	n.run(300 * time.Millisecond)
	n.run(time.Second)
	n.getOwner("hot")
}

func TestIdleGroupSendsFewFramesAndStillReplacesALostOwner(t *testing.T) {
	n, owner := startHotTag(t)
	for _, isOwnerLost := range []bool{false, true} {
		n.arrivalInterval = time.Hour
		n.run(3 * time.Second)
		n.run(10 * time.Second)
		require.LessOrEqual(t, n.frameCount, 6*2*4*5, "each of four sessions has one frame each way in 2 s")
		owner.isPaused, n.arrivalInterval = isOwnerLost, 2*time.Millisecond
		n.run(time.Second)
		require.Equal(t, isOwnerLost, n.getOwner("hot") != owner)
		require.Equal(t, isOwnerLost, n.maxLatency > 2*commitDuration)
		require.Less(t, n.maxLatency, 700*time.Millisecond)
	}
}
