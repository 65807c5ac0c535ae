package main

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestSaleRespectsCapacityAndCustomerLimit(t *testing.T) {
	store := tagstoretest.Start(t).Client
	var output strings.Builder
	require.NoError(t, runSale(t.Context(), store, &output))
	require.Equal(t, "sold 100 of 100 seats\n", output.String())

	page, err := store.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Len(t, page.Events, seatCount/2)
	ticketsByTags := map[string]int{}
	for _, event := range page.Events {
		tags := strings.Join(event.Tags, " ")
		ticketsByTags[tags] += int(event.GetQuantity())
		require.LessOrEqual(t, ticketsByTags[tags], maxTicketsPerCustomer, tags)
	}
}
