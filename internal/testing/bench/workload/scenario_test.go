package workload

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScenariosOfferEachWritersShare(t *testing.T) {
	for _, scenario := range Scenarios {
		parameters := newTestParameters(Contention)
		parameters.ScenarioName, parameters.Rate = scenario.Name, 10_000
		require.NoError(t, parameters.Validate())
		plan := NewPlan(parameters)
		counts := map[string]float64{}
		for worker := range uint16(len(plan.Sources)) {
			for sequence := range plan.GenerateArrivals(worker) {
				counts[plan.GetWriter(plan.GetOperation(worker, sequence).Kind).Name]++
			}
		}
		for _, writer := range plan.Writers {
			expected := writer.Share * plan.Rate * plan.Duration.Seconds()
			require.InDelta(t, expected, counts[writer.Name], 4*math.Sqrt(expected), "%s: %s", scenario.Name, writer.Name)
		}
	}
}

func TestAnOperationsItemsAreDistinct(t *testing.T) {
	for _, name := range []string{"several-hot-items", "wide-decisions"} {
		parameters := newTestParameters(Contention)
		parameters.ScenarioName = name
		plan := NewPlan(parameters)
		for sequence := range uint32(200) {
			kind := KindFirstWriter + Kind(len(plan.Writers)-1)
			distinct := map[ItemKey]bool{}
			for _, key := range plan.DrawItems(nil, Operation{Kind: kind, Sequence: sequence}) {
				distinct[key] = true
			}
			require.Len(t, distinct, len(plan.GetWriter(kind).Items), name)
		}
	}
}
