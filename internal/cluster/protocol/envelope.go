package protocol

// Envelope carries messages on one hop of a path through Router: to it, or from it to their destinations.
type Envelope struct {
	Router NodeID
	Parts  []Part
}

// Part is one message of an Envelope. The Via of its addresses is empty.
type Part struct {
	From, To Address
	Message  Message
}

// UseRouter tells a lane that the leader has no capacity for another direct peer.
type UseRouter struct {
	// LaneCount is the number of lanes that have recently been told so.
	LaneCount uint64
}

// Code implements Codable.
func (m *UseRouter) Code(c *Codec) { c.Uvarint(&m.LaneCount) }

// Code implements Codable. Consecutive requests with the same block encode it once.
func (m *Envelope) Code(c *Codec) {
	m.Router.Code(c)
	var previous *EpochRequest
	CodeSlice(c, &m.Parts, func(part *Part, c *Codec) {
		part.From.Code(c)
		part.To.Code(c)
		message, sharesBlock := part.Message, false
		if request, isRequest := message.(*EpochRequest); isRequest && previous != nil && request.hasBlockOf(previous) {
			withoutBlock := *request
			withoutBlock.Block, message, sharesBlock = nil, &withoutBlock, true
		}
		c.Bool(&sharesBlock)
		if codeNestedMessage(c, &message); c.decoding {
			part.Message = message
		}
		request, _ := part.Message.(*EpochRequest)
		if c.decoding && sharesBlock {
			if c.Require(request != nil && previous != nil); !c.input.failed {
				request.Block = previous.Block
			}
		}
		previous = request
	})
}

func (m *EpochRequest) hasBlockOf(other *EpochRequest) bool {
	return len(m.Block) > 0 && len(m.Block) == len(other.Block) && &m.Block[0] == &other.Block[0]
}

// codeNestedMessage refuses to decode an Envelope, so the depth of the decoder's recursion is bounded.
func codeNestedMessage(c *Codec, message *Message) {
	var kind byte
	if !c.decoding {
		kind = getMessageKind(*message)
	}
	if c.codeByte(&kind); c.decoding {
		if c.Require(kind != envelopeKind && messageConstructors[kind] != nil); c.input.failed {
			return
		}
		*message = messageConstructors[kind]()
	}
	(*message).(Codable).Code(c)
}
