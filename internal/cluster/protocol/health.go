package protocol

import "github.com/wildgate/tagstore/dcb"

// This file holds the messages of the health checkers. None is sent unless a
// caller waits for a health report.

// BarrierRequest asks the leader to commit a log entry. It goes to the leader,
// or to a relay's checker, which shares one request among its senders.
type BarrierRequest struct{ ID uint64 }

// Barrier answers BarrierRequest once an entry that was proposed after the
// request's arrival has committed. Every earlier commit is at or below Index and Head.
type Barrier struct {
	ID         uint64
	Leader     NodeID
	Index      uint64
	Head       uint64
	MapVersion uint64
}

// HealthPing tests the links to and from a peer, which returns it with IsReply set.
type HealthPing struct {
	ID      uint64
	IsReply bool
}

// HealthRequest asks a node for a HealthReply.
type HealthRequest struct{ ID uint64 }

// HealthReply answers HealthRequest.
type HealthReply struct {
	ID     uint64
	Report HealthReport
	// WallTime is the reporting node's clock, in microseconds since the Unix epoch.
	WallTime int64
}

// HealthReport is the result of one node's check.
type HealthReport struct {
	Node NodeID
	// Incarnation is 0 if the process has not registered.
	Incarnation uint64
	// Leader committed the check's barrier. It is empty if none did.
	Leader NodeID
	// Head is the highest position known to be committed.
	Head uint64
	// Lag is the distance from Head to the lowest durable position of a hosted partition.
	Lag     uint64
	IsReady bool
	// Writable holds the partitions for which the node's acknowledgments count.
	// Current holds those of them that are intact and durable through Head.
	Writable, Current PartitionSet
	// Unindexed holds the partitions for which the node refuses the lookups of keys and conditions. It is sent from ClusterVersion7 on.
	Unindexed PartitionSet
	// UnreachablePeers did not return a HealthPing.
	UnreachablePeers []NodeID
	// Problems do not name the node.
	Problems []HealthProblem
	// Deciders covers the members that report to this node. Only a HealthReply has it.
	Deciders []DeciderReport
	// Standby is set by the nodes of a standby that watch its source.
	Standby *StandbyReport
}

// HealthProblem is a fault of the reporting node.
type HealthProblem struct{ Description, Action string }

// NewHealthProblem drops the Node of problem, which the report implies.
func NewHealthProblem(problem dcb.Problem) HealthProblem {
	return HealthProblem{Description: problem.Description, Action: problem.Action}
}

// Code implements Codable.
func (m *BarrierRequest) Code(c *Codec) { c.Fixed64(&m.ID) }

// Code implements Codable.
func (m *Barrier) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Leader.Code(c)
	c.Uvarint(&m.Index)
	c.Uvarint(&m.Head)
	c.Uvarint(&m.MapVersion)
}

// Code implements Codable.
func (m *HealthPing) Code(c *Codec) {
	c.Fixed64(&m.ID)
	c.Bool(&m.IsReply)
}

// Code implements Codable.
func (m *HealthRequest) Code(c *Codec) { c.Fixed64(&m.ID) }

// Code implements Codable.
func (m *HealthReply) Code(c *Codec) {
	c.Fixed64(&m.ID)
	m.Report.Code(c)
	c.Varint(&m.WallTime)
}

// Code implements Codable.
func (r *HealthReport) Code(c *Codec) {
	r.Node.Code(c)
	c.Uvarint(&r.Incarnation)
	r.Leader.Code(c)
	c.Uvarint(&r.Head)
	c.Uvarint(&r.Lag)
	c.Bool(&r.IsReady)
	r.Writable.Code(c)
	r.Current.Code(c)
	CodeSlice(c, &r.UnreachablePeers, (*NodeID).Code)
	CodeSlice(c, &r.Problems, func(problem *HealthProblem, c *Codec) {
		CodeString(c, &problem.Description)
		CodeString(c, &problem.Action)
	})
	CodeSlice(c, &r.Deciders, (*DeciderReport).Code)
	CodeOptional(c, &r.Standby, (*StandbyReport).Code)
	if c.GetVersion() >= ClusterVersion7 {
		r.Unindexed.Code(c)
	}
}
