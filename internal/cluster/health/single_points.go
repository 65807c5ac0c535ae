package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// failureDomain is a zone, or with machine one of its machines.
type failureDomain struct{ zone, machine string }

// domainKind assigns each node to its zone, or to its machine.
type domainKind struct {
	pluralName string
	getDomain  func(*protocol.Node) failureDomain
}

var (
	zoneKind    = domainKind{"zones", func(node *protocol.Node) failureDomain { return failureDomain{zone: node.Zone} }}
	machineKind = domainKind{"machines", func(node *protocol.Node) failureDomain {
		return failureDomain{zone: node.Zone, machine: cmp.Or(node.Machine, string(node.ID))}
	}}
)

// action ends the dependence of a group of voters or replicas on a domain. A higher one takes precedence.
type action int

const (
	actionAwaitMoves action = iota
	actionStartNodes
	actionAddNodes
)

// singlePoint is what the loss of one domain would stop.
type singlePoint struct {
	stopsSequencer bool
	partitionCount int
	action         action
	// lackingRoles are those that too few domains have.
	lackingRoles protocol.Roles
	// awaitsMoves is set if any of its groups has actionAwaitMoves.
	awaitsMoves bool
}

// listSinglePoints returns the zones, and then the machines, without which the voters or the replicas of a partition would lose the majority
// that they have among reports. avoidable names those that the cluster has enough running nodes to end. A cluster without zones has none to lose.
func listSinglePoints(clusterMap *protocol.ClusterMap, reports reportTable) (listed []dcb.SinglePointOfFailure, avoidable []string) {
	kinds := []domainKind{machineKind}
	if slices.ContainsFunc(clusterMap.Nodes, func(node protocol.Node) bool { return node.Zone != "" }) {
		kinds = []domainKind{zoneKind, machineKind}
	}
	listed = []dcb.SinglePointOfFailure{}
	for _, kind := range kinds {
		points := kind.findSinglePoints(clusterMap, reports)
		for _, domain := range slices.SortedFunc(maps.Keys(points), func(a, b failureDomain) int {
			return cmp.Or(cmp.Compare(a.zone, b.zone), cmp.Compare(a.machine, b.machine))
		}) {
			point := points[domain]
			listed = append(listed, dcb.SinglePointOfFailure{
				Zone: domain.zone, Machine: domain.machine, StopsSequencer: point.stopsSequencer, PartitionCount: point.partitionCount,
				Description: point.describeLoss(domain), Action: point.describeAction(kind),
			})
			if point.awaitsMoves {
				avoidable = append(avoidable, domain.String())
			}
		}
	}
	return listed, avoidable
}

func (k domainKind) findSinglePoints(clusterMap *protocol.ClusterMap, reports reportTable) map[failureDomain]*singlePoint {
	points := map[failureDomain]*singlePoint{}
	addGroups := func(role protocol.Roles, groups ...[]protocol.NodeID) {
		majorityAction := k.chooseMajorityAction(clusterMap, role)
		for _, group := range groups {
			for domain, isDueToAbsence := range k.findRequiredDomains(clusterMap, group, reports) {
				point, groupAction := cmp.Or(points[domain], &singlePoint{}), majorityAction
				if isDueToAbsence {
					groupAction = actionStartNodes
				}
				if groupAction == actionAddNodes {
					point.lackingRoles |= role
				}
				if role == protocol.RoleSequencer {
					point.stopsSequencer = true
				} else {
					point.partitionCount++
				}
				point.action, point.awaitsMoves = max(point.action, groupAction), point.awaitsMoves || groupAction == actionAwaitMoves
				points[domain] = point
			}
		}
	}
	replicaSets := make([][]protocol.NodeID, len(clusterMap.Partitions))
	for index := range replicaSets {
		replicaSets[index] = clusterMap.Partitions[index].Replicas
	}
	addGroups(protocol.RoleSequencer, clusterMap.ListVotingNodes())
	addGroups(protocol.RoleStorage, replicaSets...)
	return points
}

// findRequiredDomains returns the domains that the majority of group among reports needs. The value is true if it would not with all its members.
func (k domainKind) findRequiredDomains(clusterMap *protocol.ClusterMap, group []protocol.NodeID, reports reportTable) map[failureDomain]bool {
	memberCounts, runningCounts, runningCount := map[failureDomain]int{}, map[failureDomain]int{}, 0
	for _, id := range group {
		if node := clusterMap.FindNode(id); node != nil {
			memberCounts[k.getDomain(node)]++
			if reports[id] != nil {
				runningCounts[k.getDomain(node)]++
				runningCount++
			}
		}
	}
	required, quorumSize := map[failureDomain]bool{}, len(group)/2+1
	for domain, count := range runningCounts {
		if runningCount >= quorumSize && runningCount-count < quorumSize {
			required[domain] = len(group)-memberCounts[domain] >= quorumSize
		}
	}
	return required
}

// chooseMajorityAction returns the action for a group with role that has half of its members or more in one domain.
func (k domainKind) chooseMajorityAction(clusterMap *protocol.ClusterMap, role protocol.Roles) action {
	domains, runningDomains := map[failureDomain]bool{}, map[failureDomain]bool{}
	for index := range clusterMap.Nodes {
		if node := &clusterMap.Nodes[index]; node.Roles&role != 0 && !node.Draining {
			if domains[k.getDomain(node)] = true; !node.Down {
				runningDomains[k.getDomain(node)] = true
			}
		}
	}
	switch {
	case len(runningDomains) >= minRedundantCount:
		return actionAwaitMoves
	case len(domains) >= minRedundantCount:
		return actionStartNodes
	default:
		return actionAddNodes
	}
}

func (d failureDomain) String() string {
	switch {
	case d.machine == "" && d.zone == "":
		return "the nodes without a zone"
	case d.machine == "":
		return fmt.Sprintf("zone %q", d.zone)
	case d.zone == "":
		return fmt.Sprintf("machine %q", d.machine)
	default:
		return fmt.Sprintf("machine %q in zone %q", d.machine, d.zone)
	}
}

func (p *singlePoint) describeLoss(domain failureDomain) string {
	stopped := fmt.Sprintf("%d of the partitions", p.partitionCount)
	if p.partitionCount == 0 {
		stopped = "the sequencer"
	} else if p.stopsSequencer {
		stopped = "the sequencer and " + stopped
	}
	return fmt.Sprintf("The loss of %s would stop %s.", domain, stopped)
}

func (p *singlePoint) describeAction(kind domainKind) string {
	switch p.action {
	case actionAddNodes:
		return fmt.Sprintf("Add nodes with the roles %v, until %d %s have them.", p.lackingRoles.ListNames(), minRedundantCount, kind.pluralName)
	case actionStartNodes:
		return "Start or replace the nodes that do not answer."
	default:
		return awaitMovesAction
	}
}
