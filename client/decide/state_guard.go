package decide

import (
	"errors"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

var (
	errModifiedState = errors.New("Decider.Decide modified it")
	errAliasedState  = errors.New("the result or error of Decider.Decide may point into it")
	errHiddenMemory  = errors.New("it has a closure, a channel or a sync field other than a mutex, so a write by Decider.Decide would go unnoticed; " +
		"remove that, or set Options.TrustsDecide")
	errUncopiedState = errors.New("it has no exact copy, because of a pointer, function or channel, or two references to the same memory")
)

// stateGuard finds the writes to mutable states that are not those of their own fold.
type stateGuard struct {
	trustsDecide bool
	scanner      memoryScanner
	// canaryScanner reads the same memory in each scan, whatever other goroutines do.
	canaryScanner memoryScanner
	// inputScans describes the states of the current run before Decider.Decide.
	inputScans []memoryScan
	canaries   map[*core.Fold]*canary
	// usedCanaries are those whose folds have run in the current batch.
	usedCanaries []*canary
}

func newStateGuard(trustsDecide bool) stateGuard {
	return stateGuard{trustsDecide: trustsDecide, canaryScanner: memoryScanner{skipsSynchronized: true}, canaries: map[*core.Fold]*canary{}}
}

// canary is a state that is never passed to its fold. It changes only if the fold
// modifies memory that its states share, such as a package-level map that it starts from.
type canary struct {
	functions *foldFunctions
	state     any
	checksum  uint64
	isUsed    bool
	err       error
}

// scanInputs returns the sum of memoryScan.stepCount.
func (g *stateGuard) scanInputs(run *core.Run) (stepCount int) {
	g.inputScans = g.inputScans[:0]
	for _, input := range run.Inputs {
		var scan memoryScan
		if !g.trustsDecide && getFunctions(input.Fold).hasReferences {
			scan = g.scanner.scanValue(input.State)
		}
		g.inputScans, stepCount = append(g.inputScans, scan), stepCount+scan.stepCount
	}
	return stepCount
}

// dropTaintedInputs makes the engine abandon each state that run may have modified since
// scanInputs, or that its caller may reach, and returns a reason. The run itself saw exact states.
func (g *stateGuard) dropTaintedInputs(run *core.Run) (cause error) {
	for i, before := range g.inputScans {
		if err := g.findTaint(run, run.Inputs[i].State, before); err != nil {
			run.Inputs[i].State, cause = core.NoState, err
		}
	}
	return cause
}

func (g *stateGuard) findTaint(run *core.Run, state any, before memoryScan) error {
	switch {
	case before.hasHiddenMemory:
		return errHiddenMemory
	case len(before.ranges) == 0:
		return nil
	case g.scanner.scanValue(state).checksum != before.checksum:
		return errModifiedState
	}
	for _, output := range [...]any{run.Result, run.Err} {
		if scan := g.scanner.scanValue(output); scan.hasHiddenMemory || scan.overlaps(before) {
			return errAliasedState
		}
	}
	return nil
}

// watchFold runs before a fold of mutable states applies event to state.
func (g *stateGuard) watchFold(fold *core.Fold, state any, event *dcb.Event) error {
	c := g.canaries[fold]
	if c == nil {
		// The fold gets only the events of a log, in order. It can take state twice only while that is a plain value.
		if g.scanner.hasReferences(state) {
			return nil
		}
		c = &canary{functions: getFunctions(fold)}
		c.state, _ = c.functions.applyEvent(state, event) // The caller gets the same error.
		scan := g.canaryScanner.scanValue(c.state)
		if len(scan.ranges) == 0 {
			return nil
		}
		c.checksum, g.canaries[fold] = scan.checksum, c
	}
	if !c.isUsed && c.err == nil {
		c.isUsed, g.usedCanaries = true, append(g.usedCanaries, c)
	}
	return c.err
}

// checkCanaries fails if a fold has modified shared memory in the current batch. That fold then always fails.
func (g *stateGuard) checkCanaries() (err error) {
	for _, c := range g.usedCanaries {
		c.isUsed = false
		if g.canaryScanner.scanValue(c.state).checksum != c.checksum {
			c.err = dcb.Errorf(dcb.CodeInvalidArgument,
				"the fold %s modifies memory that the states of different items share; it must allocate each state's own maps and slices", c.functions.name)
			err = c.err
		}
	}
	g.usedCanaries = g.usedCanaries[:0]
	return err
}
