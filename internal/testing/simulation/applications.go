package simulation

import (
	"fmt"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/server/subscription"
)

// applications are the processes of users, and the record of their decisions.
type applications struct {
	applicationSettings
	deciders      []*decider
	running       []*application
	startCount    int
	calls         []*decisionCall
	commandIDs    map[*command]int
	limitRefusals []limitRefusal
	areClosed     bool
	// storeBusyUntil is the end of the last request with a requestCost.
	storeBusyUntil time.Duration
	// fencingCallIDs has, by key, the call IDs of all checks and fencing lookups that were sent.
	fencingCallIDs map[string][]uint32
}

// applicationSettings are fixed for one simulation.
type applicationSettings struct {
	processCount, deciderCount, ownerCount int
	executor                               decide.Config
	usesLoadBalancer                       bool
	// isUniform gives all processes one token, and portable folds.
	isUniform bool
	// isIsolated is the default of an application: no process trusts its peers.
	isIsolated bool
	// maxPageBytes is 0 for full pages.
	maxPageBytes int
	retryTimeout time.Duration
	// callFaultPercent of the calls are refused, abandoned or delayed by their gateway.
	callFaultPercent int
	foldErrorPercent int
	// lateSendPercent of the provisional appends and checks fail at once, and reach their gateway after later runs or after the answer.
	// As many of the appends that exceed a limit are duplicated.
	lateSendPercent int
	// bulkAppendCount large appends give the shows a long history.
	bulkAppendCount int
	// subscriptionCount is the number of subscriptions of each application.
	subscriptionCount int
	queueLimits       subscription.QueueLimits

	showCount, customerCount, maxBurstSize int
	refusalRarity                          uint64
	// shapePercents has one element per element of commandShapes.
	shapePercents                                                          []int
	unroutedPercent, appendPercent, repetitionPercent, cancellationPercent int
	// totalsPercent of the commands compare totals, of which a process estimates estimateCount.
	totalsPercent, estimateCount int
	// collisionPercent of the totals share their estimate with other items, so that a count can be estimated too high.
	collisionPercent int
	// totalsShapePercents has one element per element of totalsShapes.
	totalsShapePercents []int

	// runCost and eventCost are the processor time of one run and of one folded event.
	runCost, eventCost time.Duration
	// requestCost, unless 0, is the time for which each append of a decider occupies the store. Other requests take a quarter of that, in the same queue.
	requestCost time.Duration

	// The remaining fields are means.
	burstInterval, faultInterval, evaluationDelay time.Duration
}

func drawApplicationSettings(s *scheduler) applicationSettings {
	drawn := applicationSettings{
		processCount: drawElement(s.random, 1, 2, 3, 3, 4, 5), deciderCount: drawElement(s.random, 1, 1, 2, 3), ownerCount: drawElement(s.random, 1, 2, 16),
		executor: decide.Config{
			CacheItemCount: drawElement(s.random, 1, 4, 1000), MaxRunCount: drawElement(s.random, 2, 0, 0),
			DisableChains: s.drawOneIn(20), DisableLocks: s.drawOneIn(10), DisableHandoffs: s.drawOneIn(10),
		},
		usesLoadBalancer: s.drawOneIn(6), maxPageBytes: drawElement(s.random, 400, 2000, 0),
		retryTimeout:     drawElement(s.random, 300*time.Millisecond, 2*time.Second, 30*time.Second),
		foldErrorPercent: drawElement(s.random, 0, 0, 0, 5),
		callFaultPercent: drawElement(s.random, 0, 2, 10, 30), subscriptionCount: drawElement(s.random, 0, 0, 1, 3),
		queueLimits: subscription.QueueLimits{
			MaxSpanBytes: drawElement(s.random, 2000, 1<<20), MaxLength: drawElement(s.random, 3, 1000), MaxUpdateBytes: drawElement(s.random, 200, 1<<20),
		},

		showCount: drawElement(s.random, 1, 2, 4), customerCount: drawElement(s.random, 3, 20, 1000), maxBurstSize: drawElement(s.random, 3, 8, 16),
		refusalRarity:   drawElement[uint64](s.random, 2, 4, 16),
		unroutedPercent: drawElement(s.random, 0, 0, 30, 100), appendPercent: drawElement(s.random, 0, 3, 15, 40),
		repetitionPercent: drawElement(s.random, 0, 5, 40), cancellationPercent: drawElement(s.random, 0, 3, 20),

		faultInterval: s.drawDuration(100*time.Millisecond, 2*time.Second), evaluationDelay: s.drawDuration(100*time.Microsecond, 10*time.Millisecond),
	}
	drawn.burstInterval = time.Duration(drawn.maxBurstSize) * s.drawDuration(8*time.Millisecond, 30*time.Millisecond)
	if s.drawOneIn(8) {
		drawn.bulkAppendCount, drawn.maxPageBytes, drawn.showCount = 5, drawElement(s.random, 20_000, 0), min(drawn.showCount, 2)
	}
	for range commandShapes {
		drawn.shapePercents = append(drawn.shapePercents, drawElement(s.random, 0, 0, 10, 30, 100))
	}
	return drawn
}

func (c *cluster) startProcesses(settings applicationSettings) {
	c.writeTrace("application settings %+v", settings)
	deciders := []*decider{c.newDecider("sales", "1"), c.newDecider("sales", "2"), c.newDecider("refunds", "1")}
	c.applications = applications{applicationSettings: settings, deciders: deciders[:settings.deciderCount], commandIDs: map[*command]int{}, fencingCallIDs: map[string][]uint32{}}
	c.clients.logChecks = append(c.clients.logChecks, c.checkDecisions)
	for range settings.processCount {
		c.startAnyApplication()
	}
}

// startApplications starts the processes and their workload, which runs as long as the other clients.
func (c *cluster) startApplications(settings applicationSettings) {
	c.startProcesses(settings)
	c.submitApplicationBursts()
	for range settings.bulkAppendCount {
		c.scheduleAction(c.addJitter(faultPhaseDuration/3), func() { c.useLane(c.submitBulkAppend) })
	}
}

func (c *cluster) startAnyApplication() {
	c.startApplication(drawElement(c.random, c.applications.deciders...))
}

// auditApplications demands an answer to every command and a verdict on a new one,
// and that every subscription reaches the head. It then closes the applications.
func (c *cluster) auditApplications() {
	checkAnswered := func() error {
		for _, a := range c.applications.running {
			if len(a.calls) > 0 {
				return fmt.Errorf("%s has %d unanswered commands, such as %v", a.name, len(a.calls), a.calls[0])
			}
		}
		return nil
	}
	c.waitUntil(recoveryTimeout, checkAnswered)
	for _, a := range slices.Clone(c.applications.running) {
		var call *decisionCall
		c.waitUntil(answerTimeout, func() error {
			if a.machine.IsDraining() || call != nil && call.answer != nil && call.answer.Verdict != decide.Failed && call.answer.Verdict != decide.TokenOutdated {
				return nil
			}
			if len(a.calls) == 0 {
				a.runStep(func() { call = a.submitCommand(c.drawCommand(), true) })
			}
			return fmt.Errorf("%s has no verdict on %v", a.name, call)
		})
	}
	head := c.clients.head
	c.waitUntil(answerTimeout, func() error { return c.checkSubscriptionsReached(head) })
	for _, a := range slices.Clone(c.applications.running) {
		a.closeApplication()
	}
	c.waitUntil(answerTimeout, func() error {
		if len(c.applications.running) > 0 {
			return fmt.Errorf("%s has not closed", c.applications.running[0].name)
		}
		return nil
	})
	c.applications.areClosed = true
}
