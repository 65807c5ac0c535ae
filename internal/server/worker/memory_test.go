package worker

import (
	"context"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/runtime/memory"
)

func TestStateMeterEndsOnlyTheSessionWithTheMostBytesInUse(t *testing.T) {
	const stateBytes = 1 << 10
	meter := stateMeter{share: memory.NewFixedShare(100 * stateBytes)}
	var retained []string
	addStates := func(owner *session, count int, isRetained bool) {
		for range count {
			state := strings.Repeat("x", stateBytes)
			if meter.addState(owner, state); isRetained {
				retained = append(retained, state)
			}
		}
	}
	large, busy := new(session), new(session)
	large.lifetime, large.end = context.WithCancelCause(t.Context())
	busy.lifetime, busy.end = context.WithCancelCause(t.Context())

	addStates(large, 40, true)
	addStates(busy, 500, false)
	require.NoError(t, large.lifetime.Err())
	addStates(busy, 20, true)
	addStates(busy, 500, false)
	require.ErrorContains(t, context.Cause(large.lifetime), "overloaded")
	require.NoError(t, busy.lifetime.Err())
	runtime.KeepAlive(retained)
}
