package router

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
)

func TestOwnerCanHandOverOnlyWithASnapshot(t *testing.T) {
	f := newFixture(t)
	for _, data := range [][]byte{nil, []byte("state")} {
		f.executor.snapshot.Data, f.reporter.lastOwnedItem = data, decide.NewItem(&decide.Fold{IsPortable: true}, []string{"hot"})
		f.reporter.takeSnapshots()
		require.Equal(t, data != nil, f.reporter.canHandOver)
	}
}

// Every member waits for its window while one owner is slow. If all reported that as their own delay, none could succeed the owner.
func TestWaitForTheCallWindowIsNoQueueDelay(t *testing.T) {
	f := newFixture(t)
	f.reporter.canHandOver = true
	f.SetTime(time.Second)
	f.Submit(&decide.Command{Value: "command", Items: newItems("hot"), Key: "key", Call: t.Context(), AdmittedAt: time.Second - time.Millisecond})
	intakeDelay, queueDelay := f.reporter.takeDelays()
	require.Equal(t, time.Millisecond, intakeDelay)
	require.Equal(t, time.Millisecond, queueDelay)
}

// The last item of an owner with a backlog is often not loaded yet, which must not hide its stalls.
func TestStallsAreReportedOnceAStateWasShareable(t *testing.T) {
	f := newFixture(t)
	f.RecordStall(time.Millisecond)
	for _, step := range []struct {
		tag, state           string
		expectedMicroseconds uint32
	}{{"cold", "", 0}, {"hot", "state", 1000}, {"cold", "", 1000}} {
		f.executor.snapshot.Data, f.reporter.lastOwnedItem = append([]byte(nil), step.state...), decide.NewItem(&decide.Fold{IsPortable: true}, []string{step.tag})
		f.reporter.takeSnapshots()
		require.Equal(t, step.expectedMicroseconds, f.reporter.buildReport(0, 0).StallMicroseconds)
	}
}
