package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// minPayloadCapacity holds a command and a reply.
const minPayloadCapacity = 512

// The fields of tagstorev1.CommandBatch that are encoded and decoded one element at a time.
const commandsField, repliesField protowire.Number = 1, 2

// link is another member, as reached through one relay. It ends with either member's session there.
type link struct {
	session                 *session
	peerSessionID, memberID uint64
	// id is the same at both ends.
	id uint32
	// hasEnded is also read by the executor's goroutine.
	hasEnded atomic.Bool
	// payloads are encoded CommandBatch messages for the next frame, and trials has some of their commands.
	payloads [][]byte
	trials   trialQueue
	// lastPayloadBytes predicts the size of the next payload.
	lastPayloadBytes int
}

func newLink(s *session, peer *tagstorev1.PeerSession) *link {
	name := binary.LittleEndian.AppendUint64(nil, s.gateway.Id)
	name = binary.AppendUvarint(binary.AppendUvarint(name, min(s.remoteID, peer.SessionId)), max(s.remoteID, peer.SessionId))
	return &link{session: s, peerSessionID: peer.SessionId, memberID: peer.MemberId, id: uint32(xxhash.Sum64(name)) | 1}
}

func (s *session) findLink(peerSessionID uint64) *link {
	if index, exists := slices.BinarySearchFunc(s.links, peerSessionID, func(l *link, id uint64) int { return cmp.Compare(l.peerSessionID, id) }); exists {
		return s.links[index]
	}
	return nil
}

// encodable is a generated message that has no field which can fail to encode.
type encodable interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// enqueueMessage adds message to field of the next batch or, if field is 0, merges it into that batch. It returns its size.
func (l *link) enqueueMessage(field protowire.Number, message encodable) int {
	l.session.messageCount++
	if len(l.payloads) == 0 {
		l.session.busyLinks = append(l.session.busyLinks, l)
	}
	if len(l.payloads) == 0 || len(l.payloads[len(l.payloads)-1]) >= tagstorev1.RoutingFrameBytes {
		l.payloads = append(l.payloads, make([]byte, 0, max(minPayloadCapacity, l.lastPayloadBytes*5/4)))
	}
	payload, size := l.payloads[len(l.payloads)-1], message.SizeVT()
	if field != 0 {
		payload = protowire.AppendVarint(protowire.AppendTag(payload, field, protowire.BytesType), uint64(size))
	}
	payload = slices.Grow(payload, size)[:len(payload)+size]
	// The encoder fills the end of its buffer.
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		panic(err)
	}
	l.payloads[len(l.payloads)-1] = payload
	return size
}
