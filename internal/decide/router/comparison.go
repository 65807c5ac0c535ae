package router

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Equal code does not imply equal rules: they may read a flag or a captured variable. A member forwards commands only if its
// application has declared them equal. Three comparisons, none of which is a proof, reveal most mistakes in that declaration.
//
//  1. An owner computes the items of every command itself (frame.go).
//  2. Both ends decide the first commands of a link, and a sample of the later ones, on the initial states. This
//     trial precedes the append, so it prevents the commit of events that depend on a setting in every state.
//  3. The origin decides every answered command again, on the states of its witness. That reveals a threshold.
//     It runs a refused command itself, and can only report a committed one.
//
// After a difference in 2 or 3, the two members exchange no more commands.

const (
	initialTrialCount    = 32
	defaultTrialInterval = 256
	// A difference after a commit is an error unless repetitionCount more runs differ among
	// themselves. Such rules, which may iterate over a map, could have given the owner's outcome.
	repetitionCount = 64
	// maxDifferentMemberCount bounds the memory of a member that outlives many others.
	maxDifferentMemberCount = 4096
)

// ErrDifferentRules is the argument of Config.OnDecline. The error of a command that has committed under other rules wraps it.
var ErrDifferentRules = errors.New("its owner computes other items, events, limits or results from it; " +
	"the rules must be pure, and the version must include their configuration")

// Check is one run of a command that has no effect.
type Check struct {
	Command *decide.Command
	// The host sets OutcomeHash from States, or from the initial states if that is empty. It leaves 0 if the run fails.
	decide.Witness
	// The host sets IsSkipped if it cannot run the command, such as one that refers to objects of another process. That says nothing about the rules.
	IsSkipped bool
}

// comparer compares the rules of this member with those of the others.
type comparer struct {
	runChecks          func([]Check) error
	differentMemberIDs map[uint64]bool
	checks             []Check
}

func (c *comparer) isDifferent(memberID uint64) bool { return c.differentMemberIDs[memberID] }

func (c *comparer) recordDifference(memberID uint64) {
	if c.differentMemberIDs == nil || len(c.differentMemberIDs) == maxDifferentMemberCount {
		c.differentMemberIDs = map[uint64]bool{}
	}
	c.differentMemberIDs[memberID] = true
}

// trialQueue has the commands in the payloads of a link that need a trial.
type trialQueue struct {
	sentCount int
	ids       []uint64
	checks    []Check
}

func (q *trialQueue) recordCommand(id uint64, command *decide.Command, interval int) {
	if q.sentCount++; q.sentCount <= initialTrialCount || q.sentCount%cmp.Or(interval, defaultTrialInterval) == 0 {
		q.ids, q.checks = append(q.ids, id), append(q.checks, Check{Command: command})
	}
}

// encodeTrials empties q, and returns an encoded CommandBatch.
func (c *comparer) encodeTrials(q *trialQueue) []byte {
	ids, checks := q.ids, q.checks
	if q.ids, q.checks = nil, nil; len(checks) == 0 || c.runChecks == nil || c.runChecks(checks) != nil {
		return nil
	}
	var batch tagstorev1.CommandBatch
	for i, id := range ids {
		if !checks[i].IsSkipped {
			batch.Trials = append(batch.Trials, &tagstorev1.Trial{CommandId: id, OutcomeHash: checks[i].OutcomeHash})
		}
	}
	encoded, _ := batch.MarshalVT() // It has only numbers.
	return encoded
}

// checkTrials removes the items of the calls that must run at their origin.
func (c *comparer) checkTrials(senderID uint64, batch *receivedBatch) {
	var checks []Check
	var expected []uint64
	hashes := map[uint64]uint64{}
	for _, trial := range batch.rest.GetTrials() {
		hashes[trial.CommandId] = trial.OutcomeHash
	}
	for _, call := range batch.calls {
		if hash, exists := hashes[call.id]; exists && call.command.Items != nil {
			checks, expected = append(checks, Check{Command: &call.command}), append(expected, hash)
		}
	}
	if len(checks) > 0 && !c.isDifferent(senderID) && c.runChecks != nil && c.runChecks(checks) == nil &&
		!slices.EqualFunc(checks, expected, func(check Check, hash uint64) bool { return check.IsSkipped || check.OutcomeHash == hash }) {
		c.recordDifference(senderID)
	}
	if c.isDifferent(senderID) {
		for _, call := range batch.calls {
			call.command.Items = nil
		}
	}
}

// checkReplies changes the replies whose outcomes the rules of this member do not give.
func (c *comparer) checkReplies(replies []receivedReply) {
	hasWitness := func(reply *receivedReply) bool {
		// The witness of any other answer is that of a run which did not count, and which may have returned an error.
		isOutcome := reply.answer.Verdict == decide.Committed || reply.answer.Verdict == decide.Refused
		return reply.command != nil && reply.isAnswer && isOutcome && len(reply.message.WitnessStates) > 0
	}
	checks := c.checks[:0]
	for i := range replies {
		if reply := &replies[i]; hasWitness(reply) {
			checks = append(checks, Check{Command: reply.command, Witness: decide.Witness{States: reply.message.WitnessStates}})
		}
	}
	if c.checks = checks; len(checks) == 0 || c.runChecks == nil {
		return
	}
	defer clear(checks)
	err := c.runChecks(checks)
	for i := range replies {
		reply := &replies[i]
		if !hasWitness(reply) {
			continue
		}
		if err != nil {
			reply.isAnswer = false
		} else if !checks[0].IsSkipped && checks[0].OutcomeHash != reply.message.OutcomeHash {
			c.recordDifference(reply.owner.memberID)
			c.rejectReply(reply, checks[0])
		}
		checks = checks[1:]
	}
}

func (c *comparer) rejectReply(reply *receivedReply, own Check) {
	if reply.isDeclined = true; reply.answer.Verdict != decide.Committed {
		reply.isAnswer = false
		return
	}
	repetitions := slices.Repeat([]Check{{Command: own.Command, Witness: decide.Witness{States: own.States}}}, repetitionCount)
	if c.runChecks(repetitions) == nil && slices.ContainsFunc(repetitions, func(other Check) bool { return other.OutcomeHash != own.OutcomeHash }) {
		return
	}
	answer := &reply.answer
	// Every other code says that the call did not commit.
	committed := dcb.Errorf(dcb.CodeOutcomeUnknown, "the command committed in another process at positions %d to %d", answer.DecidedAt+1, answer.DecidedAt+uint64(answer.EventCount))
	answer.Err = fmt.Errorf("%w, but %w", committed, ErrDifferentRules)
}
