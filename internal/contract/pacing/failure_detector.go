package pacing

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
