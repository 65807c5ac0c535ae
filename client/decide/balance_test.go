package decide

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// ownerGroup is a group without gateways, whose members see each other's claims at once.
type ownerGroup map[uint64]*engine

func newOwnerGroup(memberCount uint64) ownerGroup {
	members := ownerGroup{}
	for processID := range memberCount {
		members[processID] = &engine{options: Options{OwnerCount: defaultOwnerCount}}
	}
	return members
}

func (g ownerGroup) buildTable() *ownerTable {
	peers := map[uint64]*peer{}
	for processID, e := range g {
		peers[processID] = &peer{processID: processID, claim: e.buildClaim()}
	}
	return new(newOwnerTable(peers))
}

// runHeartbeat returns the commands of each owner, and the number of claims that changed.
func (g ownerGroup) runHeartbeat(commandCount uint64, drawKey func() uint64) (loads map[uint64]uint64, changeCount int) {
	table, loads := g.buildTable(), map[uint64]uint64{}
	for range commandCount {
		key := drawKey()
		processID := table.findOwner(key).processID
		g[processID].balancer.recordDecision(key)
		loads[processID]++
	}
	for _, e := range g {
		if e.balancer.groupCount = commandCount; e.balancer.updateClaim(len(table.owners)) {
			changeCount++
		}
	}
	return loads, changeCount
}

func TestOwnersBalanceSkewedKeysAndThenStay(t *testing.T) {
	const commandCount, hotKey = 30_000, 7
	for seed := range uint64(10) {
		random, g := rand.New(rand.NewPCG(seed, 0)), newOwnerGroup(100)
		zipf := rand.NewZipf(random, 1.01, 1, 200_000)
		drawKey := func() uint64 {
			if random.IntN(6) == 0 {
				return hotKey
			}
			return hashPair(seed, zipf.Uint64())
		}
		hotOwner := g.buildTable().findOwner(hotKey).processID
		for range 30 {
			g.runHeartbeat(commandCount, drawKey)
		}
		g.runHeartbeat(0, drawKey)
		loads, changeCount := g.runHeartbeat(2*commandCount, drawKey)
		require.Zero(t, changeCount, "seed %d: a stall and its burst must not move keys", seed)
		require.Len(t, loads, defaultOwnerCount)
		require.InEpsilon(t, 2*commandCount/6, loads[hotOwner], 0.05, "seed %d: the hot key stays, alone", seed)
		delete(loads, hotOwner)
		require.Less(t, slices.Max(slices.Collect(maps.Values(loads))), uint64(3*commandCount/defaultOwnerCount), "seed %d", seed)

		for range maxCoolHeartbeats + 1 {
			g.runHeartbeat(100, drawKey)
		}
		require.Zero(t, g[hotOwner].balancer.shedFraction)
	}
}

func TestCapacityFollowsTheShareOfCommands(t *testing.T) {
	measureCapacity := func(ownedCount, groupCount uint64) int32 {
		var a admission
		for range 10 * shareSmoothing {
			a.adjustShare(ownedCount, groupCount)
		}
		for a.hasCapacity() {
			a.admittedCount++
		}
		return a.admittedCount
	}
	require.InEpsilon(t, 3*measureCapacity(1500, 30_000), measureCapacity(4500, 30_000), 0.01)
	require.EqualValues(t, maxCapacity, measureCapacity(0, 0), "a group that forwards nothing")
	require.InEpsilon(t, maxCapacity*minCapacityRatio, measureCapacity(0, 30_000), 0.01)
}
