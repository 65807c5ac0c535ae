// Package pacing has the timing that both sides of a Routing session follow: when to send a frame, and when to end the session.
package pacing

import (
	"math"
	"time"
)

// The timing of a Routing session, on both of its sides.
const (
	HeartbeatInterval = 100 * time.Millisecond
	// DormantTickCount multiplies that interval for a group without commands.
	DormantTickCount = 20
	// A busy session waits from minFrameInterval to MaxFrameInterval between two frames.
	minFrameInterval, MaxFrameInterval = 2 * time.Millisecond, 5 * time.Millisecond
	// frameSpacing is the mean time between the frames of a group, in one direction of one relay.
	// On a small machine, a frame takes about half of that in processor time.
	frameSpacing = 380 * time.Microsecond
)

// GetFrameInterval returns the interval of a busy session that is one of sessionCount in its direction at its relay.
// The round trip to a relay on a slow machine grows with its frames, so it then gets fewer.
func GetFrameInterval(sessionCount int, roundTrip time.Duration) time.Duration {
	return min(max(time.Duration(sessionCount)*frameSpacing, minFrameInterval, roundTrip), MaxFrameInterval)
}

// busyMessageCount commands, replies or batches in one interval make a session busy.
const busyMessageCount = 2

// FramePacer lets one side of a session send at once, unless the session is busy. Its next frame then
// waits for its end. Frames cost processor time, and waiting saves some only if they fill up.
type FramePacer struct {
	intervalEnd  time.Duration
	messageCount int
}

// GetNextFrameTime returns the earliest time of the next frame.
func (p *FramePacer) GetNextFrameTime() time.Duration {
	if p.messageCount < busyMessageCount {
		return math.MinInt64
	}
	return p.intervalEnd
}

// RecordFrame takes a frame that was sent at now. It starts an interval, unless one is running.
func (p *FramePacer) RecordFrame(now, interval time.Duration, messageCount int) {
	if now >= p.intervalEnd {
		*p = FramePacer{intervalEnd: now + interval}
	}
	p.messageCount += messageCount
}
