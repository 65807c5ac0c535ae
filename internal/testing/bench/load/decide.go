package load

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// encodedOperationBytes is the size of a forwarded command.
const encodedOperationBytes = 18

// RegisterDecider sets the worker's driver to the client's Decide, with the
// on-sale's rules. The returned function releases the decider.
func (w *Worker) RegisterDecider(connection *client.Client, options decide.Options) (func(), error) {
	options.OnConflict = func(command any, condition *dcb.AppendCondition, position uint64) {
		conflict := record.Record{Outcome: workload.RetriedConflict, Position: position, ItemMask: getItemMask(condition, position)}
		w.recordOutcome(command.(*workload.Draft).Operation, 0, conflict)
	}
	handle, err := decide.Register(connection, newDecider(w.Plan), options)
	if err != nil {
		return nil, err
	}
	w.Driver = func(worker *Worker, operation workload.Operation, arrival time.Duration) {
		c := new(call)
		c.initCall(worker, operation, arrival)
		// The client generates the purchase's idempotency key.
		handle.DecideAsync(worker.ctx, "", &c.Draft, c.handleDecision)
	}
	return func() { handle.Close() }, nil
}

func (c *call) handleDecision(outcome decide.Outcome[workload.Outcome], err error) {
	c.attempts = uint32(outcome.ExecutionCount)
	switch {
	case err != nil:
		c.recordFailure(err)
	case outcome.Committed:
		c.recordOutcome(outcome.Result, outcome.FirstPosition, 0)
	default:
		c.recordOutcome(outcome.Result, outcome.DecidedAt, 0)
	}
}

func newDecider(plan *workload.Plan) decide.Decider[*workload.Draft, workload.Outcome] {
	var folds [workload.MaxItemCount]*decide.Fold[uint32]
	for item := range folds {
		folds[item] = decide.NewFold(func(total uint32, event *dcb.Event) uint32 {
			return total + workload.GetIncrement(item, event)
		}, workload.EventType)
	}
	return decide.Decider[*workload.Draft, workload.Outcome]{
		// The rules and tags depend on the run, so runs must not exchange commands.
		Name: "purchase", Version: plan.RunID, RefusalsAreFinal: true,
		Query: func(draft *workload.Draft) []decide.Item {
			items := make([]decide.Item, draft.GetItemCount())
			for i := range items {
				items[i] = folds[i].Select(draft.GetItemTags(i)...)
			}
			return items
		},
		Decide: func(draft *workload.Draft, states []decide.State) ([]dcb.Event, workload.Outcome, error) {
			var totals [workload.MaxItemCount]uint32
			for i, state := range states {
				totals[i] = folds[i].Get(state)
			}
			facts := workload.NewFacts(totals)
			if outcome := plan.ApplyRules(draft.Operation, facts); outcome != workload.Committed {
				return nil, outcome, nil
			}
			return draft.BuildEvents(new(workload.EventBuffer), facts), workload.Committed, nil
		},
		CommandCodec: newCommandCodec(plan),
		ResultCodec: decide.Codec[workload.Outcome]{
			Encode: func(outcome workload.Outcome) ([]byte, error) { return []byte{byte(outcome)}, nil },
			Decode: func(data []byte) (workload.Outcome, error) {
				if len(data) != 1 {
					return workload.NoAnswer, fmt.Errorf("result has %d bytes, expected 1", len(data))
				}
				return workload.Outcome(data[0]), nil
			},
		},
	}
}

func newCommandCodec(plan *workload.Plan) decide.Codec[*workload.Draft] {
	order := binary.LittleEndian
	return decide.Codec[*workload.Draft]{
		Encode: func(draft *workload.Draft) ([]byte, error) {
			data := order.AppendUint32(make([]byte, 0, encodedOperationBytes), draft.Sequence)
			data = order.AppendUint32(order.AppendUint32(data, draft.Show), draft.Customer)
			data = order.AppendUint16(order.AppendUint16(data, draft.Worker), draft.Promo)
			return append(data, draft.Tickets, byte(draft.Kind)), nil
		},
		Decode: func(data []byte) (*workload.Draft, error) {
			if len(data) != encodedOperationBytes {
				return nil, fmt.Errorf("command has %d bytes, expected %d", len(data), encodedOperationBytes)
			}
			draft := new(workload.Draft)
			plan.InitDraft(draft, workload.Operation{
				Sequence: order.Uint32(data), Show: order.Uint32(data[4:]), Customer: order.Uint32(data[8:]),
				Worker: order.Uint16(data[12:]), Promo: order.Uint16(data[14:]), Tickets: data[16], Kind: workload.Kind(data[17]),
			})
			return draft, nil
		},
	}
}
