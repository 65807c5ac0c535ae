package eventloop

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

type recordingMachine struct {
	messages   []protocol.Message
	flushCount int
}

func (m *recordingMachine) Step(_ protocol.Address, message protocol.Message) {
	m.messages = append(m.messages, message)
}

func (m *recordingMachine) Flush() { m.flushCount++ }

func TestFullInboxDropsDeliveriesButNotPosts(t *testing.T) {
	loop, recorder := New(Config{}), &recordingMachine{}
	for index := range 3 {
		loop.Deliver(protocol.Address{}, index, maxInboxBytes/2)
	}
	loop.PostMessage(protocol.Address{}, "view")
	loop.Start(recorder)
	defer loop.Stop()
	messages, err := Call(t.Context(), loop, func() []protocol.Message { return recorder.messages })
	require.NoError(t, err)
	require.Equal(t, []protocol.Message{0, 1, "view"}, messages)
	require.EqualValues(t, 1, loop.DroppedCount())
}

func TestBacklogOfLargeMessagesDropsOnlyLargeOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := New(Config{MaxLargeMessageBytes: 8 << 20}), &recordingMachine{}
		for index := range 4 {
			loop.Deliver(protocol.Address{}, index, 5<<20)
		}
		loop.Deliver(protocol.Address{}, "small", 100)
		loop.Start(recorder)
		synctest.Wait()
		loop.Deliver(protocol.Address{}, "later", 5<<20)
		synctest.Wait()
		loop.Stop()
		require.Equal(t, []protocol.Message{0, 1, "small", "later"}, recorder.messages)
	})
}

func TestFlushRunsOnTicksAndWithinBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := New(Config{}), &recordingMachine{}
		var flushCounts []int
		for range 4 {
			loop.Post(func() {
				flushCounts = append(flushCounts, recorder.flushCount)
				time.Sleep(maxGroupDuration / 2)
			})
		}
		loop.Start(recorder)
		time.Sleep(10 * machine.TickInterval)
		loop.Stop()
		require.Equal(t, []int{0, 0, 1, 1}, flushCounts)
		require.GreaterOrEqual(t, recorder.flushCount, 10)
	})
}

func TestUrgentMessageOvertakesABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, recorder := New(Config{}), &recordingMachine{}
		loop.Post(func() {
			loop.DeliverUrgently(protocol.Address{}, "urgent", 1)
			time.Sleep(maxGroupDuration)
		})
		loop.Deliver(protocol.Address{}, "queued", 1)
		loop.Start(recorder)
		time.Sleep(machine.TickInterval)
		loop.Stop()
		require.Equal(t, []protocol.Message{"urgent", "queued"}, recorder.messages)
	})
}

type idleMachine struct {
	recordingMachine
	idleDuration time.Duration
}

func (m *idleMachine) GetIdleDuration() time.Duration { return m.idleDuration }

func TestIdleMachineSkipsTicksUntilItHasWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop, idler := New(Config{}), &idleMachine{idleDuration: time.Hour}
		loop.Start(idler)
		time.Sleep(5 * machine.MaxIdleDuration / 2)
		idleFlushCount, err := Call(t.Context(), loop, func() int {
			idler.idleDuration = 0
			return idler.flushCount
		})
		time.Sleep(10 * machine.TickInterval)
		loop.Stop()
		require.NoError(t, err)
		require.Equal(t, 3, idleFlushCount)
		require.GreaterOrEqual(t, idler.flushCount, idleFlushCount+10)
	})
}

func TestStopWaitsForBackgroundWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		loop := New(Config{})
		loop.Start(&recordingMachine{})
		isFinished := false
		loop.Post(func() {
			loop.RunInBackground(func() {}, func() {
				loop.RunInBackground(func() {
					time.Sleep(time.Minute)
					isFinished = true
				}, func() { t.Error("a completion ran after Stop") })
			})
		})
		synctest.Wait()
		loop.Stop()
		require.True(t, isFinished)
	})
}

func TestFailEndsStepsAndSends(t *testing.T) {
	expected, failures := errors.New("fsync failed"), make(chan error, 1)
	loop := New(Config{
		OnFailure: func(err error) { failures <- err },
		Send:      func(protocol.Actor, protocol.Address, protocol.Message) { t.Error("a message was sent after Fail") },
	})
	loop.Post(func() {
		loop.Fail(expected)
		loop.Send(protocol.Address{}, "acknowledgment")
	})
	loop.Deliver(protocol.Address{}, "request", 1)
	recorder := &recordingMachine{}
	loop.Start(recorder)
	require.Equal(t, expected, <-failures)
	_, err := Call(t.Context(), loop, func() int { return 1 })
	require.ErrorIs(t, err, ErrStopped)
	loop.Stop()
	require.Equal(t, &recordingMachine{}, recorder)
}
