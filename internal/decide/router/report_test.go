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
