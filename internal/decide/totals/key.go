package totals

import (
	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

// A key that has committed is answered as in the executor (receipt.go): from its receipt, or else by a replay on the log before that append.

// FailRun takes an error of the query, of a fold or of its read. That is the answer unless the key has committed.
func (c *Call) FailRun(err error) Step {
	c.markPossibleCommit()
	answer, needsFence := c.Command.BuildRejection(c.original, err)
	if !needsFence {
		return c.finish(answer)
	}
	c.outcome = answer
	return c.fenceKey()
}

// fenceKey makes c.outcome final.
func (c *Call) fenceKey() Step {
	if !c.Command.KeyMayBeUsed {
		return c.finish(c.outcome)
	}
	return c.startCheck(fencesKey, nil, nil)
}

// lookUpCommit follows a reply that shows the key to be used, perhaps by an earlier send of this call.
func (c *Call) lookUpCommit() Step {
	c.Command.KeyMayBeUsed, c.Command.MayHaveCommitted = true, true
	return c.startCheck(findsCommit, nil, nil)
}

func (c *Call) answerCommit(original dcb.KeyStatus) Step {
	if answer, needsReplay := c.Command.AnswerFromReceipt(&original, &c.lastRun); !needsReplay {
		return c.finish(answer)
	}
	if c.original = &original; len(c.Totals) == 0 {
		return StepRun
	}
	c.Count = dcb.CountRequest{Before: original.FirstPosition}
	for i := range c.Totals {
		c.Count.Items = append(c.Count.Items, c.Totals[i].item)
	}
	return StepCount
}

// CompleteCount takes the reply to Count.
func (c *Call) CompleteCount(result dcb.CountResult, err error) Step {
	if err != nil {
		return c.FailRun(err)
	}
	for i := range c.Totals {
		c.Totals[i].beginRun(result.Totals[i])
	}
	return StepRun
}

// verifyReplay resends the recomputed events with the used key. The store cannot commit them, and answers whether they equal the committed ones.
func (c *Call) verifyReplay(run *core.Run) Step {
	if c.lastRun = c.Command.RecordRun(run); len(run.Events) == 0 {
		return c.finishReplay(false)
	}
	c.Append = dcb.AppendRequest{Events: run.Events, IdempotencyKey: c.Command.Key}
	return StepAppend
}

func (c *Call) completeReplay(err error) Step {
	if err != nil && dcb.GetCode(err) != dcb.CodeIdempotencyKeyReused && !core.IsRequestRefused(err) {
		return c.Fail(err)
	}
	return c.finishReplay(err == nil)
}

func (c *Call) finishReplay(hasSameEvents bool) Step {
	answer := c.Command.AnswerReplay(c.original, &c.lastRun, hasSameEvents)
	if c.Review = c.Command.ReviewAnswer(&answer, c.original); c.Review != nil {
		return StepRead
	}
	return c.finish(answer)
}

// CompleteRead takes the reply to Review.Request.
func (c *Call) CompleteRead(page dcb.ReadPage, err error) Step {
	if answer, isFinal := c.Review.CompleteRead(&page, err); isFinal {
		return c.finish(answer)
	}
	return StepRead
}
