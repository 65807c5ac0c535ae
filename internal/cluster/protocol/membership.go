package protocol

// This file holds the messages of the membership agents.

// Register asks the leader for a new incarnation. The sender learns the
// outcome from a map in which its node has Nonce.
type Register struct {
	Info NodeInfo
	// Nonce is random, non-zero and fixed for one process start.
	Nonce uint64
	// MapVersion is the newest map that the sender has seen. The registration
	// is void if the node's incarnation is newer. A process never sees the
	// incarnation of a later start, so its delayed request cannot replace one.
	MapVersion uint64
}

// Heartbeat reports that the sender is alive and subscribes it to map updates.
// It goes to the leader or to a relay's agent, and is answered by a MapUpdate.
type Heartbeat struct {
	// MapVersion is the sender's map, or 0.
	MapVersion uint64
	// Relayed and Registrations are what a relay received since its previous heartbeat.
	Relayed       []NodeID
	Registrations []Register
	// Progress holds the new reports of the sender and of the relayed nodes.
	Progress []NodeProgress
	// TokenBindings are those that the sender and the relayed nodes offer, and that their maps lack.
	TokenBindings TokenBindings
}

// NodeProgress is the ProgressReport of one node.
type NodeProgress struct {
	Node   NodeID
	Report ProgressReport
}

// MapUpdate answers a Heartbeat, and is pushed when the map or the leader changes.
type MapUpdate struct {
	ClusterID uint64
	// Recoveries names the sender's history. Terms and map versions are comparable only within one.
	Recoveries Recoveries
	Leader     NodeID
	// Term is the Raft term of Leader.
	Term uint64
	// At most one of Map and Delta is set; neither if the receiver is up to date.
	Map   *ClusterMap
	Delta *MapDelta
}

// MapDelta is the difference between the maps BaseVersion and Version.
type MapDelta struct {
	BaseVersion    uint64
	Version        uint64
	ClusterVersion ClusterVersion
	PurgeVersion   uint64
	// Nodes were added or changed. Nodes and Removed are sorted by ID.
	Nodes      []Node
	Removed    []NodeID
	Partitions []ChangedPartition
	Voters     []Voter
	Restore    Restore
	// TokenBindings were added.
	TokenBindings TokenBindings
}

// ChangedPartition is the new placement of partition ID.
type ChangedPartition struct {
	ID        PartitionID
	Placement Partition
}

// Drain asks the leader to move everything off Node and then to remove it.
// The sender learns the outcome from the map.
type Drain struct {
	Node NodeID
	// MapVersion, unless 0, voids the request if the node's incarnation is
	// newer, so that a delayed request cannot drain a node that rejoined.
	MapVersion uint64
}

// Bootstrap asks a dormant sequencer to become an initial voter of Map. It is
// idempotent, and ignored by a member of any cluster.
type Bootstrap struct {
	Map *ClusterMap
	// Nonce must repeat that of a BootstrapReply from the same process start. A delayed
	// Bootstrap of a lost initialization could otherwise claim a voter after a wipe.
	Nonce uint64
}

// ClusterQuery asks a sequencer, leader or not, which cluster it belongs to.
type ClusterQuery struct{}

// BootstrapReply answers Bootstrap and ClusterQuery.
type BootstrapReply struct {
	// ClusterID is the cluster that the sequencer durably belongs to, or 0.
	ClusterID uint64
	// Nonce identifies the sequencer's process start.
	Nonce uint64
}

// Advertisement is what an agent knows about itself and its cluster.
type Advertisement struct {
	Info NodeInfo
	// ClusterID is 0 if the sender knows of no cluster.
	ClusterID uint64
	// Contacts accept heartbeats: the leader, or some relays in a large cluster.
	Contacts []Address
}

// Discover introduces an agent to another one.
type Discover struct {
	Advertisement
	IncludePeers bool
	// Nonce is repeated in the reply.
	Nonce uint64
}

// DiscoverReply answers Discover.
type DiscoverReply struct {
	Advertisement
	// IncludesPeers repeats Discover.IncludePeers. Without it, all lists are empty.
	IncludesPeers bool
	// Peers are the uninitialized nodes known to the sender, and Initializers those that have asked it for Peers.
	Peers, Initializers []NodeID
	// Seeds are the sender's configured seeds.
	Seeds []NodeID
	// RetryDelayMilliseconds is how long a receiver without a map should wait before it asks a seed again.
	RetryDelayMilliseconds uint16
	// InitialVoters are those of a cluster that the sender is creating. With IsCheckingInitializers, it has claimed none yet.
	InitialVoters          []NodeID
	IsCheckingInitializers bool
	// EarlierVoters has the voters of each ended initialization of the sender that may have claimed one.
	EarlierVoters [][]NodeID
	Nonce         uint64
}

// MapChange is a batch of changes to the cluster map, stored in one log entry.
// Each part is checked when it is applied, and skipped if it is outdated.
type MapChange struct {
	Registrations []Register
	Nodes         []NodeChange
	Moves         []Move
	// Raise is checked after the other parts.
	Raise *VersionRaise
	Purge *PurgeRequest
	// TokenBindings apply to the digests that the map lacks.
	TokenBindings TokenBindings
}

// NodeChangeKind is a transition of a node's state.
type NodeChangeKind uint8

// The node transitions.
const (
	NodeUp NodeChangeKind = iota
	NodeDown
	NodeDead
	NodeDraining
	// NodeRemoved applies to a draining node that has no replica and no vote.
	NodeRemoved
)

// NodeChange is a transition of Node, valid while it has Incarnation.
type NodeChange struct {
	Kind        NodeChangeKind
	Node        NodeID
	Incarnation uint64
}

// MoveKind is a step of a replica move.
type MoveKind uint8

// The steps of a replica move.
const (
	// MoveStart sets Partition.Learner and Partition.Source.
	MoveStart MoveKind = iota
	// MoveCancel clears them.
	MoveCancel
	// MoveSwap makes the learner a replica, and the source Partition.Outgoing.
	MoveSwap
	// MoveRelease clears Partition.Outgoing.
	MoveRelease
)

// Move is one step of moving a replica of Partition from Source to Learner.
// It is valid while the partition has ChangedVersion.
type Move struct {
	Kind           MoveKind
	Partition      PartitionID
	Learner        NodeID
	Source         NodeID
	ChangedVersion uint64
}
