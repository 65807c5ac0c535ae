package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const year = 365 * 24 * time.Hour

// requireCurrentTimestamp commits an event, whose timestamp must be within a second of the true time.
func (s scenario) requireCurrentTimestamp() {
	s.requireCommit(s.buildAppend("a"))
	page, err := waitForAnswer(s.cluster, s.submitRead(s.getGateway().lanes[0], &dcb.ReadRequest{Backwards: true, Limit: 1}))
	s.NoError(err)
	s.WithinDuration(wallClockOrigin.Add(s.now), page.Events[0].Timestamp, time.Second)
}

func TestOneWrongClockIsNamedAndDoesNotAffectTimestamps(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		for _, skewed := range s.nodes {
			s.requireSkewIsHarmless(skewed, year, "ahead of")
			s.requireSkewIsHarmless(skewed, -year, "behind")
		}
		s.Equal(dcb.HealthHealthy, s.getStatus(s.findLeader()).Health)
	})
}

func (s scenario) requireSkewIsHarmless(skewed *node, offset time.Duration, relation string) {
	skewed.wallClockOffset = offset
	s.advanceTime(2 * time.Second)
	s.requireCurrentTimestamp()
	for _, n := range []*node{skewed, s.getGateway().node} {
		status := s.requireProblem(n, dcb.HealthDegraded, fmt.Sprintf("Node %s: its clock is 8760h0m0s %s", skewed.info.ID, relation))
		s.Len(status.Problems, 1)
		s.True(status.Ready)
	}
	skewed.wallClockOffset = 0
}

func TestVotersThatLeadInTurnWithAClockThatIsAheadKeepTimestampsCurrent(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		skewed, hasLed := s.nodes[0], false
		skewed.wallClockOffset = year
		for count := 0; count < 2 || !hasLed; count++ {
			s.Less(count, 10, "%s has never led", skewed.info.ID)
			previous := s.findLeader()
			s.killProcess(previous)
			s.waitForCondition("another voter leads", func() bool { return s.findLeader() != nil })
			hasLed = hasLed || s.findLeader() == skewed
			s.requireCurrentTimestamp()
			s.startProcess(previous)
			s.waitUntilConverged()
		}
	})
}

func TestDelayedReportIsNotTakenForAClockSkew(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 3), func(s scenario) {
		// With the delay, this clock seems more than protocol.MaxClockSkew behind.
		leader, delayed := s.findLeader(), s.listFollowers()[0]
		delayed.wallClockOffset = -protocol.MaxClockSkew * 3 / 4
		s.network.intercept = func(sent envelope) bool {
			_, isReply := sent.message.(*protocol.HealthReply)
			if isReply = isReply && sent.from.Node == delayed.info.ID; isReply {
				s.scheduleAction(protocol.MaxClockSkew*3/4, func() { s.deliverMessage(sent) })
			}
			return isReply
		}
		s.Empty(s.getStatus(leader).Problems)
	})
}

func TestTimestampThatIsAheadAfterAJumpOfTheOnlyClockIsReported(t *testing.T) {
	runScenario(t, repeatRoles(allRoles, 1), func(s scenario) {
		only := s.nodes[0]
		only.wallClockOffset = 10 * time.Second
		s.requireCommit(s.buildAppend("a"))
		only.wallClockOffset = 0
		s.True(s.requireProblem(only, dcb.HealthDegraded, "the last timestamp is 10s ahead").Ready)
		s.advanceTime(10 * time.Second)
		s.Empty(s.getStatus(only).Problems)
	})
}
