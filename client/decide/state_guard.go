package decide

import (
	"errors"
	"math"

	"github.com/wildgate/tagstore/dcb"
	core "github.com/wildgate/tagstore/internal/decide"
)

var (
	errModifiedState = errors.New("Decider.Decide modified it")
	errAliasedState  = errors.New("the result or error of Decider.Decide points into it")
	errUncopiedState = errors.New("it has no exact copy, because of a pointer, function or channel, or two references to the same memory")
)

// stateGuard finds the writes to mutable states that are not those of their own fold.
type stateGuard struct {
	trustsDecide bool
	scanner      memoryScanner
	batch        *core.Batch
	// isScannedPerRun has the folds whose states have differed from their references.
	isScannedPerRun map[*core.Fold]bool
	// inputScans describes the states of the current run before Decider.Decide. Those with a reference are incomplete.
	inputScans []memoryScan
	canaries   map[*core.Fold]*canary
	// usedCanaries are those whose folds have run in the current batch.
	usedCanaries []*canary
}

func newStateGuard(trustsDecide bool) stateGuard {
	return stateGuard{trustsDecide: trustsDecide, canaries: map[*core.Fold]*canary{}, isScannedPerRun: map[*core.Fold]bool{}}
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

func (g *stateGuard) scanInputs(run *core.Run) {
	g.inputScans = g.inputScans[:0]
	for _, input := range run.Inputs {
		g.inputScans = append(g.inputScans, g.scanSlot(&g.batch.Slots[input.SlotIndex]))
	}
}

func (g *stateGuard) scanSlot(slot *core.Slot) memoryScan {
	if g.trustsDecide || !getFunctions(slot.Item.Fold).hasReferences || slot.Attachment != nil {
		return memoryScan{isComplete: slot.Attachment == nil}
	}
	if scan := g.scanner.scanValue(slot.State, maxRunStepCount); scan.isComplete || g.attachReference(slot) {
		return scan
	}
	return g.scanner.scanValue(slot.State, math.MaxInt)
}

// dropTaintedInputs makes the engine abandon each state that run has modified since
// scanInputs, or that its caller can reach, and returns a reason. The run itself saw exact states.
func (g *stateGuard) dropTaintedInputs(run *core.Run) (cause error) {
	for i, before := range g.inputScans {
		input := &run.Inputs[i]
		if !before.isComplete {
			g.recordRun(run, input)
		}
		if !before.isComplete || len(before.ranges) == 0 {
			continue
		}
		if g.scanner.scanValue(input.State, math.MaxInt).checksum != before.checksum {
			input.State, cause = core.NoState, errModifiedState
		}
		for _, output := range [...]any{run.Result, run.Err} {
			if scan := g.scanner.scanValue(output, math.MaxInt); scan.overlaps(before) {
				input.State, cause = core.NoState, errAliasedState
			}
		}
	}
	return cause
}

// watchFold runs before a fold of mutable states takes event.
func (g *stateGuard) watchFold(fold *core.Fold, event *dcb.Event) error {
	c := g.canaries[fold]
	if c == nil {
		c = &canary{functions: getFunctions(fold)}
		// A fold may reject event as the first of its item.
		c.state, _ = c.functions.applyEvent(fold.Initial, event)
		scan := g.scanner.scanValue(c.state, math.MaxInt)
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
		if g.scanner.scanValue(c.state, math.MaxInt).checksum != c.checksum {
			c.err = dcb.Errorf(dcb.CodeInvalidArgument,
				"the fold %s modifies memory that the states of different items share; it must allocate each state's own maps and slices", c.functions.name)
			err = c.err
		}
	}
	g.usedCanaries = g.usedCanaries[:0]
	return err
}
