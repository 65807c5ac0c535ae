package transport

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxQueuedBytes bounds a link's queue. Further messages are dropped.
	maxQueuedBytes = 32 << 20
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

// link is the sending end of one connection.
type link struct {
	linkKey
	transport *Transport
	wakeup    chan struct{}

	// queue and queuedBytes are guarded by transport.mutex.
	queue       []envelope
	queuedBytes int

	// The remaining fields belong to the link's goroutine.
	connection  *outboundConnection
	redialDelay time.Duration
	buffer      []byte
	scratch     []byte
}

func (l *link) runSender() {
	defer l.closeConnection()
	idleTicker := time.NewTicker(idleTimeout)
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
			if isIdle && l.unregisterLink() {
				return
			}
			isIdle = true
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
	for len(pending) > 0 && l.ensureConnection() {
		var messageCount int
		l.buffer, messageCount = encodeFrame(l.buffer, l.transport.clusterID.Load(), pending)
		if l.connection.isCompressed {
			l.buffer = compressFrame(l.buffer, &l.scratch)
		}
		l.connection.setAwaitsKeepalive(true)
		_ = l.connection.SetWriteDeadline(time.Now().Add(writeTimeout)) // Write reports a closed socket.
		if _, err := l.connection.Write(l.buffer); err != nil {
			l.closeConnection()
			break
		}
		pending = pending[messageCount:]
		statistics.SentFrames.Add(1)
		statistics.SentMessages.Add(uint64(messageCount))
		statistics.SentBytes.Add(uint64(len(l.buffer)))
	}
	statistics.DroppedMessages.Add(uint64(len(pending)))
	if cap(l.buffer) > maxRetainedBufferBytes {
		l.buffer, l.scratch = nil, nil
	}
}

func (l *link) ensureConnection() bool {
	if l.connection != nil && l.connection.ctx.Err() == nil {
		return true
	}
	var err error
	if l.connection, err = l.transport.dialPeer(l.linkKey); err != nil {
		l.transport.config.Logger.Debug("cannot connect to peer", "peer", l.peer, "error", err)
		l.redialDelay = min(max(2*l.redialDelay, minRedialDelay), maxRedialDelay)
		l.transport.sleepUnlessClosed(l.redialDelay)
		return false
	}
	l.redialDelay = 0
	l.transport.goroutines.Go(l.connection.watchKeepalives)
	return true
}

func (l *link) closeConnection() {
	if l.connection != nil {
		l.connection.cancel()
		l.connection = nil
	}
}
