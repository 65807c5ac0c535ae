package tagstorev1

import (
	"fmt"
	"math"
	"slices"
	"time"
)

// The timing of a Routing session, on both of its sides.
const (
	RoutingHeartbeatInterval = 100 * time.Millisecond
	// DormantTickCount multiplies that interval for a group without commands.
	DormantTickCount = 20
	// A busy session waits from minFrameInterval to MaxFrameInterval between two frames.
	minFrameInterval, MaxFrameInterval = 2 * time.Millisecond, 5 * time.Millisecond
	// frameSpacing is the mean time between the frames of a group, in one direction of one relay.
	// On a small machine, a frame takes about half of that in processor time.
	frameSpacing = 380 * time.Microsecond
)

// The sizes of Routing messages.
const (
	// SlotCount is the length of RoutingTable.Slots.
	SlotCount = 1 << 10
	// MaxRelayCount bounds RoutingTable.Relays.
	MaxRelayCount = 64
	// MaxRouteSampleCount bounds MemberReport.Samples. With that many, one round of reports gives each owner's rate within 10%.
	MaxRouteSampleCount = 128
	// MaxSnapshotBytes bounds the data of all of MemberReport.Snapshots.
	MaxSnapshotBytes = 1 << 20
	// RoutingFrameBytes is the payload size from which further batches go into another frame.
	RoutingFrameBytes = 1 << 20
)

// GetRelayColumnCount returns the number of columns in the grid of relayCount active relays.
func GetRelayColumnCount(relayCount int) int {
	if relayCount >= 4 && relayCount%2 == 0 {
		return 2
	}
	return 1
}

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

// Validate reports whether every index in t is in range. t may be nil.
func (t *RoutingTable) Validate() error {
	if t == nil {
		return nil
	}
	ownerCount, slotCount := len(t.Owners), min(len(t.Owners), 1)*SlotCount
	switch {
	case ownerCount > SlotCount || len(t.Slots) != slotCount:
		return fmt.Errorf("table has %d owners and %d slots; expected at most %d and %d", ownerCount, len(t.Slots), SlotCount, slotCount)
	case ownerCount > 0 && slices.Max(t.Slots) >= uint32(ownerCount):
		return fmt.Errorf("table.slots has index %d; expected less than the owner count %d", slices.Max(t.Slots), ownerCount)
	case len(t.Relays) > MaxRelayCount || t.ActiveRelayCount > uint32(len(t.Relays)):
		return fmt.Errorf("table has %d relays and active_relay_count %d; expected at most %d of each, and no more active than listed",
			len(t.Relays), t.ActiveRelayCount, MaxRelayCount)
	}
	return nil
}

const (
	// An unresponsive session ends after minHeartbeatLimit to maxHeartbeatLimit heartbeats.
	minHeartbeatLimit, maxHeartbeatLimit = 4, 30
	// A frame after lateHeartbeatCount heartbeats adds 2 to the limit. Every slackDecayTicks take 1 off.
	lateHeartbeatCount = 3
	slackDecayTicks    = 5
)

// FailureDetector tells one side of a group's sessions when to end an unresponsive one. It counts the
// observer's own heartbeats, not elapsed time, so that an observer that was paused ends no healthy session.
// It waits longer while frames are late: in an overload, resends and new owners would only add to the load.
type FailureDetector struct {
	// slack is in units of 1/slackDecayTicks heartbeats.
	slack  int
	isLate bool
}

// RecordDelay takes the heartbeats that a session has missed when a frame arrives, or when it times out.
func (d *FailureDetector) RecordDelay(missedHeartbeats int) {
	d.isLate = d.isLate || missedHeartbeats >= lateHeartbeatCount
}

// Tick runs once per heartbeat. It returns the number of heartbeats that a session may have missed.
func (d *FailureDetector) Tick() int {
	if d.slack = max(d.slack-1, 0); d.isLate {
		d.slack, d.isLate = min(d.slack+2*slackDecayTicks, (maxHeartbeatLimit-minHeartbeatLimit)*slackDecayTicks), false
	}
	return minHeartbeatLimit + d.slack/slackDecayTicks
}
