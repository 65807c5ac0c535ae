package standby_test

import (
	"fmt"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/internal/server/standby"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestPromotionUnderLoadLosesNothing(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("known", 1)
	follower := startStandby(t, source.clientConfig.Endpoints)
	var writers sync.WaitGroup
	results := make([][]dcb.AppendResult, 16)
	for writer := range results {
		writers.Go(func() {
			for {
				result, err := source.Append(t.Context(), newPurchase(fmt.Sprint(writer, "-", len(results[writer]))))
				if err != nil {
					assertCode(t, dcb.CodeReadOnly, err)
					return
				}
				results[writer] = append(results[writer], result)
			}
		})
	}
	waitUntil(t, "the standby copies the load", func() bool { return follower.getState().Head > 200 })
	promotion, err := follower.promote(standby.PromoteOptions{})
	require.NoError(t, err)
	writers.Wait()
	fork := source.getState().Head
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: fork, IsComplete: true, SourceHead: fork}, promotion)
	follower.requireSameLog(source)
	for writer := range results {
		for index, expected := range results[writer] {
			expected.Duplicate = true
			actual, err := follower.Append(t.Context(), newPurchase(fmt.Sprint(writer, "-", index)))
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
	}

	follower.addPurchases("promoted", 2)
	for _, cursor := range []string{source.NewCursor(fork), fmt.Sprint(fork)} {
		update, err := follower.receiveUpdate(cursor)
		require.NoError(t, err)
		require.Equal(t, follower.ClusterID(), update.Events[0].HistoryID)
	}
	assertCode(t, dcb.CodeClusterChanged, getError(follower.receiveUpdate(source.NewCursor(fork+2))))
	source.stopNode()
	repeated, err := follower.promote(standby.PromoteOptions{})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: fork, SourceError: standby.ErrSourceNotContacted}, repeated)
	source.startNode()
	repeated, err = follower.promote(standby.PromoteOptions{Link: source.getLink()})
	require.NoError(t, err)
	require.Equal(t, promotion, repeated)
	requireReadOnly(t, source)
	require.ErrorContains(t, standby.CancelPromotion(t.Context(), &follower.clientConfig, source.getLink()), "has been promoted already")

	// Failing back is the same in the other direction.
	returned := startStandby(t, follower.clientConfig.Endpoints)
	require.NoError(t, getError(returned.promote(standby.PromoteOptions{})))
	returned.requireSameLog(follower)
	require.NoError(t, getError(returned.receiveUpdate(source.NewCursor(fork))))
}

func TestPromotionWithoutTheSourceNeedsTheFlag(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	link := source.startLink()
	follower := startStandby(t, link.Addresses)
	source.addPurchases("kept", 10)
	follower.requireSameLog(source)
	link.Cut()
	source.addPurchases("lost", 5)
	require.ErrorContains(t, getError(follower.promote(standby.PromoteOptions{})), "--accept-data-loss")
	require.NotNil(t, follower.getState().Standby)

	promotion, err := follower.promote(standby.PromoteOptions{AcceptsDataLoss: true})
	require.NoError(t, err)
	require.Error(t, promotion.SourceError)
	require.EqualValues(t, 20, promotion.ForkPosition)
	link.Heal()
	follower.addPurchases("promoted", 10)
	require.NoError(t, getError(follower.receiveUpdate(source.NewCursor(20))))
	assertCode(t, dcb.CodeClusterChanged, getError(follower.receiveUpdate(source.NewCursor(22))))
	assertCode(t, dcb.CodeInvalidArgument, getError(follower.receiveUpdate("22")))

	promotion, err = follower.promote(standby.PromoteOptions{Link: source.getLink()})
	require.NoError(t, err)
	require.Equal(t, standby.Promotion{ClusterID: follower.ClusterID(), ForkPosition: 20, SourceHead: 30}, promotion)
	assertCode(t, dcb.CodeReadOnly, getError(source.Append(t.Context(), newPurchase("refused"))))
}

func TestInterruptedPromotionIsResumedOrCanceled(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	retireSource := func() (secondStep *tagstorev1.ChangeStandbyStateRequest) {
		version := follower.getState().Version
		retired := source.changeState(&tagstorev1.ChangeStandbyStateRequest{
			ExpectedVersion: source.getState().Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR, ClusterId: follower.ClusterID(),
		})
		follower.requireSameLog(source)
		return &tagstorev1.ChangeStandbyStateRequest{ExpectedVersion: version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE, ClusterId: retired.ClusterId, SourceHead: retired.Head}
	}
	source.addPurchases("first", 10)
	delayed := retireSource()
	require.NoError(t, standby.CancelPromotion(t.Context(), &follower.clientConfig, source.getLink()))
	require.NotNil(t, follower.changeState(delayed).Standby)
	source.addPurchases("second", 10)

	premature := retireSource()
	premature.SourceHead += 2
	require.NotNil(t, follower.changeState(premature).Standby)
	promotion, err := follower.promote(standby.PromoteOptions{})
	require.NoError(t, err)
	require.True(t, promotion.IsComplete)
	follower.requireSameLog(source)
}

func TestOnlyOneOfTwoStandbysTakesOver(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("first", 10)
	followers := []*testCluster{startStandby(t, source.clientConfig.Endpoints), startStandby(t, source.clientConfig.Endpoints)}
	errs := make([]error, len(followers))
	var promotions sync.WaitGroup
	for index, follower := range followers {
		promotions.Go(func() { errs[index] = getError(follower.promote(standby.PromoteOptions{})) })
	}
	promotions.Wait()
	if errs[0] != nil {
		followers[0], followers[1], errs[0], errs[1] = followers[1], followers[0], errs[1], errs[0]
	}
	require.NoError(t, errs[0])
	require.ErrorContains(t, errs[1], followers[0].ClusterID()+" takes over")

	followers[0].addPurchases("second", 10)
	require.NoError(t, followers[1].followSource(followers[0].getLink()))
	followers[1].requireSameLog(followers[0])
}

func TestStandbyOfAStandbyLearnsTheFork(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	middle := startStandby(t, source.clientConfig.Endpoints)
	last := startStandby(t, middle.clientConfig.Endpoints)
	source.addPurchases("first", 10)
	last.requireSameLog(source)
	require.ErrorContains(t, getError(last.promote(standby.PromoteOptions{})), "itself a standby")
	require.NoError(t, getError(middle.promote(standby.PromoteOptions{})))
	middle.addPurchases("second", 10)
	last.requireSameLog(middle)
}

func TestFinalRefusalOfTheSourceOutlastsThePromotion(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	follower := startStandby(t, source.clientConfig.Endpoints)
	source.addPurchases("first", 1)
	delayed := newPurchase("refused")
	delayed.FenceToken, delayed.CallID = dcb.NewFenceToken(2), 1
	require.NoError(t, getError(source.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: delayed.IdempotencyKey, Fence: true})))
	require.NoError(t, getError(follower.promote(standby.PromoteOptions{})))
	for range 2 {
		_, err := follower.Append(t.Context(), delayed)
		assertCode(t, dcb.CodeFenced, err)
		assert.True(t, dcb.ConvertError(err).IsFenceAssumed)
		follower.stopNode()
		follower.startNode()
	}
	require.NoError(t, getError(follower.Append(t.Context(), newPurchase("refused"))))
}

func TestClusterIsPromotedOnlyOnce(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("first", 1)
	second := startStandby(t, source.clientConfig.Endpoints)
	require.NoError(t, getError(second.promote(standby.PromoteOptions{})))
	require.ErrorContains(t, second.followSource(source.getLink()), "has been promoted")
	third := startStandby(t, second.clientConfig.Endpoints)
	require.NoError(t, getError(third.promote(standby.PromoteOptions{})))
	for _, other := range []*testCluster{source, third} {
		require.ErrorContains(t, second.followSource(other.getLink()), "has been promoted")
		state := other.getState()
		require.Nil(t, second.changeState(&tagstorev1.ChangeStandbyStateRequest{
			ExpectedVersion: second.getState().Version, Action: tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW,
			ClusterId: state.ClusterId, SourceHead: state.Head, Histories: state.Histories, Link: &tagstorev1.SourceLink{Endpoints: other.clientConfig.Endpoints},
		}).Standby)
	}
}

func TestEventsKeepTheirHistoryIDWhenTheSourceGetsEarlierHistories(t *testing.T) {
	t.Parallel()
	origin, source := startCluster(t), startCluster(t)
	origin.addPurchases("first", 2)
	middle := startStandby(t, source.clientConfig.Endpoints)
	leaf := startStandby(t, middle.clientConfig.Endpoints)
	source.restoreBackup(origin.writeBackup())
	source.addPurchases("second", 2)
	leaf.requireSameLog(source)

	successor := startStandby(t, source.clientConfig.Endpoints)
	require.NoError(t, getError(successor.promote(standby.PromoteOptions{})))
	require.NoError(t, middle.followSource(successor.getLink()))
	successor.addPurchases("third", 2)
	leaf.requireSameLog(successor)
}

// A standby that is promoted with loss can be in the same state as this restored cluster.
func TestRepeatedErasureAddsATombstoneThatTheCopyLacks(t *testing.T) {
	t.Parallel()
	source, copied := startCluster(t), startCluster(t)
	source.addPurchases("key", 2)
	erase := func(c *testCluster, tag string, isConfirmed bool) dcb.EraseResult {
		result, err := c.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Confirm: isConfirmed})
		require.NoError(t, err)
		return result
	}
	erase(source, "customer:key0", true)
	erase(source, "customer:key1", true)
	require.NoError(t, getError((&backup.Store{Client: copied.Client}).RestoreBackup(t.Context(), source.writeBackup(), backup.RestoreOptions{Through: 5})))

	require.Equal(t, dcb.EraseResult{Position: 5, EventCount: 1, AlreadyErasedCount: 1}, erase(copied, "show:1", false))
	require.Equal(t, dcb.EraseResult{Position: 6, EventCount: 1, AlreadyErasedCount: 1}, erase(copied, "show:1", true))
	require.Equal(t, source.readLog()[5].Event, copied.readLog()[5].Event)
	require.Equal(t, dcb.EraseResult{Position: 6, AlreadyErasedCount: 2}, erase(copied, "show:1", true))
}
