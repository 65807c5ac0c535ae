package protocol

import (
	"cmp"
	"slices"
)

// Roles is the set of roles that a node may take.
type Roles uint8

// The roles.
const (
	RoleGateway Roles = 1 << iota
	RoleSequencer
	RoleStorage
)

// RoleNames is indexed by the bit number of a role.
var RoleNames = []string{"gateway", "sequencer", "storage"}

// ListNames returns the names of the roles in r.
func (r Roles) ListNames() (names []string) {
	for bit, name := range RoleNames {
		if r&(1<<bit) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// NodeInfo is what a node states about itself when it registers.
type NodeInfo struct {
	ID          NodeID
	GRPCAddress string
	HTTPAddress string
	Zone        string
	Machine     string
	Roles       Roles
	// Release names the binary, which supports Versions.
	Release  string
	Versions VersionRange
	// CoreCount is the number of cores that the process may use, or 0 if that is unknown.
	CoreCount uint32
}

// Node is a registered member of the cluster.
type Node struct {
	NodeInfo
	// Nonce identifies the process start that registered Incarnation.
	Nonce uint64
	// Incarnation is the index of the log entry that registered the latest start in this history, or 0.
	Incarnation uint64
	// StartPosition is the head at that entry.
	StartPosition uint64
	// Down is set while the node's heartbeats are missing. It is a hint only.
	Down bool
	// Dead is set once the node has been down for so long that its replicas
	// and its vote move to other nodes. It implies Down.
	Dead     bool
	Draining bool
}

// Partition is the placement of one partition.
type Partition struct {
	// Replicas are the nodes of which a majority must store each record.
	Replicas []NodeID
	// Learner, if set, copies the partition before it replaces Source, or
	// before it is added when Source is empty.
	Learner NodeID
	Source  NodeID
	// Outgoing, if set, was replaced. It keeps and serves its data until its
	// successor has durably applied SwapPosition.
	Outgoing NodeID
	// SwapPosition is the head at the latest change of Replicas.
	SwapPosition uint64
	// ChangedVersion is the map version of the latest change of Replicas or of
	// a replica's incarnation. A quorum counted under an older map is void.
	ChangedVersion uint64
}

// Voter is a member of the sequencer's Raft group.
type Voter struct {
	Node     NodeID
	MemberID uint64
	Learner  bool
	// IsLatestPromotion is set if the previous set of voters is the current one without this member. It needs ClusterVersion7.
	IsLatestPromotion bool
}

// ClusterMap is the replicated membership and placement. It is immutable once
// published; a change produces a new map.
type ClusterMap struct {
	ClusterID uint64
	Hasher    Hasher
	// Version is the index of the log entry that produced this map.
	Version uint64
	// ClusterVersion is 0 in data formats 1 to 5. Use GetClusterVersion.
	ClusterVersion ClusterVersion
	// PurgeVersion is the Version that answered the latest PurgeRequest, or 0.
	PurgeVersion uint64
	// Nodes is sorted by ID.
	Nodes      []Node
	Partitions []Partition
	Voters     []Voter
	History    History
	Restore    Restore
	// TokenBindings only grows.
	TokenBindings TokenBindings
}

// FindNode returns the node with id, or nil.
func (m *ClusterMap) FindNode(id NodeID) *Node {
	index, found := slices.BinarySearchFunc(m.Nodes, id, func(node Node, id NodeID) int { return cmp.Compare(node.ID, id) })
	if !found {
		return nil
	}
	return &m.Nodes[index]
}

// ListVotingNodes returns the nodes of Voters, without the learners.
func (m *ClusterMap) ListVotingNodes() (nodes []NodeID) {
	for _, voter := range m.Voters {
		if !voter.Learner {
			nodes = append(nodes, voter.Node)
		}
	}
	return nodes
}

// HasVote reports whether ListVotingNodes includes id.
func (m *ClusterMap) HasVote(id NodeID) bool {
	return slices.ContainsFunc(m.Voters, func(voter Voter) bool { return voter.Node == id && !voter.Learner })
}

// View is delivered reliably and in order to every other machine of a node
// when the node has registered, and whenever a field changes. It never crosses
// the network.
type View struct {
	Map *ClusterMap
	// Leader is the last known sequencer leader.
	Leader NodeID
	// Incarnation belongs to this process start; Map already contains it.
	Incarnation uint64
	// Relay is set while Leader answers the node only through that node.
	Relay NodeID
}

// HostsReplicas reports whether the node id has a replica of any partition.
func (m *ClusterMap) HostsReplicas(id NodeID) bool {
	return slices.ContainsFunc(m.Partitions, func(p Partition) bool { return slices.Contains(p.Replicas, id) })
}
