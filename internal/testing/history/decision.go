package history

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
)

// CommandKeyField is the metadata field in which each event of a decision must
// carry the command's idempotency key. Two runs of one command may produce
// different events, so only this field identifies them.
const CommandKeyField = "command"

// State is the fold of the events that match a query item. Checksum makes it
// depend on exactly which events were folded.
type State struct {
	dcb.Total
	Checksum uint64
}

// ApplyEvent returns the state that also includes source.
func (s State) ApplyEvent(source *dcb.Event) State { return s.addEvent(new(convertEvent(source))) }

func (s State) addEvent(added *event) State {
	return State{dcb.Total{Count: s.Count + 1, Quantity: s.Quantity + added.Quantity}, s.Checksum + added.Digest}
}

// Rule is the pure decider that the checker replays.
type Rule interface {
	// ListItems returns the query items of command.
	ListItems(command string) []dcb.QueryItem
	// Decide receives one state per item. No events means a refusal.
	Decide(command string, states []State) (events []dcb.Event, result string)
}

// Outcome is the answer to a Decide call. Its fields are those of decide.Outcome.
type Outcome struct {
	Result                      string
	Committed                   bool
	FirstPosition, LastPosition uint64
	DecidedAt                   uint64
}

// command groups the Decide calls that have one key.
type command struct {
	calls []*decisionCall
	// outcome is the replay of the run that committed, if any did.
	outcome Outcome
}

func (c *checker) groupDecisions(calls []*decisionCall) {
	c.commands = make(map[string]*command, len(calls))
	for _, call := range calls {
		if c.commands[call.Key] == nil {
			c.commands[call.Key] = &command{}
		}
		c.commands[call.Key].calls = append(c.commands[call.Key].calls, call)
	}
}

func (c *checker) replayDecision(call *decisionCall, head uint64, rule Rule) ([]event, Outcome) {
	items := rule.ListItems(call.Command)
	states := make([]State, len(items))
	for index, item := range items {
		states[index] = c.foldItem(item, 0, head)
	}
	events, result := rule.Decide(call.Command, states)
	outcome := Outcome{Result: result, DecidedAt: head}
	if len(events) > 0 {
		outcome.Committed, outcome.FirstPosition, outcome.LastPosition = true, head+1, head+uint64(len(events))
	}
	return convertEvents(events), outcome
}

// attributeCommand checks the decision whose first event is at position first,
// and returns the number of log events that it accounts for.
func (c *checker) attributeCommand(group *command, first uint64, rule Rule) uint64 {
	call := group.calls[0]
	events, outcome := c.replayDecision(call, first-1, rule)
	if !outcome.Committed || !c.hasEventsAt(first, events) {
		c.addViolation(KindDecisionReplay, call, "the events at position %d differ from those of the replay, %+v", first, outcome)
		return 1
	}
	c.claimKey(call.Key, first, call)
	group.outcome = outcome
	start := noEnd
	for _, candidate := range group.calls {
		if c.stoppedCalls[callID{candidate.Key, candidate.Start}] {
			continue
		}
		if candidate.Code == dcb.CodeOutcomeUnknown || candidate.Code == "" && candidate.Outcome.Committed {
			start = min(start, candidate.Start)
		}
	}
	if start == noEnd {
		c.addViolation(KindRefusedCommit, call, "the command committed at position %d, but every call was refused, or preceded a refusal of the key", first)
	} else {
		c.addObservation(call, span{start, noEnd}, 0, first-1)
	}
	return uint64(len(events))
}

func (c *checker) checkDecision(call *decisionCall, rule Rule) {
	switch {
	case call.Code != "":
		c.report.OperationCounts["decision."+string(call.Code)]++
		if !call.Code.IsTransient() && (call.Code != dcb.CodeFenced || !slices.ContainsFunc(c.commands[call.Key].calls, call.mayBeFencedBy)) {
			c.addViolation(KindFalseRefusal, call, "a valid command failed with code %s", call.Code)
		}
	case call.Outcome.Committed:
		c.report.OperationCounts["decision.committed"]++
		c.checkCommittedDecision(call)
	default:
		c.report.OperationCounts["decision.refused"]++
		c.checkRefusedDecision(call, rule)
	}
}

// mayBeFencedBy reports whether other can have refused the key of call in time to stop it. Even a call that
// commits may have done so, in a run whose answer was lost, but a call that starts after that commit finds it.
func (call *decisionCall) mayBeFencedBy(other *decisionCall) bool {
	return other != call && other.Start <= call.End && (!other.Outcome.Committed || other.End >= call.Start)
}

func (c *checker) checkCommittedDecision(call *decisionCall) {
	switch expected := c.commands[call.Key].outcome; {
	case !expected.Committed:
		c.addViolation(KindDurability, call, "the acknowledged decision is not in the log")
	case call.Outcome != expected:
		c.addViolation(KindDecisionReplay, call, "expected outcome %+v", expected)
	default:
		c.addObservation(call, call.span, expected.LastPosition, noBound)
	}
}

func (c *checker) checkRefusedDecision(call *decisionCall, rule Rule) {
	head := call.Outcome.DecidedAt
	if !c.checkHead(head, call) {
		return
	}
	if _, expected := c.replayDecision(call, head, rule); call.Outcome != expected {
		c.addViolation(KindDecisionReplay, call, "expected outcome %+v", expected)
	}
	if lastUnused := c.getLastHeadWithoutKey(call.Key); head > lastUnused {
		c.addViolation(KindIdempotency, call, "the command was refused after it committed at position %d", lastUnused+1)
	}
	c.addObservation(call, call.span, head, head)
}
