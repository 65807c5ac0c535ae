package decide

import (
	"fmt"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// unprovenRetryDelay keeps clients from resending a command whose answer cannot change.
const unprovenRetryDelay = time.Minute

// ReplayReview follows a replay that has not given the committed events. That proves another command only if the replay has seen the
// states of the commit. So each erased event of its folds must have a tombstone before the commit. Otherwise the outcome is unknown.
type ReplayReview struct {
	// Request is the next read.
	Request dcb.ReadRequest

	command  *Command
	original *dcb.KeyStatus
	// erasedPositions are those of the erased events whose tombstones have not been read.
	erasedPositions map[uint64]bool
}

// ReviewAnswer takes the result of AnswerReplay. It returns nil if answer is final.
func (c *Command) ReviewAnswer(answer *Answer, original *dcb.KeyStatus) *ReplayReview {
	if answer.Verdict != KeyReused || len(c.Items) == 0 {
		return nil
	}
	review := &ReplayReview{command: c, original: original, erasedPositions: map[uint64]bool{}}
	review.Request = dcb.ReadRequest{Query: dcb.Query{IncludesErasures: true}, Before: original.FirstPosition}
	for _, item := range c.Items {
		review.Request.Query.Items = append(review.Request.Query.Items, item.toQueryItem())
	}
	return review
}

// CompleteRead takes the reply to Request. Unless isFinal is set, the next Request follows.
func (r *ReplayReview) CompleteRead(page *dcb.ReadPage, err error) (answer Answer, isFinal bool) {
	if IsRequestRefused(err) {
		return newStoredAnswer(KeyReused, r.original), true
	} else if err != nil {
		return r.command.BuildFailure(r.original, err), true
	}
	for index := range page.Events {
		event := &page.Events[index]
		if erasure, isTombstone := event.GetErasure(); isTombstone {
			delete(r.erasedPositions, erasure.Position)
		} else if event.Erased {
			r.erasedPositions[event.Position] = true
		}
	}
	switch {
	case page.HasMore:
		r.Request = r.Request.ContinueAfter(page)
		return Answer{}, false
	case len(r.erasedPositions) > 0:
		return r.command.buildUnprovenAnswer(r.original), true
	}
	return newStoredAnswer(KeyReused, r.original), true
}

func (c *Command) buildUnprovenAnswer(original *dcb.KeyStatus) Answer {
	first, last := original.FirstPosition, original.LastPosition
	failure := dcb.Errorf(dcb.CodeOutcomeUnknown, "idempotency key %q has committed at positions %d to %d, but an erasure has since removed data of that commit "+
		"or of a fold, so the client cannot tell whether that was this command; read those events", c.Key, first, last)
	failure.Position, failure.LastPosition, failure.RetryAfter = first, last, unprovenRetryDelay
	if c.IsForwarded {
		// The router returns a command with a wrapped error to its origin. A reply would lose the positions.
		return c.BuildFailure(original, fmt.Errorf("replaying the command: %w", failure))
	}
	return c.BuildFailure(original, failure)
}

// IsRequestRefused reports whether err follows from the content of a request, so that another run of the rule may not get it.
func IsRequestRefused(err error) bool {
	code := dcb.GetCode(err)
	return code == dcb.CodeInvalidArgument || code == dcb.CodePermissionDenied
}

// finishReplay answers d after its replay, or reviews that answer.
func (e *Executor) finishReplay(d *decision, hasSameEvents bool) {
	answer := d.command.AnswerReplay(d.original, d.lastRun, hasSameEvents)
	if review := d.command.ReviewAnswer(&answer, d.original); review != nil {
		e.sendReviewRead(d, review)
	} else {
		e.finishDecision(d, answer)
	}
}

func (e *Executor) sendReviewRead(d *decision, review *ReplayReview) {
	d.state = stateLookingUp
	e.requestCount++
	e.sendRequest(&Read{Request: review.Request, decision: d, review: review})
}

func (e *Executor) completeReviewRead(r *Read) {
	e.requestCount--
	switch d := r.decision; {
	case d.state == stateFinished:
	case r.Err != nil && !IsRequestRefused(r.Err):
		e.retryAfterError(d, r.Err)
	default:
		if answer, isFinal := r.review.CompleteRead(&r.Page, r.Err); isFinal {
			e.finishDecision(d, answer)
		} else {
			e.sendReviewRead(d, r.review)
		}
	}
}
