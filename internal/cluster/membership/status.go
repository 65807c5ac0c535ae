package membership

import (
	"fmt"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Status is a snapshot of an Agent.
type Status struct {
	// ClusterID is 0 until the node knows of a cluster.
	ClusterID uint64
	// Registered is set once this process has an incarnation.
	Registered bool
	// Connected is set while the leader or a relay answers heartbeats.
	Connected bool
	// Removed is set once the node was drained, or another process registered its address.
	Removed bool
	// View is nil until the process has registered.
	View *protocol.View
	// Problems do not name the node.
	Problems []dcb.Problem
}

// Status returns the agent's current state.
func (a *Agent) Status() Status {
	status := Status{
		ClusterID:  a.clusterID,
		Registered: a.view != nil,
		Connected:  !a.removed && a.env.Now()-a.upstream.lastReplyAt < placement.DefaultDownTimeout,
		Removed:    a.removed,
		View:       a.view,
	}
	addProblem := func(description, action string) {
		status.Problems = append(status.Problems, dcb.Problem{Description: description, Action: action})
	}
	switch {
	case status.Removed:
		addProblem("it was drained, or another process registered its peer address", "stop its process, or restart it to join again")
	case status.ClusterID == 0:
		addProblem(fmt.Sprintf("it has found no cluster through its seeds %v", a.config.Seeds),
			"for a new cluster, run `tagstore init` once; otherwise check that a seed is running and reachable")
	case !status.Connected:
		addProblem("it has no contact with a sequencer leader", "check that a majority of the voters is running and reachable, with its data directories intact")
	case !status.Registered && len(a.clusterMap.Nodes) >= placement.MaxNodeCount:
		addProblem(fmt.Sprintf("the cluster has reached its limit of %d nodes", placement.MaxNodeCount), "drain a node")
	case !status.Registered:
		addProblem("its registration has not committed yet", "wait; if it persists, check the status of the sequencer leader")
	}
	if !status.Connected && a.discovery.foreignNode != "" {
		addProblem(fmt.Sprintf("node %s belongs to another cluster", a.discovery.foreignNode), "check the seeds and the data directories of both nodes")
	}
	return status
}
