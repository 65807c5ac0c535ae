package totals

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

const seatCount, cheapSeatCount = 100, 50

// sellOutModel is the store and the host of one decider, whose query has the total of a show and a fold that never changes.
type sellOutModel struct {
	t         *testing.T
	estimates *Estimates
	position  uint64
}

// buySeat runs one command. The show has soldAtCheck sold seats at each of its checks, and those of soldAtAppends in turn at its appends.
func (m *sellOutModel) buySeat(soldAtCheck int64, soldAtAppends ...int64) core.Answer {
	tags := []string{"show"}
	sale := []dcb.Event{{Type: "Sold", Tags: tags, Quantity: new(int64(1))}}
	c := startVectorCall(m.t, &vector{Items: []dcb.QueryItem{{Tags: tags}}}, m.estimates, "")
	for c.step != StepDone {
		m.position++
		switch c.step {
		case StepRun:
			c.BeginRun()
			run := core.Run{Result: "sold out"}
			if show := &c.Totals[0]; !show.Exceeds(seatCount - 1) {
				if run.Events, run.Result = sale, "low price"; show.Exceeds(cheapSeatCount - 1) {
					run.Result = "high price"
				}
			}
			c.step = c.CompleteRun(&run, new(dcb.AppendCondition))
		case StepAppend:
			result := dcb.AppendResult{FirstPosition: m.position, LastPosition: m.position}
			c.step = c.CompleteAppend(result, m.checkGuards(c.Append.Limits, soldAtAppends[0], sale), 0)
			soldAtAppends = append(soldAtAppends[1:], soldAtAppends[0])
		default:
			require.Equal(m.t, StepCheck, c.step)
			c.step = c.CompleteCheck(dcb.CheckResult{Position: m.position}, m.checkGuards(c.Check.Limits, soldAtCheck, nil))
		}
	}
	return c.Command.Answer
}

// checkGuards takes at most one guard.
func (m *sellOutModel) checkGuards(guards []dcb.Limit, soldCount int64, events []dcb.Event) error {
	total := dcb.Total{Quantity: soldCount}
	if len(guards) == 0 || admitsAppend(guards[0], total, events) {
		return nil
	}
	return &dcb.Error{Code: dcb.CodeLimitExceeded, Position: m.position, Totals: []dcb.Total{total}, HasFencedKey: guards[0].FencesKey}
}

// startSellOut returns a model whose guard has failed at the price tier, and then at the capacity.
func startSellOut(t *testing.T) *sellOutModel {
	m := &sellOutModel{t: t, estimates: NewEstimates(100)}
	require.Equal(t, core.Committed, m.buySeat(cheapSeatCount, cheapSeatCount).Verdict)
	require.Equal(t, core.Refused, m.buySeat(seatCount, seatCount).Verdict)
	return m
}

// A refund precedes each check, and another buyer takes that seat before each append.
func TestSellOutAfterAFailureAtAPriceTierEndsInARefusal(t *testing.T) {
	require.Equal(t, core.Refused, startSellOut(t).buySeat(seatCount-1, seatCount).Verdict)
}

// See journal/bug-sell-out-with-fold-reaches-run-limit.md.
func TestKnownBugTotalThatCrossesATierAndTheCapacityRuns32Times(t *testing.T) {
	knownbug.Expect(t, "the command has run 32 times", startSellOut(t).buySeat(seatCount-1, cheapSeatCount-1, seatCount).Err)
}
