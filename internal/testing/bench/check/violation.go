package check

import (
	"fmt"
	"sync"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
)

// Rule names a property that a run must have.
type Rule string

// The rules, named for their violations.
const (
	OversoldShow      Rule = "oversoldShow"
	OversoldCustomer  Rule = "oversoldCustomer"
	OversoldPromo     Rule = "oversoldPromo"
	OversoldItem      Rule = "oversoldItem"
	UnsoldSeats       Rule = "unsoldSeats"
	LostCommit        Rule = "lostCommit"
	WrongPosition     Rule = "wrongPosition"
	DuplicateCommit   Rule = "duplicateCommit"
	DuplicateAnswer   Rule = "duplicateAnswer"
	CommittedRefusal  Rule = "committedRefusal"
	FalseRefusal      Rule = "falseRefusal"
	FalsePromoRefusal Rule = "falsePromoRefusal"
	ViolatedCondition Rule = "violatedCondition"
	FalseConflict     Rule = "falseConflict"
	CorruptEvent      Rule = "corruptEvent"
	// PositionGap is a read or subscription that skips or repeats a position.
	PositionGap Rule = "positionGap"
)

// maxExamplesPerRule bounds Violations.Examples; further violations are only counted.
const maxExamplesPerRule = 5

// Violations collects the findings of a run. The zero value is empty.
type Violations struct {
	mutex          sync.Mutex
	ViolationCount uint64          `json:"violationCount"`
	ByRule         map[Rule]uint64 `json:"violationsByRule,omitempty"`
	Examples       []string        `json:"violationExamples,omitempty"`
}

// Addf records one violation of rule. It is safe for concurrent use.
func (v *Violations) Addf(rule Rule, format string, arguments ...any) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.ByRule == nil {
		v.ByRule = map[Rule]uint64{}
	}
	v.ViolationCount++
	v.ByRule[rule]++
	if v.ByRule[rule] <= maxExamplesPerRule {
		v.Examples = append(v.Examples, string(rule)+": "+fmt.Sprintf(format, arguments...))
	}
}

func (v *Violations) addFindings(findings []record.Finding) {
	for _, finding := range findings {
		v.Addf(Rule(finding.Rule), "%s", finding.Message)
	}
}
