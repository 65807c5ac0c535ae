package simulation

import (
	"testing"
	"time"
)

func TestClusterRecoversWhenAllNodesExchangeAddresses(t *testing.T) {
	runScenario(t, listSeparateRoles(3, 3, 2), func(s scenario) {
		s.network.usesSeedName = true
		for _, usesNewAddresses := range []bool{false, true} {
			updateRecords := s.rotateAddresses(s.nodes, usesNewAddresses)
			s.endFaults()
			s.advanceTime(3 * time.Second)
			s.Nil(s.findLeader())
			for _, updateRecord := range updateRecords {
				updateRecord()
			}
			s.waitUntilConverged()
		}
	})
}
