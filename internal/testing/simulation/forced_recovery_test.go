package simulation

import (
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/simulation/disk"
)

// loseLogEntries runs addEntries, which must commit no event, and forces a recovery
// that loses its log entries. The first three nodes are the voters.
func (s scenario) loseLogEntries(addEntries func()) {
	survivor, gateway := s.nodes[2], s.nodes[len(s.nodes)-1]
	s.killProcess(survivor)
	addEntries()
	s.killProcess(gateway)
	for _, emptied := range s.nodes[:2] {
		s.replaceDisk(emptied, disk.New(s.random))
	}
	// Map versions are comparable only within one history.
	s.advanceTime(time.Second)
	clear(s.observer.maps)
	s.observer.latestMap = new(*s.observer.latestMap)
	s.observer.latestMap.Version = 1
	for _, n := range s.nodes {
		s.startProcess(n)
	}
	s.advanceTime(time.Second)
	s.True(s.nodes[0].process.sequencer.ForceRecovery())
	s.waitForCondition("the gateway has joined the new history", gateway.isReady)
}

func TestNewHistoryDoesNotCommitTheRecordsOfLostLeases(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		s.loseLogEntries(func() {
			// Both histories then grant leases at many consecutive log indexes.
			s.settings.laneCount = 24
			gateway := s.getGateway().node
			s.killProcess(gateway)
			s.startProcess(gateway)
			s.waitForCondition("the gateway has joined", gateway.isReady)
			withheld := interceptMessages(s, func(_ protocol.NodeID, batch *protocol.CommitBatch) bool { return int(batch.Requests.Count) > 0 })
			for _, lane := range s.getGateway().lanes {
				s.submitAppend(lane, s.buildAppend("in-doubt"))
			}
			s.waitForCondition("all records are prepared", func() bool { return len(*withheld) >= s.settings.laneCount })
		})
		s.network.intercept = nil
		var outcomes []*outcome[dcb.AppendResult]
		for _, lane := range s.getGateway().lanes {
			outcomes = append(outcomes, s.submitAppend(lane, s.buildAppend("committed")))
		}
		for _, pending := range outcomes {
			_, err := waitForAnswer(s.cluster, pending)
			s.NoError(s.err)
			s.NoError(err)
		}
		s.Zero(s.countEvents("in-doubt"))
		s.Equal(len(outcomes), s.countEvents("committed"))
	})
}

func TestReplicasOfAnEarlierHistoryServeNoAppendOrRead(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		s.requireCommit(s.buildAppend("a"))
		s.advanceTime(time.Second)
		interceptMessages(s, func(to protocol.NodeID, update *protocol.MapUpdate) bool {
			return len(update.Recoveries) > 0 && s.findNode(to).info.Roles == protocol.RoleStorage
		})
		s.loseLogEntries(func() { s.advanceTime(time.Second) })
		s.requireAppendCode(dcb.CodeUnavailable, s.buildAppend("a"))
		count := &dcb.CountRequest{Items: []dcb.QueryItem{{Tags: []string{"a"}}}}
		_, err := waitForAnswer(s.cluster, s.submitCount(s.getGateway().lanes[0], count))
		s.Equal(dcb.CodeUnavailable, dcb.GetCode(err))
		s.network.intercept = nil
		s.waitUntilConverged()
		s.requireCommit(s.buildAppend("a"))
	})
}

func TestEventsKeepTheirHistoryIDThroughAForcedRecovery(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 1), func(s scenario) {
		s.requireCommit(s.buildAppend("a"))
		s.advanceTime(time.Second)
		previousID := s.getGateway().view.Map.FormatHistoryID()
		s.loseLogEntries(func() {})
		s.requireCommit(s.buildAppend("a"))
		page, err := waitForAnswer(s.cluster, s.submitRead(s.getGateway().lanes[0], &dcb.ReadRequest{}))
		s.NoError(err)
		s.Equal(previousID, page.Events[0].HistoryID)
		s.Equal(s.getGateway().view.Map.FormatHistoryID(), page.Events[len(page.Events)-1].HistoryID)
		s.NotEqual(previousID, page.Events[len(page.Events)-1].HistoryID)
	})
}
