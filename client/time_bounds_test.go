package client_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestReadAcceptsTimesWhoseYearInUTCIsOutOfRange(t *testing.T) {
	const earliest, latest = "0000-01-01T00:00:00+05:00", "9999-12-31T23:59:59-05:00"
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Opened"}}})
	require.NoError(t, err)
	for bounds, expectedCount := range map[[2]string]int{{earliest, latest}: 1, {latest, ""}: 0, {"", earliest}: 0} {
		times, err := dcb.ParseTimeRange(bounds[0], bounds[1])
		require.NoError(t, err)
		page, err := store.Read(t.Context(), dcb.ReadRequest{Times: times})
		require.NoError(t, err, bounds)
		require.Len(t, page.Events, expectedCount, bounds)
	}
}
