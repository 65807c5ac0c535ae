//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

// A prototype of forwarding in which the origin confirms before the commit. The owner of a show decides without waiting, and
// sends each event to all processes. Each folds it, except the origin, which decides on its own state and confirms. The owner
// appends the confirmed prefix. It is an upper bound: it has one item per command, and no cuts, lost states or failures of processes.

type confirmedSale struct {
	origin      int
	startedAt   time.Duration
	event       dcb.Event
	isConfirmed bool
}

type confirmedShow struct {
	tag   string
	owner int
	// states has one element per process.
	states          [4]uint64
	queued, decided []*confirmedSale
	isDeciding      bool
	// sentAt is 0 without an append in flight.
	sentAt time.Duration
}

type confirmation struct {
	scenario
	// copyCost is that of folding an event into the second copy of a mutable state.
	copyCost                     time.Duration
	busyUntil, processorTimes    [4]time.Duration
	commitCount, fastCommitCount int
}

// runTask calls task once a message has passed the relay, and the process at index has spent cost.
func (c *confirmation) runTask(sender, index int, cost time.Duration, task func()) {
	arrival := c.now
	if sender != index {
		arrival += 2 * c.settings.networkLatency
	}
	c.scheduleAction(arrival-c.now, func() {
		c.processorTimes[index] += cost
		c.busyUntil[index] = max(c.busyUntil[index], c.now) + cost
		c.scheduleAction(c.busyUntil[index]-c.now, task)
	})
}

func (show *confirmedShow) decideEvent(index int) dcb.Event {
	event := buildEvent(soldType, show.tag)
	event.Data = fmt.Append(nil, show.states[index])
	return event
}

// decideNext stops while the store does not answer, since those runs would be cut and repeated.
func (c *confirmation) decideNext(show *confirmedShow) {
	if show.isDeciding || len(show.queued) == 0 || show.sentAt != 0 && c.now-show.sentAt > maxSteadyLatency {
		return
	}
	sale := show.queued[0]
	show.queued, show.isDeciding = show.queued[1:], true
	c.runTask(show.owner, show.owner, saleRunCost+c.copyCost, func() {
		sale.event, sale.isConfirmed = show.decideEvent(show.owner), sale.origin == show.owner
		show.decided, show.isDeciding = append(show.decided, sale), false
		for index := range show.states {
			foldSale := func() { show.states[index] = foldEvent(show.states[index], &sale.event) }
			switch index {
			case show.owner:
				foldSale()
			case sale.origin:
				c.runTask(show.owner, index, saleRunCost+c.copyCost, func() {
					c.Equal(sale.event, show.decideEvent(index))
					foldSale()
					c.runTask(index, show.owner, 0, func() {
						sale.isConfirmed = true
						c.appendConfirmed(show)
					})
				})
			default:
				c.runTask(show.owner, index, saleRunCost/4+c.copyCost, foldSale)
			}
		}
		c.appendConfirmed(show)
		c.decideNext(show)
	})
}

func (c *confirmation) appendConfirmed(show *confirmedShow) {
	request := &dcb.AppendRequest{}
	for _, sale := range show.decided {
		if !sale.isConfirmed || show.sentAt != 0 {
			break
		}
		request.Events = append(request.Events, sale.event)
	}
	if len(request.Events) == 0 {
		return
	}
	a, sales := c.applications.running[show.owner], show.decided[:len(request.Events)]
	request.IdempotencyKey = c.clients.generator.GenerateKey()
	show.decided, show.sentAt = show.decided[len(sales):], c.now
	a.runStep(func() {
		a.startAppend(request, func(_ dcb.AppendResult, err error) {
			c.NoError(err)
			for _, sale := range sales {
				if c.commitCount++; c.now-sale.startedAt <= maxSteadyLatency {
					c.fastCommitCount++
				}
			}
			show.sentAt = 0
			c.appendConfirmed(show)
			c.decideNext(show)
		})
	})
}

// submitArrivals refuses a sale while the oldest of its show has waited for a second.
func (c *confirmation) submitArrivals(shows []*confirmedShow) {
	c.scheduleAction(c.addJitter(saleArrivalInterval), func() { c.submitArrivals(shows) })
	if show := drawElement(c.random, shows[0], drawElement(c.random, shows[1:]...)); len(show.queued) == 0 || c.now-show.queued[0].startedAt < time.Second {
		show.queued = append(show.queued, &confirmedSale{origin: c.random.IntN(4), startedAt: c.now})
		c.decideNext(show)
	}
}

// BenchmarkConfirmation logs the percentage of buyers with a commit, and with one within maxSteadyLatency, in each second.
func BenchmarkConfirmation(b *testing.B) {
	for _, copyCost := range []time.Duration{0, saleRunCost / 4} {
		for seed := range uint64(3) {
			c := &confirmation{scenario: newScenario(&testing.T{}, seed, repeatRoles(allRoles, 3)), copyCost: copyCost}
			c.runScript(func() {
				c.waitUntilConverged()
				c.startProcesses(applicationSettings{processCount: 4, deciderCount: 1, executor: decide.Config{CacheItemCount: 1}, retryTimeout: time.Minute, isIsolated: true})
				shows := []*confirmedShow{{tag: "show:hot"}}
				for index := range 8 {
					shows = append(shows, &confirmedShow{tag: fmt.Sprint("show:", index), owner: 1 + index%3})
				}
				c.submitArrivals(shows)
				var percents, fastPercents []int
				for second := range 2 + maxRecoverySeconds + steadySeconds {
					if second == 2 {
						fmt.Println("copyCost", copyCost, "processor time in 2 s:", c.processorTimes)
						(&sale{scenario: c.scenario}).stopAllNodes(3 * time.Second)
					}
					c.commitCount, c.fastCommitCount = 0, 0
					c.advanceTime(time.Second)
					percents, fastPercents = append(percents, c.commitCount/5), append(fastPercents, c.fastCommitCount/5)
				}
				b.Log(copyCost, percents, fastPercents, c.err)
				panic("the prototype records nothing for the audit")
			})
		}
	}
}
