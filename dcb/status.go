package dcb

// Health summarizes the state of the cluster or of a partition.
type Health string

// The values of Health.
const (
	// HealthHealthy: every node concerned has confirmed, during the request, that it is current.
	HealthHealthy Health = "healthy"
	// HealthDegraded: calls succeed, but there is a problem.
	HealthDegraded Health = "degraded"
	// HealthUnavailable: calls through the answering node fail for lack of a leader, a gateway, a quorum or an index, during a restore or import,
	// or because a standby takes over from the cluster.
	HealthUnavailable Health = "unavailable"
)

// NodeState is the result of asking a node for its health.
type NodeState string

// The values of NodeState.
const (
	NodeReady    NodeState = "ready"
	NodeNotReady NodeState = "not_ready"
	// NodeUnknown did not answer. NodeDown has also stopped sending heartbeats.
	NodeUnknown NodeState = "unknown"
	NodeDown    NodeState = "down"
)

// Status describes the cluster as one node found it during the request.
type Status struct {
	ClusterID string `json:"clusterId"`
	// ClusterVersion selects the encodings that the nodes use. It is 0 if the answering node has not joined.
	ClusterVersion int `json:"clusterVersion"`
	// Histories are the earlier ones that the cluster continues.
	Histories Histories `json:"histories,omitempty"`
	// Standby is set while the cluster follows another.
	Standby *StandbyStatus `json:"standby,omitempty"`
	// SuccessorID is set if the promotion of that standby has made the cluster read-only.
	SuccessorID string `json:"successorId,omitempty"`
	// Node is the peer address of the node that answered.
	Node    string `json:"node"`
	Version string `json:"version"`
	Health  Health `json:"health"`
	// Redundant is true if the cluster tolerates the loss of any one node now: it is
	// healthy, and has at least three voters, and three replicas of each partition.
	Redundant bool `json:"redundant"`
	// SinglePointsOfFailure are the zones, and then the machines, whose loss would stop the cluster or a partition now.
	SinglePointsOfFailure []SinglePointOfFailure `json:"singlePointsOfFailure"`
	// Ready is true when every role of the answering node has caught up.
	Ready bool `json:"ready"`
	// Leader committed a log entry during the request. It is empty if none did.
	Leader     string            `json:"leader"`
	Position   uint64            `json:"position"`
	Nodes      []NodeStatus      `json:"nodes"`
	Partitions []PartitionStatus `json:"partitions"`
	// InDoubtCount and OldestInDoubtSeconds describe the prepared records on
	// the answering node that are neither committed nor dropped yet.
	InDoubtCount         int       `json:"inDoubtCount"`
	OldestInDoubtSeconds float64   `json:"oldestInDoubtSeconds"`
	HotTags              []HotTag  `json:"hotTags"`
	Problems             []Problem `json:"problems"`
	// Deciders has at most 64 elements: the stalled deciders, then the busiest.
	Deciders []DeciderStatus `json:"deciders"`
}

// NodeStatus describes one member of the cluster.
type NodeStatus struct {
	PeerAddress string    `json:"peerAddress"`
	GRPCAddress string    `json:"grpcAddress"`
	HTTPAddress string    `json:"httpAddress"`
	Zone        string    `json:"zone"`
	Machine     string    `json:"machine"`
	Roles       []string  `json:"roles"`
	State       NodeState `json:"state"`
	// Version is the release with which the node last registered. It supports MinClusterVersion to MaxClusterVersion.
	Version           string `json:"version"`
	MinClusterVersion int    `json:"minClusterVersion"`
	MaxClusterVersion int    `json:"maxClusterVersion"`
	// Lag is the number of positions by which a node that is not ready is behind the head.
	Lag uint64 `json:"lag"`
	// Alive is true if the node answered.
	Alive    bool `json:"alive"`
	Voter    bool `json:"voter"`
	Draining bool `json:"draining"`
	// PreferredGateway marks the bounded set of gateways that clients use.
	PreferredGateway bool `json:"preferredGateway"`
}

// PartitionStatus describes the replicas of one partition.
type PartitionStatus struct {
	Partition int      `json:"partition"`
	Replicas  []string `json:"replicas"`
	Health    Health   `json:"health"`
	// AliveCount counts the replicas that answered. CurrentCount counts those that
	// accept appends, are intact, and durably hold every commit before the request.
	AliveCount   int `json:"aliveCount"`
	CurrentCount int `json:"currentCount"`
	// Learner is the node that a replica is being moved to, if any.
	Learner string `json:"learner,omitempty"`
}

// SinglePointOfFailure is a zone or a machine that a majority of the voters, or of a partition's replicas, needs.
// It affects Status.Health only while the cluster has the running nodes to end that.
type SinglePointOfFailure struct {
	Zone string `json:"zone"`
	// Machine is empty for a whole zone.
	Machine        string `json:"machine,omitempty"`
	StopsSequencer bool   `json:"stopsSequencer"`
	// PartitionCount counts the partitions that would lose their quorum.
	PartitionCount int    `json:"partitionCount"`
	Description    string `json:"description"`
	Action         string `json:"action"`
}

// HotTag is a frequently appended tag on the answering gateway.
type HotTag struct {
	Tag              string  `json:"tag"`
	AppendsPerSecond float64 `json:"appendsPerSecond"`
}

// Problem names a fault and the operator action that resolves it.
type Problem struct {
	// Node is the peer address of the node that has the problem, if it is one node.
	Node string `json:"node,omitempty"`
	// Decider is set for a stalled decider. Such a problem does not affect Status.Health.
	Decider     string `json:"decider,omitempty"`
	Description string `json:"description"`
	Action      string `json:"action"`
}
