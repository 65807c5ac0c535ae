package membership

import (
	"errors"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// ErrNewHistory is the failure of an agent whose map belongs to an earlier history.
// The node must replace all of its machines.
var ErrNewHistory = errors.New("the cluster has started a new history after a forced recovery of the sequencer")

// acceptHistory reports whether recoveries name the history of the agent's map, if it has one.
func (a *Agent) acceptHistory(recoveries protocol.Recoveries) bool {
	if a.clusterMap == nil {
		return true
	}
	own := a.clusterMap.History.Recoveries
	if len(recoveries.Subtract(own)) > 0 {
		a.env.Fail(ErrNewHistory)
		return false
	}
	return len(recoveries) == len(own)
}
