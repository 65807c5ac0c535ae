package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/tagstoretest"
)

func TestOnlyReleasedUsernameCanBeClaimedAgain(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runRegistrations(t.Context(), tagstoretest.Start(t).Client, &output))
	require.Equal(t, `account 1 claims ada: true
account 2 claims Ada: false
account 2 releases ada: false
account 1 releases ada: true
account 2 claims Ada: true
account 2 releases Ada: true
`, output.String())
}

func TestOneConcurrentClaimSucceeds(t *testing.T) {
	store := tagstoretest.Start(t).Client
	var accounts errgroup.Group
	var successCount atomic.Int64
	for index := range 50 {
		accounts.Go(func() error {
			succeeded, err := claimUsername(t.Context(), store, fmt.Sprint(index), "ada")
			if succeeded {
				successCount.Add(1)
			}
			return err
		})
	}
	require.NoError(t, accounts.Wait())
	require.EqualValues(t, 1, successCount.Load())
}
