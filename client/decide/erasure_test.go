package decide_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func parseAmount(event *dcb.Event) int {
	amount, _ := strconv.Atoi(string(event.Data)) // An erased event has 0.
	return amount
}

// newDonationDecider records, with each donation, the sums that it has seen for the campaign and for the donor in it.
func newDonationDecider[State any](fold *decide.Fold[State], getSum func(State) int, hasTotal bool) decide.Decider[int, string] {
	total := decide.NewTotal("Donated")
	return decide.Decider[int, string]{
		Name: "donate", Version: "1",
		Query: func(amount int) []decide.Item {
			items := []decide.Item{fold.Select("campaign"), fold.Select("campaign", formatDonor(amount))}
			if hasTotal {
				return append(items, total.Select("campaign"))
			}
			return items
		},
		Decide: func(amount int, states []decide.State) ([]dcb.Event, string, error) {
			seen := fmt.Sprint(getSum(fold.Get(states[0])), getSum(fold.Get(states[1])))
			return []dcb.Event{
				{Type: "Donated", Tags: []string{"campaign", formatDonor(amount)}, Data: []byte(strconv.Itoa(amount))}, {Type: "Seen", Data: []byte(seen)},
			}, seen, nil
		},
	}
}

func formatDonor(amount int) string { return fmt.Sprint("donor:", amount%7) }

func TestNoDecisionCommitsOnErasedData(t *testing.T) {
	sum := decide.NewFold(func(sum int, event *dcb.Event) int { return sum + parseAmount(event) }, "Donated")
	amounts := decide.NewFold(func(amounts []int, event *dcb.Event) []int { return append(amounts, parseAmount(event)) }, "Donated")
	keepSum := func(sum int) int { return sum }
	addAmounts := func(amounts []int) (sum int) {
		for _, amount := range amounts {
			sum += amount
		}
		return sum
	}
	for name, decider := range map[string]decide.Decider[int, string]{
		"value":                 newDonationDecider(sum, keepSum, false),
		"state with references": newDonationDecider(amounts, addAmounts, false),
		"beside a total":        newDonationDecider(sum, keepSum, true),
	} {
		for _, trustsPeers := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", TrustsPeers ", trustsPeers), func(t *testing.T) {
				t.Parallel()
				runDonations(t, decider, decide.Options{TrustsPeers: trustsPeers})
			})
		}
	}
}

func runDonations(t *testing.T, decider decide.Decider[int, string], options decide.Options) {
	const processCount, callerCount, callCount = 2, 4, 30
	store := tagstoretest.Start(t)
	var callers errgroup.Group
	var handle *decide.Handle[int, string]
	for process := range processCount {
		own, err := decide.Register(store.Connect(t), decider, options)
		require.NoError(t, err)
		t.Cleanup(own.Close)
		handle = own
		for caller := range callerCount {
			callers.Go(func() (err error) {
				for call := 0; call < callCount && err == nil; call++ {
					amount := 1 + (process*callerCount+caller)*callCount + call
					if _, err = own.DecideWithKey(t.Context(), strconv.Itoa(amount), amount); err == nil && amount%11 == 1 {
						query := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{formatDonor(amount)}}}}
						_, err = store.Client.Erase(t.Context(), dcb.EraseRequest{Query: query, Confirm: true})
					}
				}
				return err
			})
		}
	}
	require.NoError(t, callers.Wait())

	amountsByPosition := map[uint64]int{}
	for amount := 1; amount <= processCount*callerCount*callCount; amount++ {
		status, err := store.Client.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: strconv.Itoa(amount)})
		require.NoError(t, err)
		amountsByPosition[status.FirstPosition] = amount
	}
	page, err := store.Client.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	campaignSum, donorSums := 0, map[string]int{}
	for _, event := range page.Events {
		if erasure, isTombstone := event.GetErasure(); isTombstone {
			amount := amountsByPosition[erasure.Position]
			campaignSum, amountsByPosition[erasure.Position] = campaignSum-amount, 0
			donorSums[formatDonor(amount)] -= amount
		} else if event.Type == "Seen" {
			amount := amountsByPosition[event.Position-1]
			require.Equal(t, fmt.Sprint(campaignSum, donorSums[formatDonor(amount)]), string(event.Data), "the decision at position %d", event.Position-1)
			campaignSum += amount
			donorSums[formatDonor(amount)] += amount
		}
	}
	require.True(t, slices.ContainsFunc(page.Events, func(event dcb.SequencedEvent) bool { return event.Erased }))

	// The "Seen" event of the first donation is not erased. A replay gives its data only if no later erasure has changed the sums.
	status, err := store.Client.LookupKey(t.Context(), dcb.KeyRequest{IdempotencyKey: "1"})
	require.NoError(t, err)
	campaignSum, donorSum := 0, 0
	for _, event := range page.Events[:status.FirstPosition-1] {
		if event.Type == "Donated" {
			campaignSum += parseAmount(&event.Event)
			if slices.Contains(event.Tags, formatDonor(1)) {
				donorSum += parseAmount(&event.Event)
			}
		}
	}
	outcome, err := handle.DecideWithKey(t.Context(), "1", 1)
	require.Equal(t, status.FirstPosition, outcome.FirstPosition)
	if string(page.Events[status.LastPosition-1].Data) == fmt.Sprint(campaignSum, donorSum) {
		require.ErrorIs(t, err, decide.ErrResultUnavailable)
		require.True(t, outcome.Committed)
	} else {
		require.NotErrorIs(t, err, decide.ErrResultUnavailable)
		require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(err), err)
	}
}

func TestFoldsReceiveTheErasedFlag(t *testing.T) {
	store := tagstoretest.Start(t).Client
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{
		{Type: "Sold", Tags: []string{"show", "customer:1"}, Data: []byte("1")}, {Type: "Sold", Tags: []string{"show", "customer:2"}},
	}})
	require.NoError(t, err)
	_, err = store.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"customer:1"}}}}, Confirm: true})
	require.NoError(t, err)

	text := decide.NewFold(func(flags string, event *dcb.Event) string { return fmt.Sprint(flags, event.Erased, " ") }, "Sold")
	list := decide.NewFold(func(flags []bool, event *dcb.Event) []bool { return append(flags, event.Erased) }, "Sold")
	decider := decide.Decider[string, string]{
		Name:  "flags",
		Query: func(show string) []decide.Item { return []decide.Item{text.Select(show), list.Select(show)} },
		Decide: func(_ string, states []decide.State) ([]dcb.Event, string, error) {
			return nil, fmt.Sprint(text.Get(states[0]), list.Get(states[1])), nil
		},
	}
	const expected = "true false [true false]"
	for _, trustsPeers := range []bool{false, true} {
		handle, err := decide.Register(store, decider, decide.Options{TrustsPeers: trustsPeers})
		require.NoError(t, err)
		outcome, err := handle.Decide(t.Context(), "show")
		handle.Close()
		require.NoError(t, err)
		require.Equal(t, expected, outcome.Result, "TrustsPeers %v", trustsPeers)
	}
	outcome, err := decide.RunCommand(t.Context(), store, decider, "key", "show")
	require.NoError(t, err)
	require.Equal(t, expected, outcome.Result)
}
