package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/tagstoretest"
)

func TestInvoicingPrintsConsecutiveNumbers(t *testing.T) {
	var output strings.Builder
	require.NoError(t, runInvoicing(t.Context(), tagstoretest.Start(t).Client, &output))
	require.Equal(t, "invoice numbers: [1 2 3 4 5 6 7 8 9 10]\n", output.String())
}

func TestNumbersAreGaplessAcrossClientsAndRetries(t *testing.T) {
	const ordersPerClient = 50
	store := tagstoretest.Start(t)
	numbers := make([][]int, 3)
	var clients errgroup.Group
	for index := range numbers {
		connected := store.Connect(t)
		clients.Go(func() (err error) {
			numbers[index], err = issueInvoices(t.Context(), connected, index*ordersPerClient, ordersPerClient)
			return err
		})
	}
	require.NoError(t, clients.Wait())
	issued := slices.Concat(numbers...)
	for index, number := range slices.Sorted(slices.Values(issued)) {
		require.Equal(t, index+1, number)
	}
	repeated, err := issueInvoices(t.Context(), store.Client, 0, len(issued))
	require.NoError(t, err)
	require.Equal(t, issued, repeated)
}
