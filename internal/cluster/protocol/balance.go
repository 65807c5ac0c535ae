package protocol

import "time"

// This file holds the messages of package balance. They are advisory: a lost or
// outdated one can only leave clients or the leadership where they are slower.

// FullUtilization is the Utilization of a process that keeps all its cores busy.
const FullUtilization Utilization = 1000

// Utilization is processor time, in thousandths of what a node's cores offer.
type Utilization int64

// LoadProbe asks for a LoadReport. The leader sends it to the preferred
// gateways, and each voter to the other voters.
type LoadProbe struct {
	// SentAt is when the probe was due, on the sender's clock.
	SentAt time.Duration
	// Gateways is set by the leader. It lists the preferred gateways that answer and are ready, or some of many, and all slow ones.
	Gateways []GatewayLoad
}

// GatewayLoad is the state of one gateway, including the effect of planned moves.
type GatewayLoad struct {
	Node        NodeID
	Utilization Utilization
	// ClientCount counts the clients that follow advice.
	ClientCount uint32
	// IsSlow is set while the gateway answers much later than the others.
	IsSlow bool
}

// LoadReport answers the LoadProbe that was sent at ProbeSentAt.
type LoadReport struct {
	ProbeSentAt            time.Duration
	Utilization            Utilization
	CoreCount, ClientCount uint32
	IsReady                bool
	// Clients are some of the clients that may move, heaviest first.
	Clients []ClientLoad
	// QuorumDelay is the round trip within which a majority of the voters answers
	// the sender. It is meaningful only if CanLead is set.
	QuorumDelay time.Duration
	CanLead     bool
	// MachineUtilization is that of the gateway's lanes or of its whole machine, whichever is higher.
	MachineUtilization Utilization
	// StallDelay is the mean time for which work had to wait until the process ran, over the round since its previous report.
	// It is estimated from a timer, and from the time that the host has taken.
	StallDelay time.Duration
}

// GetLoad returns the utilization of whichever resource limits the gateway.
func (m *LoadReport) GetLoad() Utilization {
	return max(m.Utilization, m.MachineUtilization)
}

// ClientLoad is the part of a gateway's utilization that one client causes.
type ClientLoad struct {
	ID          uint64
	Utilization Utilization
}

// ClientMoves tells a gateway which of its clients should use other gateways.
type ClientMoves struct {
	Moves []ClientMove
}

// ClientMove assigns the client with ClientID to Target.
type ClientMove struct {
	ClientID uint64
	Target   NodeID
}

// Code implements Codable.
func (m *LoadProbe) Code(c *Codec) {
	c.Varint((*int64)(&m.SentAt))
	CodeSlice(c, &m.Gateways, (*GatewayLoad).Code)
}

// Code implements Codable.
func (g *GatewayLoad) Code(c *Codec) {
	g.Node.Code(c)
	c.Varint((*int64)(&g.Utilization))
	CodeUint(c, &g.ClientCount)
	c.Bool(&g.IsSlow)
}

// Code implements Codable.
func (m *LoadReport) Code(c *Codec) {
	c.Varint((*int64)(&m.ProbeSentAt))
	c.Varint((*int64)(&m.Utilization))
	c.Varint((*int64)(&m.MachineUtilization))
	CodeUint(c, &m.ClientCount)
	CodeUint(c, &m.CoreCount)
	c.Bool(&m.IsReady, &m.CanLead)
	CodeSlice(c, &m.Clients, (*ClientLoad).Code)
	c.Varint((*int64)(&m.QuorumDelay))
	c.Varint((*int64)(&m.StallDelay))
}

// Code implements Codable.
func (l *ClientLoad) Code(c *Codec) {
	c.Uvarint(&l.ID)
	c.Varint((*int64)(&l.Utilization))
}

// Code implements Codable.
func (m *ClientMoves) Code(c *Codec) {
	CodeSlice(c, &m.Moves, (*ClientMove).Code)
}

// Code implements Codable.
func (m *ClientMove) Code(c *Codec) {
	c.Uvarint(&m.ClientID)
	m.Target.Code(c)
}
