package protocol

import (
	"fmt"
	"reflect"
)

const envelopeKind = 11

// messageConstructors is indexed by kind, the first byte of an encoded
// message. A kind is never renumbered or reused.
var messageConstructors = [256]func() Codable{
	1:  newMessage[NotLeader],
	2:  newMessage[LeaseRequest],
	3:  newMessage[LeaseGrant],
	4:  newMessage[LeaseExpired],
	5:  newMessage[CommitBatch],
	6:  newMessage[VerdictBatch],
	7:  newMessage[HeadRequest],
	8:  newMessage[HeadReply],
	9:  newMessage[LockBatch],
	10: newMessage[LockNotices],

	envelopeKind: newMessage[Envelope],
	12:           newMessage[UseRouter],

	16: newMessage[FeedRequest],
	17: newMessage[FeedFrame],
	18: newMessage[ProgressReport],

	24: newMessage[BarrierRequest],
	25: newMessage[Barrier],
	26: newMessage[HealthPing],
	27: newMessage[HealthRequest],
	28: newMessage[HealthReply],

	40: newMessage[EpochRequest],
	41: newMessage[EpochReply],
	42: newMessage[EventRequest],
	43: newMessage[EventReply],

	47: newMessage[PurgeRequest],
	48: newMessage[Register],
	49: newMessage[Heartbeat],
	50: newMessage[MapUpdate],
	51: newMessage[Drain],
	52: newMessage[Bootstrap],
	53: newMessage[BootstrapReply],
	54: newMessage[ClusterQuery],
	55: newMessage[Discover],
	56: newMessage[DiscoverReply],
	57: newMessage[LoadProbe],
	58: newMessage[LoadReport],
	59: newMessage[ClientMoves],
	60: newMessage[RestoreChange],
	63: newMessage[VersionRaise],

	// Kinds 64 to 79 are for messages between sequencers.
	64: newMessage[RaftMessage],
	65: newMessage[RecoveryRequest],
	66: newMessage[RecoveryReply],
	67: newMessage[SnapshotRequest],
	68: newMessage[SnapshotChunk],

	// Kinds 80 to 95 are for messages between replicas.
	84: newMessage[SpanRequest],
	85: newMessage[SpanReply],
}

func newMessage[T any, P interface {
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

// AppendMessage is AppendMessageAt for the highest supported version.
func AppendMessage(buffer []byte, message Message) []byte {
	return AppendMessageAt(buffer, SupportedVersions.Max, message)
}

// AppendMessageAt appends the kind of message and its encoding at version to
// buffer. It panics if the type of message is not registered.
func AppendMessageAt(buffer []byte, version ClusterVersion, message Message) []byte {
	return EncodeAt(append(buffer, getMessageKind(message)), version, message.(Codable))
}

func getMessageKind(message Message) byte {
	kind, registered := messageKinds[reflect.TypeOf(message)]
	if !registered {
		panic(fmt.Sprintf("message type %T has no kind in messageConstructors", message))
	}
	return kind
}

// DecodeMessage is DecodeMessageAt for the highest supported version.
func DecodeMessage(data []byte) (Message, error) { return DecodeMessageAt(data, SupportedVersions.Max) }

// DecodeMessageAt decodes exactly one message. The message aliases data, which
// must not be modified or reused afterwards.
func DecodeMessageAt(data []byte, version ClusterVersion) (Message, error) {
	if len(data) == 0 {
		return nil, fmt.Errorf("decode empty message: %w", ErrMalformedEncoding)
	}
	constructor := messageConstructors[data[0]]
	if constructor == nil {
		return nil, fmt.Errorf("decode unknown message kind %d: %w", data[0], ErrMalformedEncoding)
	}
	message := constructor()
	if err := decodeAt(data[1:], version, message); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}
