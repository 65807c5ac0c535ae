package replica

import (
	"cmp"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// A long copy at full speed saturates the disk that prepares wait for. While
// clients append, it therefore gains on the head by only pacedBytesPerSecond.
// journal/catch-up.md has the measurements.

const (
	// The cluster is idle while it commits fewer than idleCommitsPerSecond positions.
	idleCommitsPerSecond = 1000
	loadSampleInterval   = 100 * time.Millisecond
	// maxOutstandingReplies, times Config.MaxTransferBytes, bounds the bytes that
	// the partitions of one transferClass wait for, unless the cluster is idle.
	maxOutstandingReplies     = 8
	maxIdleOutstandingReplies = 24
	pacedBytesPerSecond       = 32 << 20
	// maxUnpacedLag is the distance from the head, in positions, from which even a
	// full replica is paced. It covers a restart or a pause of several seconds at peak.
	maxUnpacedLag = 4 << 20
)

// copyPacer spaces the copy requests of a node.
type copyPacer struct {
	sampledAt        time.Duration
	sampledHead      uint64
	commitsPerSecond float64
	nextCopyAt       time.Duration
}

// copySize describes the latest reply to a partition's copy.
type copySize struct {
	byteCount     int
	positionCount uint64
}

func (c *copyPacer) sampleLoad(now time.Duration, head uint64) {
	if elapsed := now - c.sampledAt; elapsed >= loadSampleInterval {
		c.commitsPerSecond = float64(head-cmp.Or(c.sampledHead, head)) / elapsed.Seconds()
		c.sampledAt, c.sampledHead = now, head
	}
}

func (c *copyPacer) isIdle() bool { return c.commitsPerSecond < idleCommitsPerSecond }

func (r *Replica) getMaxOutstandingBytes() int {
	if r.copyPacer.isIdle() {
		return maxIdleOutstandingReplies * r.config.MaxTransferBytes
	}
	return maxOutstandingReplies * r.config.MaxTransferBytes
}

// admitCopy reports whether p may request a copy now, and if so charges for it.
// The rate includes the growth of the copied partitions, so every copy ends.
func (r *Replica) admitCopy(p *partition) bool {
	pacer := &r.copyPacer
	if pacer.isIdle() || p.isReplica && r.feed.head < p.listed+maxUnpacedLag {
		return true
	}
	if r.now < pacer.nextCopyAt {
		return false
	}
	bytesPerSecond := float64(pacedBytesPerSecond)
	for _, copied := range r.hosted {
		if size := copied.transfer.lastCopy; copied.needsCopy() && size.positionCount > 0 {
			bytesPerSecond += pacer.commitsPerSecond * float64(size.byteCount) / float64(size.positionCount)
		}
	}
	pause := time.Duration(float64(p.transfer.lastCopy.byteCount) / bytesPerSecond * float64(time.Second))
	pacer.nextCopyAt = max(pacer.nextCopyAt, r.now-machine.TickInterval) + pause
	return true
}
