package protocol

// This file holds the messages that carry a gateway's exchange with the
// sequencer through a relay, which is a follower or the membership agent of another node.

// UseRelay tells a gateway lane that the leader has no room for another direct peer.
type UseRelay struct {
	// Follower, if set, is the voter that relays for the lane. The leader names itself for the direct path.
	Follower NodeID
}

// RelayedMessage is a request from, or a reply to, the lane Gateway.
type RelayedMessage struct {
	Gateway Address
	// Message is one of those in commit.go and lock.go, or a PurgeRequest.
	Message Message
}

// RelayRequests carries requests for the voter Sequencer: one from a lane to its
// relay, and those of many lanes from there on.
type RelayRequests struct {
	Sequencer NodeID
	Messages  []RelayedMessage
}

// RelayReplies carries the replies of the voter Sequencer on the way back.
type RelayReplies struct {
	Sequencer NodeID
	// IsFull states that the leader still has no room for another direct peer.
	IsFull   bool
	Messages []RelayedMessage
}

// Code implements Codable.
func (m *UseRelay) Code(c *Codec) { m.Follower.Code(c) }

// Code implements Codable.
func (m *RelayedMessage) Code(c *Codec) {
	m.Gateway.Code(c)
	var kind byte
	if !c.decoding {
		kind = getMessageKind(m.Message)
	}
	c.codeByte(&kind)
	if c.decoding {
		if c.Require(0 < kind && kind <= maxRelayedKind || kind == getMessageKind((*PurgeRequest)(nil))); c.input.failed {
			return
		}
		m.Message = messageConstructors[kind]()
	}
	m.Message.(Codable).Code(c)
}

// Code implements Codable.
func (m *RelayRequests) Code(c *Codec) {
	m.Sequencer.Code(c)
	CodeSlice(c, &m.Messages, (*RelayedMessage).Code)
}

// Code implements Codable.
func (m *RelayReplies) Code(c *Codec) {
	m.Sequencer.Code(c)
	c.Bool(&m.IsFull)
	CodeSlice(c, &m.Messages, (*RelayedMessage).Code)
}
