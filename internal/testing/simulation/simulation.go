package simulation

import (
	"io"
	"runtime/debug"
	"time"
)

const (
	// faultPhaseDuration is the simulated time during which faults are injected.
	faultPhaseDuration = 8 * time.Second
	// A multiple of applicationSeedStep runs applications on a simple cluster, and the next seed on any cluster.
	applicationSeedStep = 4
	// A multiple of totalsSeedStep and the next three seeds send checks, and their applications also compare totals.
	totalsSeedStep = 2 * applicationSeedStep
	// A multiple of erasureSeedStep also erases events.
	erasureSeedStep = 3
)

// Result describes one simulation.
type Result struct {
	// Err is the first violation, or nil.
	Err error
	// Digest covers the time and content of every message between two nodes.
	Digest uint32
	// Duration is the simulated time.
	Duration time.Duration
	// Counters counts probes, destructive faults and the outcomes of operations.
	Counters map[string]int
}

// Run runs the simulation with seed. Unless trace is nil, it receives every
// message, fault and log line. Concurrent calls do not affect each other.
func Run(seed uint64, trace io.Writer) Result {
	c := newCluster(seed, trace)
	if seed%applicationSeedStep == 0 {
		c.settings.simplifyCluster(&c.scheduler)
	}
	return c.runScript(func() {
		// Some runs also inject faults into the initialization.
		if c.drawOneIn(10) {
			c.addNodeDuringInitialization()
		}
		if !c.drawOneIn(6) {
			c.waitUntilReady()
		}
		if c.startClients(); seed%erasureSeedStep == 0 {
			c.startErasures()
		}
		hasTotals := seed%totalsSeedStep < applicationSeedStep
		if hasTotals {
			c.submitChecks()
		}
		if seed%applicationSeedStep <= 1 && len(c.nodes) < largeClusterNodeCount {
			settings := drawApplicationSettings(&c.scheduler)
			if hasTotals {
				settings.enableTotals(&c.scheduler)
			}
			c.startApplications(settings)
			c.injectApplicationFaults(c.now + faultPhaseDuration)
		}
		c.requestHealthReports(nil)
		c.injectFaults(faultPhaseDuration)
	})
}

// runScript bootstraps the cluster, calls script, and audits the outcome.
func (c *cluster) runScript(script func()) Result {
	defer c.releaseTasks()
	for _, phase := range []func(){c.bootstrapCluster, script, c.auditCluster} {
		if c.err == nil {
			c.runPhase(phase)
		}
	}
	return Result{Err: c.err, Digest: c.network.digest, Duration: c.now, Counters: c.counters}
}

// runPhase reports a panic as a violation, so that a campaign names the seed and continues.
func (c *cluster) runPhase(phase func()) {
	defer func() {
		if cause := recover(); cause != nil {
			c.reportViolation("panic: %v\n%s", cause, debug.Stack())
		}
	}()
	phase()
}
