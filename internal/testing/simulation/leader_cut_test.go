package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// With one replica down, the partition needs the one that only the leader cannot reach.
func TestNodesCutOffOnlyFromTheLeaderKeepServing(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("restarts=", restarts), func(t *testing.T) {
			runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
				leader, replicas, gateway := s.findLeader(), s.listReplicas(0), s.getGateway().node
				isCutOff := func(n *node) bool { return n == replicas[0] || n == gateway }
				reconnect := s.cutLinks(func(from, to *node) bool { return from == leader && isCutOff(to) || to == leader && isCutOff(from) })
				if restarts {
					for _, n := range []*node{replicas[0], gateway} {
						s.killProcess(n)
						s.startProcess(n)
					}
				}
				s.advanceTime(10 * time.Second)
				s.killProcess(replicas[1])
				s.advanceTime(10 * time.Second)
				s.requireCommit(s.buildAppend("a"))
				s.Positive(s.countEvents("a"))

				reconnect()
				s.startProcess(replicas[1])
				s.waitUntilConverged()
				s.advanceTime(time.Second)
				s.Empty(gateway.process.view.Relay)
			})
		})
	}
}

func TestNodeCutOffFromTheLeaderDoesNotBlockTheDrainOfAVoter(t *testing.T) {
	for cutIndex := range 2 {
		t.Run(fmt.Sprint(cutIndex), func(t *testing.T) {
			runScenario(t, listSeparateRoles(7, 3, 1), func(s scenario) {
				leader, cut := s.findLeader(), slices.DeleteFunc(slices.Clone(s.nodes), s.isVoter)[cutIndex]
				reconnect := s.cutLinks(func(from, to *node) bool { return from == leader && to == cut || from == cut && to == leader })
				defer reconnect()
				s.advanceTime(5 * time.Second)
				drained := s.nodes[slices.IndexFunc(s.nodes, func(n *node) bool { return n != leader && s.isVoter(n) })]
				s.drainNode(leader.process, drained)
				s.waitForCondition("the voter is drained", func() bool { return drained.isRetired })
			})
		})
	}
}
