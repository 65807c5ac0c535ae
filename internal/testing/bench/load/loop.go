package load

import (
	"context"
	"slices"
	"sync"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// maxCachedPopulation keeps tags that are seldom used twice out of the cache.
const maxCachedPopulation = workload.ShowCount

// loopRunner runs a scenario's commands without coordination: it reads what is
// new, decides, appends, and retries at once.
type loopRunner struct {
	worker     *Worker
	connection *client.Client
	mutex      sync.Mutex
	// totals holds the newest known total by tag.
	totals map[string]cachedTotal
}

// newLoopRunner starts from the total of the plan's history, as from a snapshot.
func newLoopRunner(ctx context.Context, worker *Worker, connection *client.Client) (commandRunner, error) {
	history := worker.Plan.GetHistoryEvent()
	counted, err := connection.Count(ctx, dcb.CountRequest{Items: []dcb.QueryItem{{Types: []string{history.Type}, Tags: history.Tags}}})
	if err != nil {
		return nil, err
	}
	snapshot := cachedTotal{position: counted.Position, total: uint32(counted.Totals[0].Quantity)}
	l := &loopRunner{worker: worker, connection: connection, totals: map[string]cachedTotal{history.Tags[0]: snapshot}}
	return l.runCommand, nil
}

func (l *loopRunner) runCommand(command workload.Command) record.Record {
	worker := l.worker
	query := buildCommandQuery(worker.Plan, command)
	positions, totals := make([]uint64, len(query.Items)), make([]int64, len(query.Items))
	for attempts := uint32(1); ; attempts++ {
		l.loadTotals(command, positions, totals)
		position, err := l.foldNewEvents(query, positions, totals)
		if err != nil {
			return worker.convertFailure(err)
		}
		l.storeTotals(command, position, totals)
		events := worker.Plan.DecideCommand(command, totals)
		if events == nil {
			return record.Record{Outcome: workload.SoldOut, Position: position, Attempts: attempts}
		}
		condition := &dcb.AppendCondition{FailIfEventsMatch: query, After: position}
		result, err := l.connection.Append(worker.ctx, dcb.AppendRequest{Events: events, Condition: condition, IdempotencyKey: command.ID})
		if err == nil {
			return record.Record{Outcome: workload.Committed, Position: result.FirstPosition, Attempts: attempts}
		}
		conflict := findStoreError(err, dcb.CodeConflict)
		if conflict == nil {
			return worker.convertFailure(err)
		}
		worker.recordConflict(command.ID, condition, conflict.Position)
	}
}

// foldNewEvents advances each item from its position to the returned one.
func (l *loopRunner) foldNewEvents(query dcb.Query, positions []uint64, totals []int64) (position uint64, _ error) {
	for page, err := range l.connection.ReadPages(l.worker.ctx, dcb.ReadRequest{Query: query, ItemAfter: slices.Clone(positions)}) {
		if err != nil {
			return 0, err
		}
		for i, item := range query.Items {
			for j := range page.Events {
				if event := &page.Events[j]; event.Position > positions[i] && item.Matches(&event.Event) {
					totals[i] += event.GetQuantity()
				}
			}
			positions[i] = max(positions[i], page.Position)
		}
		position = page.Position
	}
	return position, nil
}

func (l *loopRunner) loadTotals(command workload.Command, positions []uint64, totals []int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i := range totals {
		if cached := l.totals[command.Tags[i]]; cached.position > positions[i] {
			positions[i], totals[i] = cached.position, int64(cached.total)
		}
	}
}

func (l *loopRunner) storeTotals(command workload.Command, position uint64, totals []int64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for i, item := range l.worker.Plan.GetWriter(command.Kind).GetQueryItems() {
		if tag := command.Tags[i]; item.Population <= maxCachedPopulation && position > l.totals[tag].position {
			l.totals[tag] = cachedTotal{position: position, total: uint32(totals[i])}
		}
	}
}
