package load

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/record"
	"github.com/wildgate/tagstore/internal/testing/bench/workload"
)

// commandRunner blocks until a command has its final answer.
type commandRunner func(workload.Command) record.Record

// instance is all that a process of the application knows about the store.
// A restart replaces it.
type instance struct {
	runCommand commandRunner
	// calls counts the commands in flight.
	calls   sync.WaitGroup
	release func()
}

// application runs the writer, or the mix of writers, of one worker in a scenario.
type application struct {
	worker  *Worker
	writer  *workload.Writer
	config  client.Config
	options decide.Options
	// ownCount counts this worker's commands, and foreignCount the runs here of other workers' commands.
	ownCount, foreignCount atomic.Int64

	// mutex orders the start of a call before the drain of its instance.
	mutex   sync.RWMutex
	current *instance
}

// StartScenario connects to the store and sets the worker's driver to its writers
// in the plan's scenario. The returned function disconnects.
func (w *Worker) StartScenario(ctx context.Context, config client.Config) (release func(), err error) {
	config.DisableDiscovery = config.DisableDiscovery || w.Plan.Scenario.UsesLoadBalancer
	a := &application{worker: w, writer: w.Plan.GetWriter(w.Plan.Sources[w.Index].Kind), config: config}
	a.options.TrustsPeers = w.Plan.TrustsPeers
	if a.current, err = a.startInstance(ctx, a.writer.Version); err != nil {
		return nil, err
	}
	w.Driver = a.startCommand
	if w.Plan.Scenario.Restart != workload.RestartNone && int(w.Index) < w.Plan.ProcessCount {
		w.disrupt = a.restartInstance
	}
	return func() {
		a.mutex.RLock()
		defer a.mutex.RUnlock()
		a.current.release()
	}, nil
}

func (a *application) startCommand(worker *Worker, operation workload.Operation, arrival time.Duration) {
	a.ownCount.Add(1)
	a.mutex.RLock()
	current := a.current
	current.calls.Add(1)
	a.mutex.RUnlock()
	go func() {
		defer current.calls.Done()
		command := worker.Plan.NewCommand(operation)
		if worker.Plan.Scenario.UsesClock {
			command.RequestedAt = time.Now()
		}
		worker.recordOutcome(operation, arrival, current.runCommand(command))
	}()
}

// restartInstance does what a deployment does: new commands go to a new instance,
// and the old one ends when it has answered its own.
func (a *application) restartInstance() {
	worker, version := a.worker, a.writer.Version
	if !sleepFor(worker.ctx, worker.Plan.GetRestartOffset(worker.Index)-time.Since(worker.start)) {
		return
	}
	switch worker.Plan.Scenario.Restart {
	case workload.RestartOwner:
		if isOwner := 2*a.foreignCount.Load() > a.ownCount.Load(); !isOwner {
			return
		}
	case workload.RestartUpgrade:
		version += "upgraded"
	default:
	}
	next, err := a.startInstance(worker.ctx, version)
	if err != nil {
		worker.countError(err)
		return
	}
	a.mutex.Lock()
	previous := a.current
	a.current = next
	a.mutex.Unlock()
	worker.hasRestarted.Store(true)
	previous.calls.Wait()
	previous.release()
}

func (a *application) startInstance(ctx context.Context, version string) (*instance, error) {
	connection, err := client.Connect(ctx, a.config)
	if err != nil {
		return nil, err
	}
	started := &instance{release: func() { connection.Close() }}
	switch a.writer.Method {
	case workload.MethodDecide:
		err = a.registerDecider(started, connection, version)
	case workload.MethodLoop:
		started.runCommand, err = newLoopRunner(ctx, a.worker, connection)
	case workload.MethodLimit, workload.MethodUnconditional:
		started.runCommand = func(command workload.Command) record.Record { return a.appendOnce(connection, command) }
	}
	if err != nil {
		connection.Close()
		return nil, err
	}
	return started, nil
}

func (a *application) registerDecider(target *instance, connection *client.Client, version string) error {
	worker, plan := a.worker, a.worker.Plan
	tickets := decide.NewFold(addQuantity, plan.ScenarioEventType)
	a.options.OnConflict = func(command any, condition *dcb.AppendCondition, position uint64) {
		worker.recordConflict(command.(workload.Command).ID, condition, position)
	}
	handle, err := decide.Register(connection, decide.Decider[workload.Command, workload.Outcome]{
		Name: "scenario" + a.writer.Decider, Version: plan.RunID + version,
		Query: func(command workload.Command) []decide.Item {
			items := make([]decide.Item, len(plan.GetWriter(command.Kind).GetQueryItems()))
			for i := range items {
				items[i] = tickets.Select(plan.GetCommandTags(command, i)...)
			}
			return items
		},
		Decide: func(command workload.Command, states []decide.State) ([]dcb.Event, workload.Outcome, error) {
			if plan.Scenario.Restart == workload.RestartOwner && plan.FindOperation(command.ID).Worker != worker.Index {
				a.foreignCount.Add(1)
			}
			totals := make([]int64, 0, workload.MaxItemCount)
			for _, state := range states {
				totals = append(totals, tickets.Get(state))
			}
			if events := plan.DecideCommand(command, totals); events != nil {
				return events, workload.Committed, nil
			}
			return nil, workload.SoldOut, nil
		},
	}, a.options)
	if err != nil {
		return err
	}
	target.runCommand = func(command workload.Command) record.Record {
		return worker.convertDecision(handle.DecideWithKey(worker.ctx, command.ID, command))
	}
	target.release = func() {
		handle.Close()
		connection.Close()
	}
	return nil
}

// appendOnce sends the command's event with one limit per query item, of which there may be none.
func (a *application) appendOnce(connection *client.Client, command workload.Command) record.Record {
	plan := a.worker.Plan
	request := dcb.AppendRequest{Events: []dcb.Event{plan.BuildCommandEvent(command, workload.Facts{})}, IdempotencyKey: command.ID}
	for i, item := range buildCommandQuery(plan, command).Items {
		request.Limits = append(request.Limits, dcb.Limit{Item: item, MaxQuantity: new(plan.GetItemCapacity(a.writer.Items[i]))})
	}
	result, err := connection.Append(a.worker.ctx, request)
	switch {
	case err == nil:
		return record.Record{Outcome: workload.Committed, Position: result.FirstPosition, Attempts: 1}
	case dcb.GetCode(err) == dcb.CodeLimitExceeded:
		return record.Record{Outcome: workload.SoldOut, Attempts: 1}
	default:
		return a.worker.convertFailure(err)
	}
}

func buildCommandQuery(plan *workload.Plan, command workload.Command) dcb.Query {
	types := []string{plan.ScenarioEventType}
	items := make([]dcb.QueryItem, len(plan.GetWriter(command.Kind).GetQueryItems()))
	for i := range items {
		items[i] = dcb.QueryItem{Types: types, Tags: plan.GetCommandTags(command, i)}
	}
	return dcb.Query{Items: items}
}
