package simulation

import (
	"strconv"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

const (
	// A seat or a wave is in use for tagLifetime, so that its count stays near the thresholds.
	tagLifetime = 400 * time.Millisecond
	seatCount   = 6
	// maxTicketCount bounds the quantity of one event, and showCapacity the thresholds of a show.
	maxTicketCount = 3
	showCapacity   = 8
)

// comparedTotal is the view that a rule has of a total.
type comparedTotal interface {
	Exceeds(threshold int64) bool
	IsBelow(threshold int64) bool
	CountExceeds(threshold int64) bool
	CountIsBelow(threshold int64) bool
}

// exactTotal is a total of the final log. It shares no code with package totals.
type exactTotal dcb.Total

func (t exactTotal) Exceeds(threshold int64) bool      { return t.Quantity > threshold }
func (t exactTotal) IsBelow(threshold int64) bool      { return t.Quantity < threshold }
func (t exactTotal) CountExceeds(threshold int64) bool { return int64(t.Count) > threshold }
func (t exactTotal) CountIsBelow(threshold int64) bool { return int64(t.Count) < threshold }

type comparator func(comparedTotal, int64) bool

var comparators = []comparator{comparedTotal.Exceeds, comparedTotal.IsBelow, comparedTotal.CountExceeds, comparedTotal.CountIsBelow}

// comparison is one step of a rule. Its result is part of the rule's result and events.
type comparison struct {
	totalIndex int
	compare    comparator
	threshold  int64
	// With refuses, a true result ends the rule, which leaves the later totals without a guard.
	refuses bool
	// With skipsNext, a true result skips the next step.
	skipsNext bool
}

// compareTotals returns one bit for each comparison that was made, below a leading 1.
func (cmd *command) compareTotals(totals []comparedTotal) (results uint64, isRefused bool) {
	results = 1
	for index := 0; index < len(cmd.comparisons); index++ {
		step := cmd.comparisons[index]
		if results <<= 1; step.compare(totals[step.totalIndex], step.threshold) {
			if results++; step.refuses {
				return results, true
			} else if step.skipsNext {
				index++
			}
		}
	}
	return results, false
}

// addTotal returns the function that adds a comparison of the new total.
func (cmd *command) addTotal(kind foldKind, tags ...string) func(compare comparator, threshold int64, refuses bool) {
	index := len(cmd.totals)
	cmd.totals = append(cmd.totals, commandItem{kind, tags})
	return func(compare comparator, threshold int64, refuses bool) {
		cmd.comparisons = append(cmd.comparisons, comparison{totalIndex: index, compare: compare, threshold: threshold, refuses: refuses})
	}
}

// tagFirstEvent returns tag.
func (cmd *command) tagFirstEvent(tag string) string {
	cmd.events[0].Tags = buildEvent(soldType, append(cmd.events[0].Tags, tag)...).Tags
	return tag
}

func (c *cluster) drawRecentTag(prefix string, count int) string {
	return c.drawTag(prefix+strconv.Itoa(int(c.now/tagLifetime))+":", count)
}

// totalsShapes extend a purchase or a refund that compares the total of its show. A simulation uses a subset.
var totalsShapes = []func(c *cluster, cmd *command, show string){
	// A named seat, which only a refund frees.
	func(c *cluster, cmd *command, _ string) {
		if addComparison := cmd.addTotal(salesFold, cmd.tagFirstEvent(c.drawRecentTag("seat:", seatCount))); cmd.events[0].Type == soldType {
			addComparison(comparedTotal.Exceeds, 0, true)
		} else {
			addComparison(comparedTotal.IsBelow, 1, true)
		}
	},
	// A bound on the orders of a customer for the show.
	func(c *cluster, cmd *command, show string) {
		cmd.addTotal(customerFold, cmd.tagFirstEvent(c.drawCustomerTag()), show)(comparedTotal.CountExceeds, c.random.Int64N(6), true)
	},
	// Price tiers, which bound a count and a quantity on both sides.
	func(c *cluster, cmd *command, _ string) {
		addComparison := cmd.addTotal(allTypesFold, cmd.tagFirstEvent(c.drawRecentTag("wave:", 1)))
		for range 1 + c.random.IntN(4) {
			addComparison(drawElement(c.random, comparators...), c.random.Int64N(12)-2, false)
		}
	},
	// A second show, which may be the same one.
	func(c *cluster, cmd *command, _ string) {
		other := c.drawShowTag()
		if cmd.addTotal(salesFold, other)(drawElement(c.random, comparators[:2]...), c.random.Int64N(showCapacity), c.drawOneIn(4)); c.drawOneIn(2) {
			cmd.events = append(cmd.events, c.drawSale(other))
		}
	},
	// A comparison that depends on another, so that the runs of one command guard different totals.
	func(c *cluster, cmd *command, show string) {
		cmd.addTotal(salesFold, show)(comparedTotal.Exceeds, c.random.Int64N(showCapacity), false)
		cmd.comparisons[len(cmd.comparisons)-1].skipsNext = true
		cmd.addTotal(salesFold, c.drawShowTag())(comparedTotal.Exceeds, c.random.Int64N(showCapacity), true)
	},
	// A total without tags, which the rule may leave uncompared.
	func(c *cluster, cmd *command, _ string) {
		if addComparison := cmd.addTotal(auditsFold); c.drawOneIn(2) {
			addComparison(comparedTotal.CountIsBelow, c.random.Int64N(20), false)
		}
	},
	// A fold of the prices, which rarely change.
	func(c *cluster, cmd *command, show string) {
		if cmd.items = append(cmd.items, commandItem{changesFold, []string{show}}); c.drawOneIn(8) {
			cmd.events = append(cmd.events, buildEvent(changedType, show))
		}
	},
	// A fold that many commands write, so that conflicts lead to the executor.
	func(c *cluster, cmd *command, show string) {
		cmd.items = append(cmd.items, drawElement(c.random, commandItem{salesFold, []string{show}}, commandItem{allTypesFold, []string{cmd.tagFirstEvent(c.drawPromotionTag())}}))
		cmd.refusalRarity = c.applications.refusalRarity
	},
	func(c *cluster, cmd *command, show string) { cmd.limits = c.drawSalesLimits(show) },
}

// enableTotals makes some of the commands compare totals. The others fold and lock the same shows.
func (settings *applicationSettings) enableTotals(s *scheduler) {
	settings.totalsPercent, settings.estimateCount = drawElement(s.random, 30, 70, 100), drawElement(s.random, 1, 1000, 1000)
	settings.repetitionPercent, settings.lateSendPercent = drawElement(s.random, 5, 40, 60), drawElement(s.random, 0, 5, 25)
	settings.collisionPercent = drawElement(s.random, 0, 10, 30)
	for range totalsShapes {
		settings.totalsShapePercents = append(settings.totalsShapePercents, drawElement(s.random, 0, 0, 10, 30, 100))
	}
}

func (c *cluster) drawTotalsCommand() *command {
	show, ticketCount := c.drawShowTag(), 1+c.random.Int64N(maxTicketCount)
	cmd := &command{
		key: c.clients.generator.GenerateKey(), events: []dcb.Event{buildEvent(drawElement(c.random, soldType, soldType, refundedType), show)},
		refusesWithError: c.drawOneIn(8), hasLocalResult: c.drawOneIn(20), hasConstantData: c.drawOneIn(3),
	}
	if *cmd.events[0].Quantity *= ticketCount; cmd.events[0].Type == soldType {
		cmd.addTotal(salesFold, show)(comparedTotal.Exceeds, showCapacity-ticketCount, true)
	} else {
		cmd.addTotal(salesFold, show)(comparedTotal.IsBelow, ticketCount, true)
	}
	for index, extend := range totalsShapes {
		if c.drawPercent(c.applications.totalsShapePercents[index]) {
			extend(c, cmd, show)
		}
	}
	return cmd
}
