// Package witness lets a process check that another has decided its command as it would have itself.
//
// Equal code does not imply equal rules, since they may read a flag or a captured variable. So the owner of a
// forwarded command records the states of each run and a hash of its outcome. The origin decides again on those states.
package witness

import (
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/wildgate/tagstore/internal/decide"
)

// The states of a fold are recorded within a budget, so that large ones do not slow a hot item.
const (
	bytesPerRun    = 256
	bytesPerSecond = 1 << 20
	maxBudgetBytes = 4 << 20
	// failureBytes is charged for a state that cannot be encoded.
	failureBytes = 64 << 10
)

var errMalformedStates = errors.New("the states of a witness are malformed")

// Codec writes and reads the states of witnesses. It has a single owner.
type Codec struct {
	States decide.StateCodec

	budgets   map[*decide.Fold]*budget
	batchTime time.Time
}

type budget struct {
	// lastStateBytes is the size of the latest state, and the estimate for the next.
	remainingBytes, lastStateBytes int
	refilledAt                     time.Time
}

// StartBatch precedes the runs of each batch.
func (c *Codec) StartBatch(now time.Time) { c.batchTime = now }

func (c *Codec) getBudget(fold *decide.Fold) *budget {
	b := c.budgets[fold]
	if b == nil {
		if c.budgets == nil {
			c.budgets = map[*decide.Fold]*budget{}
		}
		b = &budget{remainingBytes: maxBudgetBytes, refilledAt: c.batchTime}
		c.budgets[fold] = b
	}
	if !b.refilledAt.Equal(c.batchTime) {
		b.remainingBytes += int(c.batchTime.Sub(b.refilledAt).Seconds() * bytesPerSecond)
		b.remainingBytes, b.refilledAt = min(b.remainingBytes, maxBudgetBytes), c.batchTime
	}
	return b
}

// StartWitness clears the witness of run. It reports whether run has one, and its states fit the budgets.
func (c *Codec) StartWitness(run *decide.Run) bool {
	if run.Witness == nil {
		return false
	}
	*run.Witness = decide.Witness{States: run.Witness.States[:0]}
	fitsBudgets := true
	for _, input := range run.Inputs {
		b := c.getBudget(input.Fold)
		if b.remainingBytes += bytesPerRun; b.remainingBytes < b.lastStateBytes {
			fitsBudgets = false
		} else {
			b.remainingBytes -= b.lastStateBytes
		}
	}
	return fitsBudgets
}

// RecordStates encodes the state of each input, as it is before run. The witness has no states if one cannot be encoded.
func (c *Codec) RecordStates(run *decide.Run) {
	states := run.Witness.States[:0]
	for _, input := range run.Inputs {
		b := c.getBudget(input.Fold)
		data, err := c.States.EncodeState(input.Fold, input.State)
		if b.lastStateBytes = len(data); err != nil || len(states)+len(data) > decide.MaxWitnessBytes {
			b.lastStateBytes = max(len(data), failureBytes)
			return
		}
		states = protowire.AppendBytes(states, data)
	}
	run.Witness.States = states
}

// DecodeStates appends the state of each item to states. Empty data stands for the initial states.
func (c *Codec) DecodeStates(states []any, items []decide.Item, data []byte) ([]any, error) {
	if len(data) == 0 {
		for _, item := range items {
			states = append(states, item.Fold.Initial)
		}
		return states, nil
	}
	for _, item := range items {
		encoded, size := protowire.ConsumeBytes(data)
		if size < 0 {
			return nil, errMalformedStates
		}
		state, err := c.States.DecodeState(item.Fold, encoded)
		if err != nil {
			return nil, err
		}
		states, data = append(states, state), data[size:]
	}
	return states, nil
}
