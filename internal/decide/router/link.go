package router

import (
	"cmp"
	"errors"
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// minPayloadCapacity holds a few commands.
const minPayloadCapacity = 512

var errOriginLeft = errors.New("the link to the process that forwarded the command has ended")

// link is another member, as reached through one relay. It ends with either member's session there.
type link struct {
	session                 *session
	peerSessionID, memberID uint64
	hasEnded                bool
	// movedVersion is the table version of the last REPLY_KIND_MOVED. Commands carry at least that, so none is returned twice for it.
	movedVersion uint64
	trials       trialQueue
	// payloads are encoded CommandBatch messages for the next frame.
	payloads [][]byte
	// lastPayloadBytes predicts the size of the next payload.
	lastPayloadBytes int
	// unansweredCount commands of unansweredBytes await a reply.
	unansweredCount, unansweredBytes int
	// queue has the commands that exceed the link's window. Only the elements of Router.ownerLinks have any.
	queue []*decide.Command
}

func (s *session) findLink(peerSessionID uint64) *link {
	if index, exists := slices.BinarySearchFunc(s.links, peerSessionID, func(l *link, id uint64) int { return cmp.Compare(l.peerSessionID, id) }); exists {
		return s.links[index]
	}
	return nil
}

// endLinks ends the links of s that isEnded accepts, and routes their commands again.
func (r *Router) endLinks(s *session, isEnded func(*link) bool) {
	if !slices.ContainsFunc(s.links, isEnded) {
		// Sessions fail at every tick of an outage, which must not cost time for each waiting command.
		return
	}
	s.links = slices.DeleteFunc(s.links, func(l *link) bool {
		if l.hasEnded = isEnded(l); l.hasEnded {
			r.handover.repeatRelease(l.memberID)
		}
		return l.hasEnded
	})
	s.busyLinks = slices.DeleteFunc(s.busyLinks, func(l *link) bool { return l.hasEnded })
	r.updateOwnerLinks(r.forwards.takeLostCommands(), false)
}

func (l *link) takePayloads() [][]byte {
	payloads := l.payloads
	l.payloads, l.lastPayloadBytes = nil, len(payloads[0])
	return payloads
}

// batchEncoder appends single messages to payloads without allocating.
type batchEncoder struct {
	command  tagstorev1.RoutedCommand
	reply    tagstorev1.RoutedReply
	commands [1]*tagstorev1.RoutedCommand
	replies  [1]*tagstorev1.RoutedReply
	batch    tagstorev1.CommandBatch
}

// enqueueCommand encodes e.command, and returns its size.
func (e *batchEncoder) enqueueCommand(l *link) int {
	e.commands[0], e.batch.Commands, e.batch.Replies = &e.command, e.commands[:], nil
	return e.enqueueBatch(l)
}

// enqueueReply encodes e.reply.
func (e *batchEncoder) enqueueReply(l *link) {
	e.replies[0], e.batch.Commands, e.batch.Replies = &e.reply, nil, e.replies[:]
	e.enqueueBatch(l)
}

func (e *batchEncoder) enqueueRelease(l *link, releasedVersion uint64, snapshots []*tagstorev1.StateSnapshot) {
	e.batch = tagstorev1.CommandBatch{ReleasedVersion: releasedVersion, Snapshots: snapshots}
	e.enqueueBatch(l)
	e.batch = tagstorev1.CommandBatch{}
}

func (e *batchEncoder) enqueueBatch(l *link) int {
	l.session.messageCount++
	if len(l.payloads) == 0 {
		l.session.busyLinks = append(l.session.busyLinks, l)
	}
	if len(l.payloads) == 0 || len(l.payloads[len(l.payloads)-1]) >= tagstorev1.RoutingFrameBytes {
		l.payloads = append(l.payloads, make([]byte, 0, max(minPayloadCapacity, l.lastPayloadBytes*5/4)))
	}
	payload, size := &l.payloads[len(l.payloads)-1], e.batch.SizeVT()
	*payload = slices.Grow(*payload, size)[:len(*payload)+size]
	// The encoder fills the end of its buffer.
	if _, err := e.batch.MarshalToSizedBufferVT(*payload); err != nil {
		panic(err) // A CommandBatch has no field that can fail to encode.
	}
	return size
}
