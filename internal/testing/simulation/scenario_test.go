package simulation

import (
	"errors"
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

// scenarioSeedCount is the number of message timings under which each scenario runs.
var scenarioSeedCount = flag.Uint64("scenario-seed-count", 2, "number of seeds of each scripted scenario")

// scenario is a cluster with production timeouts, driven by a script.
type scenario struct {
	*cluster
	*require.Assertions
}

func newScenario(t *testing.T, seed uint64, nodeRoles []protocol.Roles) scenario {
	s := scenario{newCluster(seed, openTrace(t)), require.New(t)}
	s.settings = settings{
		nodeRoles: nodeRoles, partitionCount: 4, laneCount: 1,
		gateway:        lane.Config{FrameInterval: 100 * time.Microsecond, MaxEpochWait: time.Millisecond},
		sequencer:      sequencer.Config{WindowCapacity: 64, SnapshotInterval: 100},
		replica:        blockstore.Config{MemoryBytes: 1 << 20, SegmentBytes: 64 << 10},
		networkLatency: time.Millisecond, syncLatency: 2 * time.Millisecond, flushDelay: 50 * time.Microsecond,
		operationInterval: 50 * time.Millisecond, minFaultDuration: 20 * time.Millisecond,
	}
	return s
}

// runScenario runs script on a ready cluster, followed by the same audit as a random simulation.
func runScenario(t *testing.T, nodeRoles []protocol.Roles, script func(s scenario)) {
	runBootstrapScenario(t, nodeRoles, func(s scenario) {
		s.waitUntilConverged()
		script(s)
	})
}

// runBootstrapScenario starts script at the same time as the initialization.
func runBootstrapScenario(t *testing.T, nodeRoles []protocol.Roles, script func(s scenario)) {
	t.Parallel()
	for seed := range *scenarioSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := newScenario(t, seed, nodeRoles)
			s.NoError(s.runScript(func() { script(s) }).Err)
		})
	}
}

func (s scenario) waitUntilConverged() {
	s.waitUntil(recoveryTimeout, s.checkConvergence)
	// The fault model polls readiness too.
	s.advanceTime(pollInterval)
	s.NoError(s.err)
}

func (s scenario) waitForCondition(description string, condition func() bool) {
	s.waitUntil(recoveryTimeout, func() error {
		if condition() {
			return nil
		}
		return errors.New("expected that " + description)
	})
	s.NoError(s.err)
}

func (s scenario) waitForCounter(name string, expected int) {
	s.waitForCondition(fmt.Sprintf("%q reaches %d", name, expected), func() bool { return s.counters[name] >= expected })
}

// getGateway returns the last node, which has the gateway role in every scenario.
func (s scenario) getGateway() *process { return s.nodes[len(s.nodes)-1].process }

func (s scenario) executeAppend(request *dcb.AppendRequest) (dcb.AppendResult, error) {
	result, err := waitForAnswer(s.cluster, s.submitAppend(s.getGateway().lanes[0], request))
	s.NoError(s.err)
	return result, err
}

func (s scenario) requireAppendCode(expected dcb.Code, request *dcb.AppendRequest) {
	_, err := s.executeAppend(request)
	s.Equal(expected, dcb.GetCode(err), "error: %v", err)
}

func (s scenario) requireCommit(request *dcb.AppendRequest) { s.requireAppendCode("", request) }

func (s scenario) countEvents(tag string) int {
	request := &dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{tag}}}}
	result, err := waitForAnswer(s.cluster, s.submitCount(s.getGateway().lanes[0], request))
	s.NoError(errors.Join(s.err, err))
	return int(result.Totals[0].Count)
}

// interceptMessages withholds the messages of type M that isSelected accepts,
// until the next call or until network.intercept is cleared.
func interceptMessages[M protocol.Message](s scenario, isSelected func(to protocol.NodeID, message M) bool) (withheld *[]envelope) {
	withheld = new([]envelope)
	s.network.intercept = func(sent envelope) bool {
		if message, isM := sent.message.(M); !isM || !isSelected(sent.to.Node, message) {
			return false
		}
		*withheld = append(*withheld, sent)
		return true
	}
	return withheld
}

func hasType[M protocol.Message](message protocol.Message) bool {
	_, isM := message.(M)
	return isM
}

// buildAppendTo returns an append whose only participant is partition.
func (s scenario) buildAppendTo(partition protocol.PartitionID) *dcb.AppendRequest {
	hasher := s.observer.latestMap.Hasher
	for {
		if request := s.buildAppend(); hasher.GetPartition(hasher.HashKey(request.IdempotencyKey)) == partition {
			return request
		}
	}
}

func (s scenario) listReplicas(partition protocol.PartitionID) (replicas []*node) {
	for _, id := range s.observer.latestMap.Partitions[partition].Replicas {
		replicas = append(replicas, s.findNode(id))
	}
	return replicas
}
