package decide_test

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

func TestHandle(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *localcluster.Cluster){
		"RepeatedKeyGivesOriginalOutcome": inBothModes(testRepeatedKey),
		"RepeatedKeyAfterLongHistory":     testOldKey,
		"CachedStateNeverRefuses":         inBothModes(testOutdatedCache),
		"ErrorsAndPanicsReachTheCaller":   inBothModes(testDeciderErrors),
		"BadInputFailsOneCommand":         testBadInput,
		"UnserializableResult":            testUnserializableResult,
		"CancellationAndClose":            inBothModes(testCancellation),
	})
}

func testRepeatedKey(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 2, options)
	// With capacity 1 the repetition would be refused because of its own event.
	for key, command := range map[string]reservation{t.Name() + "last seat": s.newCommand(1, 1, "small"), t.Name() + "any seat": s.newCommand(1, 9, "large")} {
		original := s.runCommand(s.processes[0], key, command).outcome
		require.True(t, original.Committed)
		for _, p := range s.processes {
			require.Equal(t, original.LastPosition, s.runCommand(p, key, command).outcome.LastPosition)
		}
		reused, err := s.processes[0].handle.DecideWithKey(s.ctx, key, s.newHotCommand())
		require.Equal(t, dcb.NewKeyReusedError(key, original.FirstPosition, original.LastPosition), err)
		reused.ExecutionCount = original.ExecutionCount
		require.Equal(t, original, reused)
	}
	s.checkCalls()
}

func testOldKey(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 1, decide.Options{})
	p, command := s.processes[0], s.newHotCommand()
	s.appendHotEvents(5000)
	require.True(t, s.runCommand(p, "old key", command).outcome.Committed)
	s.appendHotEvents(70_000) // More than the engine's history holds.
	require.True(t, s.runCommand(p, "", s.newHotCommand()).outcome.Committed)
	p.foldCount.Store(0)
	require.Equal(t, []int64{5000}, s.runCommand(p, "old key", command).outcome.Result.Totals)
	require.Less(t, p.foldCount.Load(), int64(1000), "the history must not be folded again")
}

func testOutdatedCache(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 1, options)
	for range 3 {
		require.True(t, s.runCommand(s.processes[0], "", s.newCommand(1, 1, "seat", "seat")).outcome.Committed)
		_, err := s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{s.newCommand(-1, 1, "seat").toEvent()}})
		require.NoError(t, err)
	}
	s.checkCalls()
}

func testDeciderErrors(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	const failingAmount, panickingAmount = 2, 3
	errRule := errors.New("rule error")
	s := newScenario(t, cluster, 2, options)
	hook := func(command reservation) error {
		switch command.Amount {
		case failingAmount:
			return errRule
		case panickingAmount:
			panic("rule panic")
		}
		return nil
	}
	for _, p := range s.processes {
		p.beforeDecide.Store(&hook)
	}
	stop := s.startLoad(s.processes, s.newHotCommand)
	s.waitForSteadyLoad(options)
	for _, p := range s.processes {
		_, err := p.handle.Decide(s.ctx, s.newCommand(failingAmount, unlimited, "hot"))
		require.ErrorIs(t, err, errRule)
		_, err = p.handle.Decide(s.ctx, s.newCommand(panickingAmount, unlimited, "hot"))
		var panicError *decide.PanicError
		require.ErrorAs(t, err, &panicError)
		require.Equal(t, "rule panic", panicError.Value)
	}
	stop()
	s.checkCalls()
}

func testBadInput(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 1, decide.Options{})
	p := s.processes[0]
	_, err := decide.Register(p.client, p.buildDecider(""), trustingOptions)
	require.ErrorContains(t, err, "Decider.Name")

	// The fold panics on an event without data.
	malformed := s.newCommand(1, 9, "poisoned")
	_, err = s.observer.Append(s.ctx, dcb.AppendRequest{Events: []dcb.Event{{Type: "Reserved", Tags: malformed.Tags}}})
	require.NoError(t, err)
	stop := s.startLoad(s.processes, func() reservation { return s.newCommand(1, 9, s.newHotCommand().ID) })
	s.waitForCommits(100)
	_, err = p.handle.Decide(s.ctx, malformed)
	require.ErrorAs(t, err, new(*decide.PanicError))
	for _, tags := range [][]string{nil, {""}} {
		_, err = p.handle.Decide(s.ctx, reservation{Tags: tags})
		require.Equal(t, dcb.CodeInvalidArgument, dcb.GetCode(err), "%v", err)
	}
	stop()
	s.checkCalls()
}

func testUnserializableResult(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 0, decide.Options{})
	encodeFailed, reportFailure := context.WithCancel(s.ctx)
	defer reportFailure()
	for range 2 {
		s.addProcess(trustingOptions, func(d *decide.Decider[reservation, receipt]) {
			d.ResultCodec.Decode = func([]byte) (receipt, error) { return receipt{}, nil }
			d.ResultCodec.Encode = func(receipt) ([]byte, error) {
				reportFailure()
				return nil, errors.ErrUnsupported
			}
		})
	}
	stop := s.startLoad(s.processes, s.newMixedCommand)
	<-encodeFailed.Done()
	s.waitForCommits(200)
	stop()
	s.checkCalls()
}

func testCancellation(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	s := newScenario(t, cluster, 1, options)
	p := s.processes[0]
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	canceled, returned := s.newHotCommand(), make(chan struct{})
	p.beforeDecide.Store(new(func(command reservation) error {
		if command.ID == canceled.ID {
			cancel()
			<-returned
		}
		return nil
	}))
	stop := s.startLoad(s.processes, s.newHotCommand)
	_, err := p.handle.Decide(ctx, canceled)
	close(returned)
	require.ErrorIs(t, err, context.Canceled)
	s.waitForCommits(200)
	stop()
	s.checkCalls()

	p.handle.Close()
	_, err = p.handle.Decide(s.ctx, s.newHotCommand())
	require.ErrorIs(t, err, decide.ErrClosed)
}
