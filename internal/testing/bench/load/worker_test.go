package load

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

func TestDroppedArrivalsAreRecordedAsUnanswered(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		plan := workload.NewPlan(workload.Parameters{
			Workload: workload.OnSale, Style: workload.StyleTotals, RunID: workload.NewRunID(1),
			Rate: 2 * maxInFlight, Duration: time.Second, ProcessCount: 1, Buyers: 1000,
		})
		var arrivalCount, unansweredCount int
		var summary *record.Summary
		for range plan.GenerateArrivals(0) {
			arrivalCount++
		}
		submitted := make(chan struct{}, arrivalCount)
		worker := &Worker{Plan: plan, Driver: func(*Worker, workload.Operation, time.Duration) { submitted <- struct{}{} }}
		worker.Sink = func(message *record.Message) error {
			for _, answer := range message.Records {
				require.Equal(t, workload.NoAnswer, answer.Outcome)
				unansweredCount++
			}
			summary = message.Summary
			return nil
		}
		require.NoError(t, worker.Run(t.Context(), time.Now()))
		submittedCount := len(submitted)
		require.LessOrEqual(t, submittedCount, maxInFlight)
		require.Equal(t, arrivalCount-submittedCount, unansweredCount)
		require.EqualValues(t, unansweredCount, summary.Errors["dropped"].Count)
	})
}
