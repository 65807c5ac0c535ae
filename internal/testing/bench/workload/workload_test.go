package workload

import (
	"encoding/json"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func newTestParameters(name Name) Parameters {
	return Parameters{
		Workload: name, Style: StyleDecide, RunID: NewRunID(7), Seed: 1,
		Rate: 60_000, Duration: 5 * time.Second, ProcessCount: 4, Buyers: DefaultBuyers,
	}
}

func TestOnSaleHasTheSpecifiedMix(t *testing.T) {
	parameters := newTestParameters(OnSale)
	// With this many buyers, a hot buyer hardly ever returns by chance.
	parameters.Buyers = customerCount
	plan := NewPlan(parameters)
	counts := map[string]float64{}
	countIf := func(name string, condition bool) {
		if condition {
			counts[name]++
		}
	}
	firstWorkers := map[[2]uint32]uint16{}
	for worker := range uint16(plan.ProcessCount) {
		var previous time.Duration
		for sequence, arrival := range plan.GenerateArrivals(worker) {
			operation := plan.GetOperation(worker, sequence)
			require.True(t, operation.Tickets >= 1 && operation.Tickets <= 4)
			pair := [2]uint32{operation.Customer, operation.Show}
			firstWorker, repeated := firstWorkers[pair]
			firstWorkers[pair] = worker
			counts["all"]++
			countIf("hot", operation.Show == HotShow)
			countIf("promo", operation.Promo != 0)
			countIf("four tickets", operation.Tickets == 4)
			countIf("first show", operation.Show == 1)
			countIf("repeat", repeated)
			countIf("hot repeat", repeated && operation.Show == HotShow)
			countIf("repeat at another process", repeated && firstWorker != worker)
			countIf("gap above the mean", (arrival-previous).Seconds() > 4/plan.Rate)
			previous = arrival
		}
	}
	expectedFractions := map[string]float64{
		"all": 1, "hot": 1.0 / 6, "promo": 0.1, "four tickets": 0.25, "first show": 5.0 / 6 / 13.56,
		"repeat": 0.05, "hot repeat": 0.05 / 6, "repeat at another process": 0.05 * 3 / 4, "gap above the mean": 1 / math.E,
	}
	for name, expected := range expectedFractions {
		require.InEpsilon(t, expected, counts[name]/300_000, 0.04, name)
	}
}

func TestZipfRanksHaveExactProbabilities(t *testing.T) {
	const rankCount, drawCount = 20, 1_000_000
	for _, exponent := range []float64{showExponent, promoExponent} {
		distribution, random := newZipf(rankCount, exponent), splitMix(1)
		var counts, weights [rankCount]float64
		for range drawCount {
			counts[distribution.drawRank(&random)-1]++
		}
		totalWeight := 0.0
		for i := range weights {
			weights[i] = math.Pow(float64(i+1), -exponent)
			totalWeight += weights[i]
		}
		for i, weight := range weights {
			expected := drawCount * weight / totalWeight
			require.InDelta(t, expected, counts[i], 4*math.Sqrt(expected), "exponent %g, rank %d", exponent, i+1)
		}
	}
}

func TestHotShareSetsTheHotShowsFraction(t *testing.T) {
	parameters := newTestParameters(OnSale)
	parameters.HotShare = 1
	require.NoError(t, parameters.Validate())
	plan := NewPlan(parameters)
	for sequence := range uint32(1000) {
		require.Equal(t, KindHotPurchase, plan.GetOperation(0, sequence).Kind)
	}
	parameters.HotShare = 1.5
	require.ErrorContains(t, parameters.Validate(), "hot-share is 1.5")
}

func TestDefaultsFollowRateAndDuration(t *testing.T) {
	for _, test := range []struct {
		rate, hotShare, expectedHotRate             float64
		duration                                    time.Duration
		expectedBuyers                              uint32
		expectedProcessCount, expectedFollowerCount int
	}{
		{300_000, 0, 50_000, 30 * time.Second, 2_000_000, 16, 1},
		{300_000, 0, 50_000, 31 * time.Second, 40_000_000, 16, 1},
		{1_000_000, 0, 100_000, 15 * time.Second, 2_000_000, 54, 10},
		{150_000, 1, 150_000, 15 * time.Second, 40_000_000, 16, 1},
	} {
		parameters := Parameters{Workload: OnSale, Rate: test.rate, HotShare: test.hotShare, Duration: test.duration}
		require.InEpsilon(t, test.expectedHotRate, NewPlan(parameters).hotShare*test.rate, 1e-9)
		require.Equal(t, test.expectedBuyers, parameters.GetDefaultBuyers())
		require.Equal(t, test.expectedProcessCount, parameters.GetDefaultProcessCount())
		require.Equal(t, test.expectedFollowerCount, parameters.GetDefaultFollowerCount())
	}
}

func TestPurchaseCommandProducesTheOperationsEvent(t *testing.T) {
	parameters := newTestParameters(OnSale)
	parameters.Seats = 100
	plan := NewPlan(parameters)
	for sequence := range uint32(500) {
		expected := plan.GetOperation(3, sequence)
		facts := Facts{SeatsSold: sequence % 110, PromoUses: uint16(sequence * 4), CustomerTickets: uint8(sequence % 7)}
		purchase := plan.NewPurchase(expected)
		require.Equal(t, expected, plan.FindOperation(purchase.ID))
		require.Equal(t, plan.ApplyRules(expected, facts), plan.DecidePurchase(purchase, facts))
		operation, seen, err := plan.ParseEvent(new(purchase.BuildEvent(facts)))
		require.NoError(t, err)
		require.Equal(t, expected, operation)
		require.Equal(t, facts, seen)
	}
}

func TestEventsRoundTripAndMatchTheirQuery(t *testing.T) {
	for _, name := range []Name{OnSale, Storm, Unique} {
		plan := NewPlan(newTestParameters(name))
		for sequence := range uint32(200) {
			var draft Draft
			plan.InitDraft(&draft, plan.GetOperation(3, sequence))
			facts := Facts{SeatsSold: sequence * 99_991, PromoUses: uint16(sequence), CustomerTickets: 2}
			event := &draft.BuildEvents(new(EventBuffer), facts)[0]
			require.Len(t, event.Data, 200)
			require.True(t, json.Valid(event.Data), "%s", event.Data)
			for _, item := range draft.BuildQuery(new([MaxItemCount]dcb.QueryItem)).Items {
				require.True(t, item.Matches(event))
			}
			operation, seen, err := plan.ParseEvent(event)
			require.NoError(t, err)
			require.Equal(t, draft.Operation, operation)
			require.Equal(t, facts, seen)
		}
	}
}

func TestParseEventRejectsAlteredEvents(t *testing.T) {
	plan := NewPlan(newTestParameters(OnSale))
	for name, alterEvent := range map[string]func(*dcb.Event){
		"data byte": func(event *dcb.Event) { event.Data[150] ^= 1 },
		"length":    func(event *dcb.Event) { event.Data = event.Data[:40] },
		"worker":    func(event *dcb.Event) { event.Data[idOffset] = 'f' },
		"type":      func(event *dcb.Event) { event.Type = "Other" },
		"lost tag":  func(event *dcb.Event) { event.Tags = event.Tags[1:] },
		"extra tag": func(event *dcb.Event) { event.Tags = slices.Concat(event.Tags, []string{"x"}) },
		"quantity":  func(event *dcb.Event) { *event.Quantity++ },
	} {
		var draft Draft
		plan.InitDraft(&draft, plan.GetOperation(0, 5))
		event := &draft.BuildEvents(new(EventBuffer), Facts{})[0]
		alterEvent(event)
		_, _, err := plan.ParseEvent(event)
		require.ErrorIs(t, err, ErrCorruptEvent, name)
	}
}

func TestValidateNamesTheParameter(t *testing.T) {
	require.NoError(t, newTestParameters(OnSale).Validate())
	for name, alterParameters := range map[string]func(*Parameters){
		"style":       func(p *Parameters) { p.Style = "fast" },
		"rate":        func(p *Parameters) { p.Rate = math.NaN() },
		"duration":    func(p *Parameters) { p.Duration = 2 * time.Hour },
		"processes":   func(p *Parameters) { p.ProcessCount = 0 },
		"concurrency": func(p *Parameters) { p.Concurrency = -1 },
		"buyers":      func(p *Parameters) { p.Buyers = 0 },
	} {
		parameters := newTestParameters(OnSale)
		alterParameters(&parameters)
		require.ErrorContains(t, parameters.Validate(), name)
	}
}

func BenchmarkBuildPurchase(b *testing.B) {
	plan := NewPlan(newTestParameters(OnSale))
	for sequence := uint32(0); b.Loop(); sequence++ {
		plan.NewPurchase(plan.GetOperation(0, sequence)).BuildEvent(Facts{})
	}
}
