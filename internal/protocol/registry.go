package protocol

import (
	"fmt"
	"reflect"
)

// WireVersion identifies the encoding of messages. Peers exchange it in their
// handshake. Increase it when the encoding of an existing kind changes.
const WireVersion = 4

// messageConstructors is indexed by kind, the first byte of an encoded
// message. A kind is never renumbered or reused.
var messageConstructors = [256]func() Codable{
	1: construct[NotLeader],
	2: construct[LeaseRequest],
	3: construct[LeaseGrant],
	4: construct[LeaseExpired],
	5: construct[CommitBatch],
	6: construct[VerdictBatch],
	7: construct[HeadRequest],
	8: construct[HeadReply],

	16: construct[FeedRequest],
	17: construct[FeedFrame],
	18: construct[ProgressReport],

	32: construct[PrepareBatch],
	33: construct[PrepareReply],
	34: construct[LookupBatch],
	35: construct[LookupReply],

	48: construct[Register],
	49: construct[Heartbeat],
	50: construct[MapUpdate],
	51: construct[Drain],
	52: construct[Found],
	53: construct[FoundReply],
	54: construct[ClusterQuery],
	55: construct[Discover],
	56: construct[DiscoverReply],

	// Kinds 64 to 79 are for messages between sequencers.
	64: construct[RaftMessage],
	65: construct[RecoveryRequest],
	66: construct[RecoveryReply],
	67: construct[SnapshotRequest],
	68: construct[SnapshotChunk],

	// Kinds 80 to 95 are for messages between replicas.
	80: construct[FetchRequest],
	81: construct[CopyRequest],
	82: construct[TransferReply],
}

func construct[T any, P interface {
	*T
	Codable
}]() Codable {
	return P(new(T))
}

var messageKinds = func() map[reflect.Type]byte {
	kinds := map[reflect.Type]byte{}
	for kind, constructor := range messageConstructors {
		if constructor != nil {
			kinds[reflect.TypeOf(constructor())] = byte(kind)
		}
	}
	return kinds
}()

// AppendMessage appends the kind and the encoding of message to buffer. It
// panics if the type of message is not registered.
func AppendMessage(buffer []byte, message Message) []byte {
	kind, registered := messageKinds[reflect.TypeOf(message)]
	if !registered {
		panic(fmt.Sprintf("message type %T has no kind in messageConstructors", message))
	}
	return Encode(append(buffer, kind), message.(Codable))
}

// DecodeMessage decodes exactly one message. The message aliases data, which
// must not be modified or reused afterwards.
func DecodeMessage(data []byte) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("decode empty message: %w", ErrMalformedEncoding)
	}
	constructor := messageConstructors[data[0]]
	if constructor == nil {
		return nil, fmt.Errorf("decode unknown message kind %d: %w", data[0], ErrMalformedEncoding)
	}
	message := constructor()
	if err := Decode(data[1:], message); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}
