package decide_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/tagstoretest"
)

type promotionOrder struct {
	Promotion        string
	AcceptsFullPrice bool
}

// newPromotionDecider sells one discounted ticket per promotion. Each run of its rule calls onRun.
func newPromotionDecider(onRun func(isUsedUp bool)) decide.Decider[promotionOrder, string] {
	return decide.Decider[promotionOrder, string]{
		Name:  "promotion",
		Query: func(o promotionOrder) []decide.Item { return []decide.Item{soldTotal.Select(o.Promotion)} },
		Decide: func(o promotionOrder, states []decide.State) ([]dcb.Event, string, error) {
			isUsedUp := soldTotal.Exceeds(states[0], 0)
			if onRun(isUsedUp); isUsedUp && !o.AcceptsFullPrice {
				return nil, "used up", nil
			}
			return []dcb.Event{{Type: "Sold", Tags: []string{o.Promotion}}}, "bought", nil
		},
	}
}

func TestKnownBugCallThatExpectsARefusalFencesAConcurrentOneAndCommits(t *testing.T) {
	c, order := tagstoretest.Start(t).Client, promotionOrder{Promotion: "second", AcceptsFullPrice: true}
	_, err := c.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{"first", "second"}}}})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		scope, _ := c.AllocateCallID()
		return scope != 0
	}, time.Minute, 10*time.Millisecond, "only a call with a scope can ask for a fence")

	// The concurrent call begins first, and sends its append between the two of the other call.
	hasBegun, mayContinue, concurrentErrors := make(chan struct{}), make(chan struct{}), make(chan error, 1)
	pause := sync.OnceFunc(func() { close(hasBegun); <-mayContinue })
	go func() {
		_, err := decide.RunCommand(t.Context(), c, newPromotionDecider(func(bool) { pause() }), "key", order)
		concurrentErrors <- err
	}()
	<-hasBegun
	finishConcurrentCall := sync.OnceValue(func() error { close(mayContinue); return <-concurrentErrors })
	isSecondOrder := false
	handle, err := decide.Register(c, newPromotionDecider(func(isUsedUp bool) {
		if isUsedUp && isSecondOrder {
			_ = finishConcurrentCall()
		}
	}), decide.Options{})
	require.NoError(t, err)
	t.Cleanup(handle.Close)

	// After this refusal, the handle expects one from each failure of the total.
	refused, err := handle.DecideWithKey(t.Context(), "other key", promotionOrder{Promotion: "first"})
	require.NoError(t, err)
	require.Equal(t, "used up", refused.Result)
	isSecondOrder = true
	bought, err := handle.DecideWithKey(t.Context(), "key", order)
	require.NoError(t, err)
	require.Equal(t, "bought", bought.Result)
	knownbug.Expect(t, string(dcb.CodeFenced), finishConcurrentCall())
}
