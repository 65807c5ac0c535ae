package decide

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// unprovenRetryDelay keeps clients from resending a command whose answer cannot change.
const unprovenRetryDelay = time.Minute

// ReplayReview follows a replay that has not given the committed events. That proves another command only if the replay has
// seen the states of the commit, which it has not if an event of its folds was erased since. The command then counts as
// repeated if its append is erased too and has the same types, tags and quantities, and the same data in each event that is not erased.
// Otherwise its outcome is unknown.
type ReplayReview struct {
	// Request is the next read.
	Request dcb.ReadRequest

	command  *Command
	original *dcb.KeyStatus
	// events are those of the replay. Once hasFoundErasure is set, the first comparedCount of them equal the committed ones.
	events          []dcb.Event
	comparedCount   int
	hasFoundErasure bool
}

// ReviewAnswer takes the result of AnswerReplay and the events of that replay. It returns nil if answer is final.
func (c *Command) ReviewAnswer(answer *Answer, original *dcb.KeyStatus, events []dcb.Event) *ReplayReview {
	if answer.Verdict != KeyReused || len(c.Items) == 0 {
		return nil
	}
	review := &ReplayReview{command: c, original: original, events: events}
	review.Request = dcb.ReadRequest{Query: dcb.Query{IncludesErasures: true}, After: original.LastPosition}
	for _, item := range c.Items {
		review.Request.Query.Items = append(review.Request.Query.Items, item.toQueryItem())
	}
	return review
}

// CompleteRead takes the reply to Request. Unless isFinal is set, the next Request follows.
func (r *ReplayReview) CompleteRead(page *dcb.ReadPage, err error) (answer Answer, isFinal bool) {
	switch {
	case IsRequestRefused(err) && r.hasFoundErasure:
		return r.buildUnprovenAnswer(), true
	case err != nil && !IsRequestRefused(err):
		return r.command.BuildFailure(r.original, err), true
	case err != nil:
		return newStoredAnswer(KeyReused, r.original), true
	case r.hasFoundErasure:
		if len(page.Events) != 1 || !matchesStoredEvent(&page.Events[0].Event, &r.events[r.comparedCount]) {
			return r.buildUnprovenAnswer(), true
		}
		r.comparedCount++
	case slices.ContainsFunc(page.Events, r.erasesReplayedEvent):
		if r.hasFoundErasure = true; !r.original.Receipt.IsErased || uint64(len(r.events)) != r.original.LastPosition-r.original.FirstPosition+1 {
			return r.buildUnprovenAnswer(), true
		}
	case page.HasMore:
		r.Request = r.Request.ContinueAfter(page)
		return Answer{}, false
	default:
		return newStoredAnswer(KeyReused, r.original), true
	}
	if r.comparedCount == len(r.events) {
		return newStoredAnswer(Repeated, r.original), true
	}
	event, position := &r.events[r.comparedCount], r.original.FirstPosition+uint64(r.comparedCount)
	r.Request = dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{event.Type}, Tags: event.Tags}}}, After: position - 1, Before: position + 1}
	return Answer{}, false
}

func (r *ReplayReview) erasesReplayedEvent(event dcb.SequencedEvent) bool {
	erasure, isTombstone := event.GetErasure()
	return isTombstone && erasure.Position < r.original.FirstPosition
}

func matchesStoredEvent(stored, replayed *dcb.Event) bool {
	return stored.Type == replayed.Type && stored.GetQuantity() == replayed.GetQuantity() && (stored.Erased || bytes.Equal(stored.Data, replayed.Data)) &&
		containsAll(stored.Tags, replayed.Tags) && containsAll(replayed.Tags, stored.Tags)
}

func (r *ReplayReview) buildUnprovenAnswer() Answer {
	first, last := r.original.FirstPosition, r.original.LastPosition
	failure := dcb.Errorf(dcb.CodeOutcomeUnknown, "idempotency key %q has committed at positions %d to %d, but an erasure has since changed a fold "+
		"of the command, so the client cannot tell whether that was this command; read those events", r.command.Key, first, last)
	failure.Position, failure.LastPosition, failure.RetryAfter = first, last, unprovenRetryDelay
	if r.command.IsForwarded {
		// The router returns a command with a wrapped error to its origin. A reply would lose the positions.
		return r.command.BuildFailure(r.original, fmt.Errorf("replaying the command: %w", failure))
	}
	return r.command.BuildFailure(r.original, failure)
}

// IsRequestRefused reports whether err follows from the content of a request, so that another run of the rule may not get it.
func IsRequestRefused(err error) bool {
	code := dcb.GetCode(err)
	return code == dcb.CodeInvalidArgument || code == dcb.CodePermissionDenied
}

// finishReplay answers d, whose replay has given events, or reviews that answer.
func (e *Executor) finishReplay(d *decision, events []dcb.Event, hasSameEvents bool) {
	answer := d.command.AnswerReplay(d.original, d.lastRun, hasSameEvents)
	if review := d.command.ReviewAnswer(&answer, d.original, events); review != nil {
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
