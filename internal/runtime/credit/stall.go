package credit

import "time"

// A wait of minStallDuration without any result is a stall. It excuses a backlog for at most maxRecoveryDuration after its end.
const minStallDuration, maxRecoveryDuration = 500 * time.Millisecond, slowdownDuration

// StallDetector tells the owner of a queue that its delay is due to an outage, and so is no reason to refuse calls. It has no clock.
type StallDetector struct{ recordedAt, waitDuration, recoveredAt time.Duration }

// RecordState takes whether anything has been waiting, without a result, since the previous call. Time beyond
// maxSampleDuration is taken for a pause of the process, which may have results that it has not seen.
func (d *StallDetector) RecordState(now time.Duration, isWaiting bool) {
	if d.recordedAt, d.waitDuration = now, d.waitDuration+min(now-d.recordedAt, maxSampleDuration); !isWaiting {
		d.waitDuration = 0
	} else if d.waitDuration >= minStallDuration {
		d.recoveredAt = max(d.recoveredAt, now+min(d.waitDuration, maxRecoveryDuration))
	}
}

// ExcusesBacklog reports true during a stall, and afterwards for as long as it has lasted.
func (d *StallDetector) ExcusesBacklog(now time.Duration) bool { return now < d.recoveredAt }
