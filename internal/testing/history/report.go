package history

import (
	"encoding/json"
	"fmt"
	"strings"
)

const (
	// maxViolationsPerKind bounds the violations of one kind that a Report lists.
	maxViolationsPerKind = 8
	// maxOperationBytes bounds the description of an operation in a violation.
	maxOperationBytes = 2000
)

// Kind names the promise that a violation breaks.
type Kind string

// The kinds of violations. The comment of package endtoend defines each.
const (
	KindDensity        Kind = "density"
	KindTimestampOrder Kind = "timestamp_order"
	KindDurability     Kind = "durability"
	KindAtomicity      Kind = "atomicity"
	KindUnknownEvent   Kind = "unknown_event"
	KindRefusedCommit  Kind = "refused_commit"
	KindIdempotency    Kind = "idempotency"
	KindCondition      Kind = "condition"
	KindChain          Kind = "chain"
	KindLimit          Kind = "limit"
	KindFalseConflict  Kind = "false_conflict"
	KindFalseRefusal   Kind = "false_refusal"
	KindRead           Kind = "read"
	KindReadPosition   Kind = "read_position"
	KindCount          Kind = "count"
	KindSubscription   Kind = "subscription"
	KindRealTimeOrder  Kind = "real_time_order"
	KindDecisionReplay Kind = "decision_replay"
)

// Violation is one broken promise. Description includes the operation.
type Violation struct {
	Kind        Kind   `json:"kind"`
	Description string `json:"description"`
}

// Report is the result of History.Check.
type Report struct {
	EventCount int `json:"eventCount"`
	// OperationCounts counts the checked operations by kind and outcome, such as
	// "append.committed", "append.conflict" and "read".
	OperationCounts map[string]int `json:"operationCounts"`
	ViolationCount  int            `json:"violationCount"`
	// Violations lists the first violations of each kind.
	Violations []Violation `json:"violations"`
}

// Err returns nil if there is no violation, and otherwise an error that lists them.
func (r Report) Err() error {
	if r.ViolationCount == 0 {
		return nil
	}
	var text strings.Builder
	for _, violation := range r.Violations {
		fmt.Fprintf(&text, "\n%s: %s", violation.Kind, violation.Description)
	}
	return fmt.Errorf("the history has %d violations:%s", r.ViolationCount, &text)
}

func (c *checker) addViolation(kind Kind, operation any, format string, arguments ...any) {
	c.report.ViolationCount++
	if c.violationCounts[kind]++; c.violationCounts[kind] <= maxViolationsPerKind {
		description := fmt.Sprintf(format, arguments...) + "; operation: " + operationText{operation}.String()
		c.report.Violations = append(c.report.Violations, Violation{kind, description})
	}
}

// operationText formats an operation only if its violation is listed.
type operationText struct{ operation any }

func (t operationText) String() string {
	encoded, err := json.Marshal(t.operation)
	if err != nil {
		return err.Error()
	}
	return string(encoded[:min(len(encoded), maxOperationBytes)])
}
