package sequencer

import "time"

// A position and a timestamp identify an event in all histories, unless two commit that position at equal
// readings of their clocks: see journal/bug-timestamp-repeats-after-restore.md. While the clock is behind the last
// timestamp, each history gives one constant to all its commits. That constant is odd, and readings of
// the clock are even, so no history reaches the constant of another when its clock has caught up.

// getClockTimestamp returns an even number of microseconds.
func getClockTimestamp(now time.Time) int64 { return now.UnixMicro() &^ 1 }

// getForkTimestamp returns the first timestamp of a history that starts at now and follows lastTimestamp.
// It adds 2 µs for each millisecond by which lastTimestamp is ahead, so histories that start at different times get different constants.
func getForkTimestamp(lastTimestamp int64, now time.Time) int64 {
	skewMilliseconds := max(time.UnixMicro(lastTimestamp).UnixMilli()-now.UnixMilli(), 0)
	return max(getClockTimestamp(now), (lastTimestamp+1+2*skewMilliseconds)|1)
}
