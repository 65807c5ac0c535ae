package placement

import (
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Apply returns the map after the log entry at index, which holds change and
// was applied at position head. It never modifies m, and returns m itself if
// every part of change is outdated. Applying a change twice is harmless.
func Apply(m *protocol.ClusterMap, change protocol.MapChange, index, head uint64) *protocol.ClusterMap {
	next, changed := cloneMap(m, index), false
	for _, move := range change.Moves {
		changed = applyMove(next, move, head) || changed
	}
	for _, nodeChange := range change.Nodes {
		changed = applyNodeChange(next, nodeChange) || changed
	}
	changed = applyRegistrations(next, change.Registrations, head) || changed
	if raise := change.Raise; raise != nil && raise.MapVersion == m.Version && raise.Version > m.GetClusterVersion() && next.CheckRaise(raise.Version) == nil {
		next.ClusterVersion, changed = raise.Version, true
	}
	if change.Purge != nil && change.Purge.ExpectedVersion == m.PurgeVersion {
		next.PurgeVersion, changed = index, true
	}
	if unbound := m.TokenBindings.ListUnbound(change.TokenBindings); len(unbound) > 0 && m.GetClusterVersion() >= protocol.ClusterVersion7 {
		next.TokenBindings, changed = m.TokenBindings.AddBindings(unbound), true
	}
	if changed {
		return next
	}
	return m
}

func isRegistrationValid(m *protocol.ClusterMap, registration *protocol.Register) bool {
	if !registration.Info.Versions.Contains(m.GetClusterVersion()) {
		return false
	}
	node := m.FindNode(registration.Info.ID)
	if node == nil {
		return registration.Info.ID != "" && len(m.Nodes) < MaxNodeCount
	}
	return node.Nonce != registration.Nonce && node.Incarnation <= registration.MapVersion
}

func applyRegistrations(m *protocol.ClusterMap, registrations []protocol.Register, head uint64) (changed bool) {
	restarted := map[protocol.NodeID]bool{}
	for index := range registrations {
		registration := &registrations[index]
		if !isRegistrationValid(m, registration) {
			continue
		}
		previous := m.FindNode(registration.Info.ID)
		putNode(m, protocol.Node{
			NodeInfo:      registration.Info,
			Nonce:         registration.Nonce,
			Incarnation:   m.Version,
			StartPosition: head,
			Draining:      previous != nil && previous.Draining,
		})
		restarted[registration.Info.ID] = true
	}
	for index := range m.Partitions {
		partition := &m.Partitions[index]
		if slices.ContainsFunc(partition.Replicas, func(id protocol.NodeID) bool { return restarted[id] }) {
			partition.ChangedVersion = m.Version
		}
	}
	return len(restarted) > 0
}

func applyNodeChange(m *protocol.ClusterMap, change protocol.NodeChange) (changed bool) {
	node := m.FindNode(change.Node)
	if node == nil || node.Incarnation != change.Incarnation {
		return false
	}
	previous := *node
	switch change.Kind {
	case protocol.NodeUp:
		node.Down, node.Dead = false, false
	case protocol.NodeDown:
		node.Down = true
	case protocol.NodeDead:
		node.Down, node.Dead = true, true
	case protocol.NodeDraining:
		// The result of a logged entry must not differ between releases, so nodes that are down count here.
		node.Draining = checkDrainedMap(m, node, 0, true) == nil
	case protocol.NodeRemoved:
		if isDrained(m, node) {
			deleteNode(m, node.ID)
			return true
		}
	}
	return *node != previous
}

// CheckDrain returns an error if node id is unknown, or if the cluster could
// not keep its replica count, its fault tolerance and a gateway without it. It returns nil
// for a node that is already draining. Nodes that are down can take over from
// no running node, but do not prevent the drain of another that is down.
func CheckDrain(m *protocol.ClusterMap, id protocol.NodeID) error {
	node := m.FindNode(id)
	if node == nil {
		return fmt.Errorf("node %q is not a member of the cluster", id)
	}
	// Repairs add replicas on all eligible nodes, also while the drain is being logged.
	eligibleCount := 0
	for index := range m.Nodes {
		if isEligible(&m.Nodes[index], protocol.RoleStorage) {
			eligibleCount++
		}
	}
	if err := checkDrainedMap(m, node, min(eligibleCount, ReplicaCount), node.Down); err != nil {
		return err
	}
	return checkRemainingNodes(m, node, protocol.RoleGateway, "gateway", 1, node.Down)
}

// DropRefusedDrains returns changes without each drain that CheckDrain refuses after the earlier ones. m must include all proposed changes.
func DropRefusedDrains(m *protocol.ClusterMap, changes []protocol.NodeChange) (accepted []protocol.NodeChange) {
	for _, change := range changes {
		if change.Kind == protocol.NodeDraining {
			if CheckDrain(m, change.Node) != nil {
				continue
			}
			m = cloneMap(m, m.Version)
			m.FindNode(change.Node).Draining = true
		}
		accepted = append(accepted, change)
	}
	return accepted
}

func checkDrainedMap(m *protocol.ClusterMap, node *protocol.Node, minReplicaCount int, countsDownNodes bool) error {
	replicaCount := minReplicaCount
	for index := range m.Partitions {
		replicaCount = max(replicaCount, len(m.Partitions[index].Replicas))
	}
	if err := checkRemainingNodes(m, node, protocol.RoleStorage, "storage", replicaCount, countsDownNodes); err != nil {
		return err
	}
	return checkRemainingNodes(m, node, protocol.RoleSequencer, "sequencer", min(len(m.Voters), smallVoterCount), countsDownNodes)
}

func checkRemainingNodes(m *protocol.ClusterMap, node *protocol.Node, role protocol.Roles, roleName string, requiredCount int, countsDownNodes bool) error {
	if isRetiring(node, role) {
		return nil
	}
	remainingCount := 0
	for index := range m.Nodes {
		if other := &m.Nodes[index]; other != node && !isRetiring(other, role) && (countsDownNodes || !other.Down) {
			remainingCount++
		}
	}
	if remainingCount < requiredCount {
		return fmt.Errorf("draining %s would leave %d %s nodes, and %d are required: add a node first, or start one that is down", node.ID, remainingCount, roleName, requiredCount)
	}
	return nil
}

// isDrained reports whether node is draining and the map no longer refers to it.
func isDrained(m *protocol.ClusterMap, node *protocol.Node) bool {
	return node.Draining && getMembership(m, node.ID) == membershipNone &&
		!slices.ContainsFunc(m.Partitions, func(partition protocol.Partition) bool {
			return partition.Learner == node.ID || partition.Outgoing == node.ID || slices.Contains(partition.Replicas, node.ID)
		})
}

func applyMove(m *protocol.ClusterMap, move protocol.Move, head uint64) (changed bool) {
	if int(move.Partition) >= len(m.Partitions) || !isMoveValid(m, move) {
		return false
	}
	partition := &m.Partitions[move.Partition]
	switch move.Kind {
	case protocol.MoveStart:
		partition.Learner, partition.Source = move.Learner, move.Source
	case protocol.MoveCancel:
		partition.Learner, partition.Source = "", ""
	case protocol.MoveSwap:
		remaining := slices.DeleteFunc(slices.Clone(partition.Replicas), func(id protocol.NodeID) bool { return id == move.Source })
		// The successor of Outgoing is always the last replica.
		*partition = protocol.Partition{Replicas: append(remaining, move.Learner), Outgoing: move.Source, SwapPosition: head, ChangedVersion: m.Version}
	case protocol.MoveRelease:
		partition.Outgoing = ""
	}
	return true
}

func isMoveValid(m *protocol.ClusterMap, move protocol.Move) bool {
	partition := &m.Partitions[move.Partition]
	if partition.ChangedVersion != move.ChangedVersion {
		return false
	}
	switch move.Kind {
	case protocol.MoveStart:
		learner := m.FindNode(move.Learner)
		hasFreeReplicaSlot := slices.Contains(partition.Replicas, move.Source) || move.Source == "" && len(partition.Replicas) < ReplicaCount
		return hasFreeReplicaSlot && !isMoving(partition) &&
			learner != nil && isEligible(learner, protocol.RoleStorage) && !slices.Contains(partition.Replicas, move.Learner)
	case protocol.MoveCancel, protocol.MoveSwap:
		return move.Learner != "" && partition.Learner == move.Learner && partition.Source == move.Source
	case protocol.MoveRelease:
		return partition.Outgoing != ""
	}
	return false
}

func isMoving(partition *protocol.Partition) bool {
	return partition.Learner != "" || partition.Outgoing != ""
}
