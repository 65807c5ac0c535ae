package verify

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// TargetLeader selects the sequencer leader as the target of a fault.
	TargetLeader = -1

	// maxFaultDuration exceeds the default election, lease and node-down timeouts.
	maxFaultDuration = 5 * time.Second
)

// Fault is one step of a schedule. The next starts when the cluster has
// recovered, so at most one node's data is ever lost or old.
type Fault struct {
	// Kind is one of ListFaultKinds.
	Kind string
	// Target is TargetLeader, or an index into the current members modulo their count.
	Target int
	// Duration is the minimum time before the fault is healed.
	Duration time.Duration
}

// faultKinds maps each kind to the function that injects and then heals it.
var faultKinds = map[string]func(i *injector, ctx context.Context, node int, duration time.Duration) error{
	"kill":          (*injector).killNode,
	"restart":       (*injector).restartNode,
	"catch-up":      (*injector).killNodeUnderLoad,
	"crash-loop":    (*injector).crashNodeRepeatedly,
	"kill-majority": (*injector).killMajority,
	"kill-all":      (*injector).killAllNodes,
	"pause":         (*injector).pauseNode,
	"pause-all":     (*injector).pauseAllNodes,
	"wipe":          (*injector).wipeNode,
	"wipe-with-lag": (*injector).wipeAcknowledger,
	"kill-all-wipe": (*injector).killAllAndWipe,
	"old-copy":      (*injector).restoreOldCopy,
	"bit-flip":      (*injector).corruptNode,
	"isolate":       (*injector).isolateNode,
	"split":         (*injector).splitNetwork,
	"partial-cut":   (*injector).cutOnePair,
	"one-way-cut":   (*injector).cutOneDirection,
	"combined":      (*injector).combineFaults,
	"add":           (*injector).addNode,
	"drain":         (*injector).drainNode,
	"replace":       (*injector).replaceNode,
}

// ListFaultKinds returns the sorted values of Fault.Kind.
func ListFaultKinds() []string { return slices.Sorted(maps.Keys(faultKinds)) }

// BuildSchedule derives count faults from seed. It uses each of kinds once
// before it repeats any.
func BuildSchedule(seed uint64, kinds []string, count int) ([]Fault, error) {
	if len(kinds) == 0 || slices.ContainsFunc(kinds, func(kind string) bool { return faultKinds[kind] == nil }) {
		return nil, fmt.Errorf("fault kinds are %q; expected one or more of %q", kinds, ListFaultKinds())
	}
	random := rand.New(rand.NewPCG(seed, seed))
	var schedule []Fault
	for len(schedule) < count {
		for _, index := range random.Perm(len(kinds))[:min(len(kinds), count-len(schedule))] {
			// The product favors short faults, which heal during the cluster's reaction.
			duration := time.Duration(random.Float64() * random.Float64() * float64(maxFaultDuration))
			fault := Fault{Kind: kinds[index], Target: random.Int(), Duration: duration.Round(time.Millisecond)}
			if random.IntN(3) == 0 {
				fault.Target = TargetLeader
			}
			schedule = append(schedule, fault)
		}
	}
	return schedule, nil
}
