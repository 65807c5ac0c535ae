package dcb

// Status describes the cluster as one node sees it.
type Status struct {
	ClusterID string `json:"clusterId"`
	// Node is the peer address of the node that answered.
	Node    string `json:"node"`
	Version string `json:"version"`
	// Ready is true when every role of the answering node has caught up.
	Ready      bool              `json:"ready"`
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
}

// NodeStatus describes one member of the cluster.
type NodeStatus struct {
	PeerAddress string   `json:"peerAddress"`
	GRPCAddress string   `json:"grpcAddress"`
	HTTPAddress string   `json:"httpAddress"`
	Zone        string   `json:"zone"`
	Machine     string   `json:"machine"`
	Roles       []string `json:"roles"`
	Alive       bool     `json:"alive"`
	Voter       bool     `json:"voter"`
	Draining    bool     `json:"draining"`
	// PreferredGateway marks the bounded set of gateways that clients use.
	PreferredGateway bool `json:"preferredGateway"`
}

// PartitionStatus describes the replicas of one partition.
type PartitionStatus struct {
	Partition  int      `json:"partition"`
	Replicas   []string `json:"replicas"`
	AliveCount int      `json:"aliveCount"`
	// Learner is the node that a replica is being moved to, if any.
	Learner string `json:"learner,omitempty"`
}

// HotTag is a frequently appended tag on the answering gateway.
type HotTag struct {
	Tag              string  `json:"tag"`
	AppendsPerSecond float64 `json:"appendsPerSecond"`
}

// Problem names a fault and the operator action that resolves it.
type Problem struct {
	Description string `json:"description"`
	Action      string `json:"action"`
}
