package credit

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

func openAccount(p *Pool, token, connection string) *Account {
	return p.OpenAccount(&Client{Token: token, Connection: connection})
}

// takeAll returns the credit that a gets without waiting.
func takeAll(a *Account) (count int64) {
	for a.TryAcquire(1) {
		count++
	}
	return count
}

func TestFullWindowLeavesFairSharesByTokenAndConnection(t *testing.T) {
	p := NewPool("calls", memory.NewFixedShare(1<<20), 1200, 1200)
	heavy := openAccount(p, "a", "1")
	require.EqualValues(t, 1200, heavy.GetAllowance())
	require.EqualValues(t, 1200, takeAll(heavy))
	require.Zero(t, takeAll(openAccount(p, "a", "1")), "a further call on the connection has no share of its own")
	otherToken := openAccount(p, "b", "1")
	require.True(t, otherToken.TryAcquire(1))
	require.EqualValues(t, 300, takeAll(openAccount(p, "a", "2")))
	require.EqualValues(t, 600, otherToken.GetAllowance())
	require.EqualValues(t, 599, takeAll(otherToken))
	require.False(t, openAccount(p, "a", "3").TryAcquire(201), "one large call exceeds the share")
}

func TestWaitingConnectionsAreServedInRotation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, served := NewPool("calls", memory.NewFixedShare(1<<20), 10, 10), make(chan string, 4)
		holder := openAccount(p, "", "holder")
		require.True(t, holder.TryAcquire(100))
		for _, connection := range []string{"a", "a", "a", "b"} {
			go func() {
				account := openAccount(p, "", connection)
				defer account.Close()
				if account.Acquire(t.Context(), 100, 0) == nil {
					served <- connection
				}
			}()
			synctest.Wait()
		}
		require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(holder.Acquire(t.Context(), 1, time.Second)))
		holder.Close()
		require.Equal(t, "abaa", <-served+<-served+<-served+<-served)
		synctest.Wait()
		require.Empty(t, p.flows)
		require.Zero(t, p.window.Used+p.activeTokenCount)
	})
}

// serveWindow keeps the window of a full for 5 s, on a server with the given rate, and returns the last latency.
func serveWindow(p *Pool, a *Account, baseLatency time.Duration, costPerSecond int64) (latency time.Duration) {
	for range 5 * time.Second / Interval {
		time.Sleep(Interval)
		used := takeAll(a)
		latency = max(baseLatency, time.Duration(used)*time.Second/time.Duration(costPerSecond))
		p.RecordLatency(latency, time.Now())
		a.Release(used)
	}
	return latency
}

func TestWindowFollowsTheQueueDelayAboveTheBaseLatency(t *testing.T) {
	for _, baseLatency := range []time.Duration{time.Millisecond, 250 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			p := NewPool("calls", memory.NewFixedShare(1<<20), 10, 10_000)
			account := openAccount(p, "", "")
			p.RecordLatency(baseLatency, time.Now())
			require.InEpsilon(t, baseLatency+MaxQueueDelay, serveWindow(p, account, baseLatency, 1000), 0.25)
			serveWindow(p, account, baseLatency, 1_000_000)
			require.EqualValues(t, 10_000, account.GetAllowance())
		})
	}
}

func TestTokenLeavesCapacityToOthers(t *testing.T) {
	p := NewFixedPool("streams", memory.NewFixedShare(64))
	heavy := openAccount(p, "heavy", "1")
	require.NoError(t, heavy.Charge(56))
	require.Error(t, openAccount(p, "heavy", "2").Charge(1))
	require.NoError(t, openAccount(p, "light", "1").Charge(7))
	heavy.Close()
	require.NoError(t, openAccount(p, "light", "1").Charge(49))
}

func TestOtherUsesOfTheMemoryLeaveTheCapacityThatATokenHasLeft(t *testing.T) {
	const cost = 32 << 10
	plan := memory.NewPlan(512<<20, memory.Roles{HasStorage: true, HasSequencer: true})
	p := NewFixedPool("streams", plan.Streams)
	countCharges := func(token string) (chargeCount int) {
		for account := openAccount(p, token, "1"); account.Charge(cost) == nil; {
			chargeCount++
		}
		return chargeCount
	}
	heavyCount := countCharges("heavy")
	plan.Connections.AddBytes(plan.Connections.GetLimit(0))
	require.Greater(t, countCharges("light"), heavyCount/10)
}

func TestStalledClientIsAbortedOnlyWhileAnotherWaits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, client := NewPool("calls", memory.NewFixedShare(1<<20), 10, 10), &Client{Connection: "stalled"}
		var stalled *Account
		client.Abort = func() { go stalled.Close() }
		stalled = p.OpenAccount(client)
		require.True(t, stalled.TryAcquire(10))
		require.Error(t, openAccount(p, "", "").Acquire(t.Context(), 10, time.Minute), "the holder is not stalled")
		client.SetStallDeadline(time.Now().Add(StallTimeout))
		time.Sleep(time.Hour)
		require.False(t, client.IsAborted())
		require.NoError(t, openAccount(p, "", "").Acquire(t.Context(), 10, Interval))
	})
}

func TestPoolWaitsForMemoryThatAnotherPoolHolds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := memory.NewPlan(memory.MinBytes, memory.Roles{})
		other, account := NewFixedPool("pages", plan.FullPages).OpenAccount(new(Client)), NewFixedPool("calls", plan.Calls).OpenAccount(new(Client))
		other.ChargeAllocated(memory.MinBytes)
		require.Error(t, account.Charge(plan.Calls.MinBytes))
		require.True(t, account.TryAcquire(plan.Calls.MinBytes))
		require.Error(t, account.Acquire(t.Context(), 1, time.Second))
		time.AfterFunc(time.Second, other.Close)
		require.NoError(t, account.Acquire(t.Context(), 1, 0))
	})
}
