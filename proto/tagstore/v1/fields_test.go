package tagstorev1

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/fieldcheck"
)

// checkRoundTrip requires that convert keeps every field of T, except omittedPaths.
func checkRoundTrip[T any](t *testing.T, prepare func(*T), convert func(T) any, omittedPaths ...string) {
	t.Helper()
	assert.ElementsMatch(t, omittedPaths, fieldcheck.ListIgnoredFields(prepare, convert), "%T", *new(T))
}

func TestMessagesHaveEveryField(t *testing.T) {
	checkRoundTrip(t, nil, func(r dcb.AppendRequest) any {
		converted, err := FromAppendRequest(&r).ToDCB()
		require.NoError(t, err)
		return converted
	}, "Receipt.IsErased") // Only a lookup has it.
	checkRoundTrip(t, nil, func(r dcb.CheckRequest) any {
		converted, err := FromAppendRequest(r.ToAppend()).ToCheck().ToDCB()
		require.NoError(t, err)
		return converted
	})
	checkRoundTrip(t, nil, func(r dcb.AppendResult) any { return FromAppendResult(r).ToDCB() })
	// A check has either a position or a committed key.
	checkRoundTrip(t, nil, func(r dcb.CheckResult) any {
		return []dcb.CheckResult{FromCheckResult(dcb.CheckResult{Position: r.Position}).ToDCB(), FromCheckResult(r).ToDCB()}
	})
	// The client converts the times to positions, and sets the cluster ID of each result.
	checkRoundTrip(t, nil, func(r dcb.ReadRequest) any { return FromReadRequest(&r).ToDCB() }, "Times.Since", "Times.Until")
	checkRoundTrip(t, nil, func(p dcb.ReadPage) any { return FromReadPage(p).ToDCB() }, "ClusterID")
	checkRoundTrip(t, nil, func(r dcb.CountRequest) any { return FromCountRequest(&r).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.CountResult) any { return FromCountResult(r).ToDCB() }, "ClusterID")
	checkRoundTrip(t, nil, func(r dcb.SubscribeRequest) any { return FromSubscribeRequest(r).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.KeyRequest) any { return FromKeyRequest(&r).ToDCB() })
	checkRoundTrip(t, nil, func(s dcb.KeyStatus) any { return FromKeyStatus(s).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.EraseRequest) any { return FromEraseRequest(&r).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.EraseResult) any { return FromEraseResult(r).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.LockRequest) any { return FromLockRequest(&r).ToDCB() })
	checkRoundTrip(t, nil, func(r dcb.LockRelease) any { return FromLockRelease(&r).ToDCB() })
	checkRoundTrip(t, nil, func(g dcb.LockGrant) any {
		return (&PipelineResult{AcquireLock: FromLockGrant(g), Read: FromReadPage(*g.Missed)}).ToLockGrant()
	}, "Missed.ClusterID")
	// Only the answer to a worker, which uses HTTP, has a receipt.
	checkRoundTrip(t, func(e *dcb.Error) { e.Code = dcb.CodeLimitExceeded }, func(e dcb.Error) any { return FromError(&e).ToDCB() },
		"Code", "Receipt.Result", "Receipt.CommandHash", "Receipt.IsErased", "Missed.ClusterID")
	checkRoundTrip(t, nil, func(e dcb.SequencedEvent) any { return AppendEventsField(nil, []dcb.SequencedEvent{e}, 0) })
}
