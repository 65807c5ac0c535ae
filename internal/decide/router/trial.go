package router

import (
	"errors"

	"github.com/wildgate/tagstore/internal/decide"
)

// Equal code does not imply equal rules: they may read a flag or a captured variable. An owner compares the items of every
// command. For the first commands of a link, and a sample of the later ones, both ends also decide the command on the initial
// states, and the owner compares the outcomes before it appends. After one difference, the owner declines all commands of the link.

const (
	initialTrialCount = 32
	trialInterval     = 256
)

// ErrDifferentRules is the argument of Config.OnDecline.
var ErrDifferentRules = errors.New("its owner cannot decode it, or computes other items, events, limits or results from it; " +
	"the rules must be pure, and the version must include their configuration")

// ruleCheck is the state of one link.
type ruleCheck struct {
	sentCount int
	hasFailed bool
}

// takeTrialHash returns 0 if command needs no trial.
func (r *Router) takeTrialHash(command *decide.Command, check *ruleCheck) uint64 {
	if check.sentCount++; r.config.HashTrial == nil || check.sentCount > initialTrialCount && check.sentCount%trialInterval != 0 {
		return 0
	}
	return r.config.HashTrial(command) | 1
}

// checkTrial removes the items of a call that must run at its origin.
func (r *Router) checkTrial(call *inboundCall) {
	check := &call.origin.rules
	if call.trialHash != 0 && call.command.Items != nil && r.config.HashTrial != nil && !check.hasFailed {
		check.hasFailed = r.config.HashTrial(&call.command)|1 != call.trialHash
	}
	if check.hasFailed {
		call.command.Items = nil
	}
}

func (r *Router) recordDecline() {
	if r.config.OnDecline != nil {
		r.config.OnDecline(ErrDifferentRules)
	}
}
