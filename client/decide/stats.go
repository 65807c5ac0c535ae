package decide

import (
	"cmp"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	core "github.com/wildgate/tagstore/internal/decide"
)

// Stats counts what has left the fast path in this process. Answers are the same there.
// Options.Logger gets the first case of each kind with its cause, except for conflicts.
type Stats struct {
	// UnencodedCommandCount counts the commands that could not be forwarded to their owner, and so ran where they arrived: those with over 256 KiB, a
	// constant, a time in a loaded location or an interface that holds no basic type, and those for which the owner computed other items.
	UnencodedCommandCount uint64
	// UnencodedResultCount counts the results that could not be stored or sent to another process, because they exceed 64 KiB or JSON would change them.
	UnencodedResultCount uint64
	// UnsharedStateCount counts the states that the next writer of an item had to compute from its events: those of a fold that captures
	// variables, and those that an assignment does not copy, have a time in a loaded location or exceed 64 KiB.
	UnsharedStateCount uint64
	// ConflictCount counts the appends that met an event which their decision had not seen.
	ConflictCount uint64
	// RebuiltStateCount counts the states that were folded anew, because their fold has references and no clone function.
	RebuiltStateCount uint64
}

type counters struct {
	commands, results, states, slowRefolds, excess slowPath
	conflictCount, refoldCount                     atomic.Uint64
}

// slowPath counts its uses, and logs the first.
type slowPath struct {
	count   atomic.Uint64
	logger  *slog.Logger
	message string
}

func (p *slowPath) recordUse(cause error) {
	if p.count.Add(1) == 1 {
		p.logger.Warn(p.message, "cause", cause)
	}
}

// unregisteredCounters has the *counters of RunCommand by decider name, so that a process logs each warning once.
var unregisteredCounters sync.Map

func findUnregisteredCounters(deciderName string) *counters {
	found, exists := unregisteredCounters.Load(deciderName)
	if !exists {
		found, _ = unregisteredCounters.LoadOrStore(deciderName, newCounters(nil, deciderName))
	}
	return found.(*counters)
}

func newCounters(logger *slog.Logger, deciderName string) *counters {
	c := new(counters)
	logger = cmp.Or(logger, slog.Default()).With("decider", deciderName)
	c.commands.logger, c.commands.message = logger, "tagstore: a command cannot be serialized, so it runs in this process and may wait for locks"
	c.results.logger, c.results.message = logger, "tagstore: a result cannot be serialized, so other processes and repeated keys must compute it again"
	c.states.logger, c.states.message = logger, "tagstore: the state of a contended item cannot be shared, so each process reads the item's events"
	c.excess.logger, c.excess.message = logger, "tagstore: commands on a hot item are refused as overloaded; compare a decide.Total instead of folding the item, or set Options.TrustsPeers"
	c.slowRefolds.logger, c.slowRefolds.message = logger, "tagstore: folding a state anew limits the rate of decisions; "+
		"give its fold a clone function with Fold.WithClone, or set Options.TrustsDecide"
	return c
}

var (
	errUnportableFold = errors.New("an assignment does not copy it, or the function of its fold captures variables or is a method value")
	errOversizedNote  = errors.New("its encoding exceeds dcb.MaxLockNoteBytes")
)

func (c *counters) recordProbe(name string) {
	switch name {
	case core.ProbeConflict:
		c.conflictCount.Add(1)
	case core.ProbeUnportableFold:
		c.states.recordUse(errUnportableFold)
	case core.ProbeRefold:
		c.refoldCount.Add(1)
		c.slowRefolds.recordUse(errUncachedEvents)
	case core.ProbeOversizedNote:
		c.states.recordUse(errOversizedNote)
	}
}

// Stats returns the counts since Register.
func (h *Handle[Command, Result]) Stats() Stats {
	c := h.rules.counters
	return Stats{c.commands.count.Load(), c.results.count.Load(), c.states.count.Load(), c.conflictCount.Load(), c.refoldCount.Load()}
}
