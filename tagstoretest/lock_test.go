package tagstoretest_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

var (
	showLock = dcb.LockName{Tag: "show"}
	sale     = dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold", Tags: []string{"show"}}}}
)

func acquireLock(t *testing.T, c *client.Client, chainID uint64) (grant dcb.LockGrant) {
	finished := make(chan error)
	c.AcquireLockAsync(t.Context(), &dcb.LockRequest{ChainID: chainID, Name: showLock, NoteFormat: 1, ReturnMissedEvents: true}, func(result dcb.LockGrant, err error) {
		grant = result
		go func() { finished <- err }()
	})
	require.NoError(t, <-finished)
	return grant
}

func TestLockOrdersAChainBeforeAnotherWriterAndPassesOnItsState(t *testing.T) {
	store := tagstoretest.Start(t)
	holder, other := store.Connect(t), store.Connect(t)
	yields := make(chan dcb.LockName, 16)
	defer holder.WatchLocks(1, func(name dcb.LockName) { yields <- name })()
	require.Equal(t, dcb.LockGrant{}, acquireLock(t, holder, 1))

	results := make(chan dcb.AppendResult, 1)
	other.AppendAsync(t.Context(), &sale, func(result dcb.AppendResult, _ error) { results <- result })
	require.Equal(t, showLock, <-yields)
	member := sale
	member.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"show"}}}}, Chain: &dcb.ChainLink{ID: 1, Index: 1}}
	holder.AppendAsync(t.Context(), &member, func(dcb.AppendResult, error) {})
	holder.ReleaseLock(&dcb.LockRelease{ChainID: 1, Name: showLock, LastIndex: 1, Note: []byte("one sold")})
	require.EqualValues(t, 2, (<-results).FirstPosition)

	grant := acquireLock(t, other, 2)
	require.Equal(t, dcb.LockNote{Data: []byte("one sold"), Position: 1}, grant.Note)
	require.EqualValues(t, 2, grant.ChangedAt)
	require.Len(t, grant.Missed.Events, 1)
	require.EqualValues(t, 2, grant.Missed.Events[0].Position)
}
