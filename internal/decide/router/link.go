package router

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The fields of tagstorev1.CommandBatch and GatewayFrame that are encoded or decoded one element at a time.
const commandsField, repliesField, batchesField protowire.Number = 1, 2, 4

// payloadBuffers has empty *tagstorev1.RelayedBatch values whose payloads have capacity.
var payloadBuffers = sync.Pool{New: func() any { return new(tagstorev1.RelayedBatch) }}

// ReleaseFrame lets routers reuse the memory of an OutgoingFrame that the host has sent. It is optional, and safe for concurrent use.
func ReleaseFrame(frame *tagstorev1.MemberFrame) {
	for _, batch := range frame.Batches {
		batch.Payload = batch.Payload[:0]
		payloadBuffers.Put(batch)
	}
}

// link is another member, as reached through one relay. It ends with either member's session there.
type link struct {
	session                 *session
	peerSessionID, memberID uint64
	// id is the same at both ends.
	id uint32
	// hasEnded is also read by the executor's goroutine.
	hasEnded      atomic.Bool
	isPeerLeaving bool
	// payloads are encoded CommandBatch messages for the next frame.
	payloads []*tagstorev1.RelayedBatch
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
	if len(l.payloads) == 0 || len(l.payloads[len(l.payloads)-1].Payload) >= tagstorev1.RoutingFrameBytes {
		l.payloads = append(l.payloads, payloadBuffers.Get().(*tagstorev1.RelayedBatch))
	}
	batch := l.payloads[len(l.payloads)-1]
	payload, size := batch.Payload, message.SizeVT()
	if field != 0 {
		payload = protowire.AppendVarint(protowire.AppendTag(payload, field, protowire.BytesType), uint64(size))
	}
	payload = slices.Grow(payload, size)[:len(payload)+size]
	// The encoder fills the end of its buffer.
	if _, err := message.MarshalToSizedBufferVT(payload); err != nil {
		panic(err)
	}
	batch.SessionId, batch.Payload = l.peerSessionID, payload
	return size
}
