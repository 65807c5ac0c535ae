package decide_test

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

func TestLimits(t *testing.T) {
	runOnCluster(t, map[string]func(*testing.T, *localcluster.Cluster){
		"UnansweredCommandsAreBounded":  inBothModes(testUnansweredCommandLimit),
		"HeldCommandsAreAnswered":       testHeldCommands,
		"OversizedCommandRunsLocally":   testOversizedCommand,
		"FinalRefusalBehindPausedOwner": testFinalRefusal,
	})
}

func testUnansweredCommandLimit(t *testing.T, cluster *localcluster.Cluster, options decide.Options) {
	const maxUnansweredCount = 131_072
	s := newScenario(t, cluster, 1, options)
	p, command := s.processes[0], s.newCommand(1, 0, "sold out")
	resume := pauseProcess(t, p)
	var answerCount atomic.Int64
	for range maxUnansweredCount {
		p.handle.DecideAsync(s.ctx, "", command, func(decide.Outcome[receipt], error) { answerCount.Add(1) })
	}
	_, err := p.handle.Decide(s.ctx, command)
	require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err))
	resume()
	p.handle.Close()
	require.EqualValues(t, maxUnansweredCount, answerCount.Load(), "Close must answer every command once")
}

// The commands exceed the window of the admission.
func testHeldCommands(t *testing.T, cluster *localcluster.Cluster) {
	const commandCount = 10_000
	s := newScenario(t, cluster, 1, trustingOptions)
	p, command := s.processes[0], s.newCommand(1, 0, "sold out")
	resume := pauseProcess(t, p)
	canceled, cancel := context.WithCancel(s.ctx)
	errs := make(chan error, commandCount)
	for range commandCount - 1 {
		p.handle.DecideAsync(s.ctx, "", command, func(_ decide.Outcome[receipt], err error) { errs <- err })
	}
	lastErr := make(chan error, 1)
	p.handle.DecideAsync(canceled, "", command, func(_ decide.Outcome[receipt], err error) { lastErr <- err })
	cancel()
	resume()
	require.ErrorIs(t, <-lastErr, context.Canceled)
	for range commandCount - 1 {
		if err := <-errs; err != nil {
			require.Equal(t, dcb.CodeOverloaded, dcb.GetCode(err), "only a slow machine may refuse a command")
		}
	}
}

func testOversizedCommand(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 0, decide.Options{})
	padding := bytes.Repeat([]byte{' '}, 256<<10)
	encoded, reportEncoding := context.WithCancel(s.ctx)
	defer reportEncoding()
	var decodeCount atomic.Int64
	for range 2 {
		s.addProcess(trustingOptions, func(d *decide.Decider[reservation, receipt]) {
			d.CommandCodec.Encode = func(command reservation) ([]byte, error) {
				reportEncoding()
				data, err := json.Marshal(command)
				return append(data, padding...), err
			}
			d.CommandCodec.Decode = func(data []byte) (command reservation, err error) {
				decodeCount.Add(1)
				err = json.Unmarshal(data, &command)
				return command, err
			}
		})
	}
	stop := s.startLoad(s.processes, s.newHotCommand)
	<-encoded.Done()
	s.waitForCommits(200)
	stop()
	s.checkCalls()
	require.Zero(t, decodeCount.Load())
}

func testFinalRefusal(t *testing.T, cluster *localcluster.Cluster) {
	s := newScenario(t, cluster, 0, decide.Options{})
	for range 2 {
		s.addProcess(trustingOptions, func(*decide.Decider[reservation, receipt]) {})
	}
	stop := s.startLoad(s.processes, s.newHotCommand)
	owner := s.waitForOwner()
	stop()
	resume := pauseProcess(t, owner)
	refused := s.runCommand(s.processes[1-slices.Index(s.processes, owner)], "", s.newCommand(1, s.commitCount.Load(), "hot"))
	require.NoError(t, refused.err)
	require.False(t, refused.outcome.Committed)
	resume()
	s.checkCalls()
}
