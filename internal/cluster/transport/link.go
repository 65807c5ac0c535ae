package transport

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/peerhealth"
)

const (
	// maxQueuedBytes bounds a link's queue. Further messages are dropped.
	maxQueuedBytes = 32 << 20
	// A queue below minReplyQueueBytes takes any reply, so that a stalled peer cannot stop the reads of others.
	minReplyQueueBytes = 4 << 20
	// The delay after a failed dial doubles from minRedialDelay to maxRedialDelay.
	minRedialDelay = 10 * time.Millisecond
	maxRedialDelay = 160 * time.Millisecond
	// writeTimeout bounds the write of one frame to a peer that still sends keepalives.
	writeTimeout = 30 * time.Second
)

type linkKey struct {
	peer  protocol.NodeID
	class trafficClass
	// seedAddress, in classSeed only, is one of the addresses of the name peer.
	seedAddress string
}

// link queues and sends the messages of one class to one peer.
type link struct {
	linkKey
	transport *Transport
	wakeup    chan struct{}

	// queue and queuedBytes are guarded by transport.mutex.
	queue       []envelope
	queuedBytes int

	// The remaining fields belong to the link's goroutine.
	// dialed is the connection that the link opened, or nil.
	dialed       *connection
	dialFailures peerhealth.Backoff
	buffer       []byte
	scratch      []byte
}

func (l *link) runSender() {
	defer l.closeConnection()
	idleTicker := time.NewTicker(IdleTimeout)
	defer idleTicker.Stop()
	var pending []envelope
	isIdle := false
	for {
		select {
		case <-l.wakeup:
			isIdle = false
			pending = l.swapQueue(pending)
			l.sendMessages(pending)
			clear(pending)
		case <-idleTicker.C:
			// The peer may be sending on the connection.
			if l.dialed.isAlive() && l.dialed.hasReceived.Swap(false) {
				isIdle = false
			} else if isIdle && l.unregisterLink() {
				return
			} else {
				isIdle = true
			}
		case <-l.transport.ctx.Done():
			return
		}
	}
}

func (l *link) swapQueue(sent []envelope) []envelope {
	l.transport.mutex.Lock()
	defer l.transport.mutex.Unlock()
	queued := l.queue
	l.queue, l.queuedBytes = sent[:0], 0
	return queued
}

func (l *link) unregisterLink() bool {
	l.transport.mutex.Lock()
	defer l.transport.mutex.Unlock()
	if len(l.queue) > 0 {
		return false
	}
	delete(l.transport.links, l.linkKey)
	return true
}

func (l *link) sendMessages(pending []envelope) {
	if l.class == classSeed && l.seedAddress == "" {
		l.forwardToSeedAddresses(pending)
		return
	}
	statistics := &l.transport.Statistics
	for len(pending) > 0 {
		c := l.getConnection()
		if c == nil {
			break
		}
		label, err := c.getFrameLabel()
		if err != nil {
			c.cancel()
			break
		}
		var messageCount int
		l.buffer, messageCount = encodeFrame(l.buffer, label, pending)
		// A copy is then about as large as the compressed log that it fills, on one host too.
		if c.isCompressed || l.class == classBulk && l.transport.config.TLS == nil {
			l.buffer = compressFrame(l.buffer, &l.scratch)
		}
		if err := c.sendFrame(l.buffer); err != nil {
			c.cancel()
			break
		}
		l.releaseEnvelopes(pending[:messageCount])
		pending = pending[messageCount:]
		statistics.SentFrames.Add(1)
		statistics.SentMessages.Add(uint64(messageCount))
		statistics.SentBytes.Add(uint64(len(l.buffer)))
	}
	l.releaseEnvelopes(pending)
	statistics.DroppedMessages.Add(uint64(len(pending)))
	if cap(l.buffer) > maxRetainedBufferBytes {
		l.buffer, l.scratch = nil, nil
	}
}

// releaseEnvelopes frees messages that have been sent or dropped, without waiting for the rest of their queue.
func (l *link) releaseEnvelopes(finished []envelope) {
	for index := range finished {
		if byteCount := finished[index].chargedBytes; byteCount > 0 {
			l.transport.config.ReplyMemory.AddBytes(-int64(byteCount))
		}
	}
	clear(finished)
}

// getConnection returns a live connection, or nil after a failed dial. Replies use the connection that the
// peer dialed, so that TCP's acknowledgments ride on them and need no packets of their own. If both
// nodes have dialed, as voters do when they start together, both use the connection of the one with the lower ID.
func (l *link) getConnection() *connection {
	t := l.transport
	if l.class == classControl && (l.peer < t.config.Node || !l.dialed.isAlive()) {
		if accepted, found := t.accepted.Load(l.peer); found && accepted.(*connection).isAlive() {
			return accepted.(*connection)
		}
	}
	if l.dialed.isAlive() {
		return l.dialed
	}
	dialed, err := t.dialPeer(t.ctx, l.linkKey)
	if l.dialed = dialed; err != nil {
		t.config.Logger.Debug("cannot connect to peer", "peer", l.peer, "error", err)
		t.sleepUnlessClosed(l.dialFailures.IncreaseDelay(minRedialDelay, maxRedialDelay))
		return nil
	}
	l.dialFailures = 0
	// The next message finds the connection closed and dials again, so the cause does not matter.
	t.goroutines.Go(func() { _ = dialed.receiveFrames() })
	return dialed
}

func (l *link) closeConnection() {
	if l.dialed != nil {
		l.dialed.cancel()
	}
}
