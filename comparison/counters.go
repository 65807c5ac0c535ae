package main

import (
	"strings"

	"github.com/wildgate/tagstore/dcb"
)

// counterBatch states a batch's rules as bounded counters, for a script or stored function.
// An append commits, and increments its counters, if none of them would exceed its maximum.
type counterBatch struct {
	// names holds the distinct counters.
	names []string
	// ruleEnds[i] is the number of rules of the appends up to and including append i.
	ruleEnds []int32
	// Each rule has a counter, as an index into names plus 1, an increment and a maximum.
	counters           []int32
	increments, maxima []int64
}

func newCounterBatch(batch []pendingAppend) *counterBatch {
	c := new(counterBatch)
	numbers := make(map[string]int32, 2*len(batch))
	addRule := func(tags []string, increment, maximum int64) {
		name := strings.Join(tags, " ")
		if numbers[name] == 0 {
			c.names = append(c.names, name)
			numbers[name] = int32(len(c.names))
		}
		c.counters, c.increments, c.maxima = append(c.counters, numbers[name]), append(c.increments, increment), append(c.maxima, maximum)
	}
	for _, a := range batch {
		for _, limit := range a.Limits {
			if limit.MaxCount != nil {
				addRule(limit.Item.Tags, 1, int64(*limit.MaxCount))
			} else {
				addRule(limit.Item.Tags, a.Events[0].GetQuantity(), *limit.MaxQuantity)
			}
		}
		c.ruleEnds = append(c.ruleEnds, int32(len(c.counters)))
	}
	return c
}

// setVerdicts takes for each append its position, or the negated number of its first violated rule.
func setVerdicts(batch []pendingAppend, verdicts []int64) {
	for i, verdict := range verdicts {
		if verdict > 0 {
			batch[i].position = uint64(verdict)
		} else {
			batch[i].refusal = &dcb.Error{Code: dcb.CodeLimitExceeded, LimitIndex: int(-verdict - 1)}
		}
	}
}
