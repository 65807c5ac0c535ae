package decide_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/race"
)

const testTimeout = 30 * time.Second

// trustingOptions make processes forward commands and exchange states.
var trustingOptions = decide.Options{TrustsPeers: true}

// reservation adds Amount, which may be negative, to the total of each of
// Tags, unless a total would leave the range from 0 to Capacity. Tags beyond
// the limit of one event are only checked.
type reservation struct {
	ID       string
	Tags     []string
	Amount   int64
	Capacity int64
}

// receipt has the totals that the decision saw, so that the checker detects any wrong state.
type receipt struct {
	Accepted bool
	Totals   []int64
}

func applyRule(command reservation, totals []int64) receipt {
	isOutOfRange := func(total int64) bool { return total+command.Amount < 0 || total+command.Amount > command.Capacity }
	return receipt{Accepted: !slices.ContainsFunc(totals, isOutOfRange), Totals: totals}
}

func (r reservation) toEvent() dcb.Event {
	return dcb.Event{Type: "Reserved", Tags: r.Tags[:min(len(r.Tags), dcb.MaxEventTags)], Data: []byte(r.ID), Quantity: &r.Amount}
}

// process is a client with its own connections and engine, like an application process.
type process struct {
	client *client.Client
	handle *decide.Handle[reservation, receipt]
	// sharedFold, if set, replaces the fold that counts in foldCount.
	sharedFold *decide.Fold[int64]
	// beforeDecide, if set, runs at the start of each execution.
	beforeDecide atomic.Pointer[func(reservation) error]
	foldCount    atomic.Int64
}

// countExecutions returns the number of commands that p has run to their end.
func (p *process) countExecutions() int64 { return int64(p.handle.Stages().Execution.Count) }

func (p *process) buildDecider(name string) decide.Decider[reservation, receipt] {
	total := cmp.Or(p.sharedFold, decide.NewFold(func(sum int64, event *dcb.Event) int64 {
		p.foldCount.Add(1)
		if len(event.Data) == 0 {
			panic("the event has no command ID")
		}
		return sum + event.GetQuantity()
	}, "Reserved"))
	return decide.Decider[reservation, receipt]{
		Name: name,
		Query: func(command reservation) (items []decide.Item) {
			for _, tag := range command.Tags {
				items = append(items, total.Select(tag))
			}
			return items
		},
		Decide: func(command reservation, states []decide.State) ([]dcb.Event, receipt, error) {
			if hook := p.beforeDecide.Load(); hook != nil {
				if err := (*hook)(command); err != nil {
					return nil, receipt{}, err
				}
			}
			totals := make([]int64, len(states))
			for i, state := range states {
				totals[i] = total.Get(state)
			}
			result := applyRule(command, totals)
			if !result.Accepted {
				return nil, result, nil
			}
			return []dcb.Event{command.toEvent()}, result, nil
		},
	}
}

type call struct {
	process *process
	command reservation
	// minPosition is a position that was committed before the call began.
	minPosition uint64
	outcome     decide.Outcome[receipt]
	err         error
}

// scenario records the calls of one test, on tags and a decider name of its own.
type scenario struct {
	t         *testing.T
	ctx       context.Context
	cluster   *localcluster.Cluster
	observer  *client.Client
	processes []*process
	// sharedFold is that of the processes that are added next.
	sharedFold *decide.Fold[int64]

	lastID, commitCount atomic.Int64
	knownPosition       atomic.Uint64
	timeout             time.Duration
	mutex               sync.Mutex
	calls               []call
}

func newScenario(t *testing.T, cluster *localcluster.Cluster, processCount int, options decide.Options) *scenario {
	timeout := testTimeout
	if race.IsEnabled && options.DisableChains {
		// Each commit then takes its own round trips through instrumented nodes.
		timeout = 2 * time.Minute
	}
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	s := &scenario{t: t, ctx: ctx, cluster: cluster, timeout: timeout}
	s.observer = s.connectClient()
	for range processCount {
		s.addProcess(options, func(*decide.Decider[reservation, receipt]) {})
	}
	return s
}

func (s *scenario) connectClient() *client.Client {
	config := client.Config{Endpoints: s.cluster.GRPCEndpoints()[len(s.processes)%3:]}
	c, err := client.Connect(s.ctx, config)
	// Connect waits 5 s, which a node on a busy machine may exceed.
	for dcb.GetCode(err) == dcb.CodeUnavailable && strings.Contains(err.Error(), context.DeadlineExceeded.Error()) && s.ctx.Err() == nil {
		c, err = client.Connect(s.ctx, config)
	}
	require.NoError(s.t, err)
	s.t.Cleanup(func() { _ = c.Close() })
	return c
}

func (s *scenario) addProcess(options decide.Options, configure func(*decide.Decider[reservation, receipt])) *process {
	p := &process{client: s.connectClient(), sharedFold: s.sharedFold}
	decider := p.buildDecider(s.t.Name())
	configure(&decider)
	var err error
	p.handle, err = decide.Register(p.client, decider, options)
	require.NoError(s.t, err)
	s.t.Cleanup(p.handle.Close)
	s.processes = append(s.processes, p)
	return p
}

func (s *scenario) newCommand(amount, capacity int64, names ...string) reservation {
	command := reservation{ID: fmt.Sprint(s.t.Name(), s.lastID.Add(1)), Amount: amount, Capacity: capacity}
	for _, name := range names {
		command.Tags = append(command.Tags, s.t.Name()+":"+name)
	}
	return command
}

func (s *scenario) runCommand(p *process, key string, command reservation) call {
	c := call{process: p, command: command}
	// A repeated key is answered with the outcome of an earlier call.
	if key == "" {
		c.minPosition = s.knownPosition.Load()
	}
	c.outcome, c.err = p.handle.DecideWithKey(s.ctx, key, command)
	if c.outcome.Committed {
		s.knownPosition.Store(c.outcome.LastPosition)
		s.commitCount.Add(1)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.calls = append(s.calls, c)
	return c
}

// startLoad runs commands on processes until stop is called or a handle is closed.
func (s *scenario) startLoad(processes []*process, newCommand func() reservation) (stop func()) {
	const callersPerProcess = 32
	var callers sync.WaitGroup
	ctx, cancel := context.WithCancel(s.ctx)
	for i := range callersPerProcess * len(processes) {
		callers.Go(func() {
			for ctx.Err() == nil {
				if err := s.runCommand(processes[i%len(processes)], "", newCommand()).err; errors.Is(err, decide.ErrClosed) {
					return
				}
			}
		})
	}
	stop = func() {
		cancel()
		callers.Wait()
	}
	s.t.Cleanup(stop)
	return stop
}

func (s *scenario) appendHotEvents(count int) {
	events := make([]dcb.Event, count)
	for i := range events {
		events[i] = s.newHotCommand().toEvent()
	}
	for chunk := range slices.Chunk(events, dcb.MaxAppendEvents) {
		_, err := s.observer.Append(s.ctx, dcb.AppendRequest{Events: chunk})
		require.NoError(s.t, err)
	}
}

func (s *scenario) waitForCommits(count int64) {
	s.t.Helper()
	expected := s.commitCount.Load() + count
	require.Eventually(s.t, func() bool { return s.commitCount.Load() >= expected }, s.timeout, time.Millisecond)
}

// waitForOwner returns the process that has become the only one to execute the running load.
func (s *scenario) waitForOwner() *process {
	s.t.Helper()
	for {
		counts := map[*process]int64{}
		for _, p := range s.processes {
			counts[p] = p.countExecutions()
		}
		s.waitForCommits(300)
		active := slices.DeleteFunc(slices.Clone(s.processes), func(p *process) bool { return p.countExecutions() == counts[p] })
		if len(active) == 1 {
			return active[0]
		}
	}
}

// waitForSteadyLoad is waitForOwner for processes that have one.
func (s *scenario) waitForSteadyLoad(options decide.Options) {
	s.t.Helper()
	if options.TrustsPeers {
		s.waitForOwner()
	} else {
		s.waitForCommits(300)
	}
}

// checkCalls replays the log. Every answer must equal the rule applied at its
// position, and a command must commit once if accepted and never if refused.
func (s *scenario) checkCalls(allowedCodes ...dcb.Code) {
	s.t.Helper()
	log, err := s.observer.Read(s.ctx, dcb.ReadRequest{})
	require.NoError(s.t, err)
	positions := map[string]uint64{}
	for _, event := range log.Events {
		require.Zero(s.t, positions[string(event.Data)], "command %s committed twice", event.Data)
		positions[string(event.Data)] = event.Position
	}
	slices.SortFunc(s.calls, func(a, b call) int { return cmp.Compare(a.outcome.DecidedAt, b.outcome.DecidedAt) })
	totals, events := map[string]int64{}, log.Events
	for _, c := range s.calls {
		if dcb.GetCode(c.err) != dcb.CodeOutcomeUnknown {
			require.Equal(s.t, positions[c.command.ID], c.outcome.FirstPosition, "%+v", c)
		}
		if c.err != nil {
			require.Contains(s.t, allowedCodes, dcb.GetCode(c.err), "%v", c.err)
			continue
		}
		for ; len(events) > 0 && events[0].Position <= c.outcome.DecidedAt; events = events[1:] {
			for _, tag := range events[0].Tags {
				totals[tag] += events[0].GetQuantity()
			}
		}
		var seen []int64
		for _, tag := range c.command.Tags {
			seen = append(seen, totals[tag])
		}
		require.Equal(s.t, applyRule(c.command, seen), c.outcome.Result, "%+v", c)
		require.Equal(s.t, c.outcome.Result.Accepted, c.outcome.Committed)
		require.GreaterOrEqual(s.t, c.outcome.DecidedAt, c.minPosition, "the answer is older than the call")
	}
}
