package simulation

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
)

var nodeCountFlag = flag.Int("node-count", 300, "number of nodes in TestIdleNodesCostLittle")

// messageTraffic counts what each node sends to other nodes and receives from them.
type messageTraffic struct {
	messageCounts, byteCounts map[protocol.NodeID]int
	typeByteCounts            map[string]int
	duration                  time.Duration
}

func (s scenario) countMessages(run func()) messageTraffic {
	traffic := messageTraffic{map[protocol.NodeID]int{}, map[protocol.NodeID]int{}, map[string]int{}, -s.now}
	var buffer []byte
	s.network.intercept = func(sent envelope) bool {
		if sent.from.Node != sent.to.Node && sent.to.Via == "" {
			buffer = protocol.AppendMessage(buffer[:0], sent.message)
			traffic.typeByteCounts[fmt.Sprintf("%T", sent.message)] += len(buffer)
			for _, id := range []protocol.NodeID{sent.from.Node, sent.to.Node} {
				traffic.messageCounts[id]++
				traffic.byteCounts[id] += len(buffer)
			}
		}
		return false
	}
	run()
	s.network.intercept = nil
	traffic.duration += s.now
	return traffic
}

func (m messageTraffic) logCounts(t *testing.T, phase string, leader *node) {
	counts := slices.Sorted(maps.Values(m.messageCounts))
	bytes := slices.Sorted(maps.Values(m.byteCounts))
	t.Logf("%s, %v: leader %d messages, %d bytes; median node %d, %d; maximum %d, %d", phase, m.duration,
		m.messageCounts[leader.info.ID], m.byteCounts[leader.info.ID], counts[len(counts)/2], bytes[len(bytes)/2], slices.Max(counts), slices.Max(bytes))
	names := slices.SortedFunc(maps.Keys(m.typeByteCounts), func(a, b string) int { return cmp.Compare(m.typeByteCounts[b], m.typeByteCounts[a]) })
	for _, name := range names[:min(len(names), 3)] {
		t.Logf("  %s: %d bytes", name, m.typeByteCounts[name])
	}
}

// getRate returns the messages and bytes of n per second.
func (m messageTraffic) getRate(n *node) (messageRate, byteRate float64) {
	return float64(m.messageCounts[n.info.ID]) / m.duration.Seconds(), float64(m.byteCounts[n.info.ID]) / m.duration.Seconds()
}

// The usual audit calls every node in turn, so this test checks its appends by itself.
func TestIdleNodesCostLittle(t *testing.T) {
	t.Parallel()
	s := newScenario(t, 0, repeatRoles(allRoles, *nodeCountFlag))
	s.settings.partitionCount, s.settings.trustsAcknowledgments = min(*nodeCountFlag/45, 64), true
	s.settings.sequencer = sequencer.Config{WindowCapacity: 1 << 16}
	s.settings.gateway = lane.Config{FrameInterval: 1300 * time.Microsecond, MaxEpochWait: 5 * time.Millisecond}
	s.settings.replica = blockstore.Config{MemoryBytes: 16 << 20, SegmentBytes: 64 << 10, CoreCount: 1}
	s.extraTimerCount = 100 * maxTimerCount
	defer s.releaseTasks()
	s.bootstrapCluster()
	formation := s.countMessages(s.waitUntilConverged)
	leader, clusterMap := s.findLeader(), s.observer.latestMap
	formation.logCounts(t, "formation", leader)
	s.Less(formation.duration, 8*time.Second)

	var gateways []*node
	for _, id := range placement.ChoosePreferredGateways(clusterMap, leader.info.ID) {
		gateways = append(gateways, s.findNode(id))
	}
	tree := placement.NewRelayTree(clusterMap)
	spares := slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool {
		return slices.Contains(gateways, n) || clusterMap.HostsReplicas(n.info.ID) || tree.GetRelays(n.info.ID) == nil
	})
	s.NotEmpty(spares)
	s.advanceTime(2 * time.Second)
	idle := s.countMessages(func() { s.advanceTime(5 * placement.HeartbeatInterval) })
	idle.logCounts(t, "idle", leader)
	messageRate, byteRate := idle.getRate(leader)
	s.Less(messageRate, 3000.0)
	s.Less(byteRate, 700e3)

	appendCount := 0
	appendAtEveryGateway := func() {
		var calls []*outcome[dcb.AppendResult]
		for _, gateway := range gateways {
			request := s.buildWideAppend()
			request.Events[0].Tags = append(request.Events[0].Tags, "counted")
			calls = append(calls, s.submitAppend(gateway.process.lanes[0], request))
		}
		for _, call := range calls {
			_, err := waitForAnswer(s.cluster, call)
			s.NoError(err)
			appendCount++
		}
	}
	load := s.countMessages(func() {
		for range 5 {
			appendAtEveryGateway()
		}
	})
	load.logCounts(t, "load", leader)
	for _, spare := range spares {
		s.LessOrEqual(load.messageCounts[spare.info.ID], 2*int(load.duration/placement.HeartbeatInterval+1))
	}

	s.isolateNodes(leader)
	failover := s.countMessages(appendAtEveryGateway)
	failover.logCounts(t, "failover", s.findLeader())
	s.Less(failover.duration, 700*time.Millisecond)
	s.Equal(appendCount, s.countEvents("counted"))
}
