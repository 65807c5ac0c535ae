package sequencer

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// Timestamps never decrease, so one from a clock that is ahead would determine all later ones. Each Raft message
// therefore carries its sender's clock, and a leader uses its own only while that is near the median of the voters'.
// The votes supply the readings for its first entry. See journal/bug-clock-jump-freezes-timestamps.md.

// maxClockReadingAge bounds the time by which the monotonic clock, which may jump too, advances a reading.
// A voter that has been silent for this much longer than another one has no part in the median.
const maxClockReadingAge = time.Second

// getMedianClocks returns the lower and the upper median of the voters' clocks. Unless this
// member is the only voter, one wrong clock can neither raise lower nor reduce upper.
func (m *member) getMedianClocks() (lower, upper time.Time) {
	var contactBuffer [8]contact
	var clockBuffer [8]int64
	now, own := m.env.Now(), m.env.WallTime()
	contacts, clocks, minAge := contactBuffer[:0], append(clockBuffer[:0], own.UnixMicro()), time.Duration(1<<62)
	for _, voter := range m.state.clusterMap.Voters {
		if latest, found := m.contacts[voter.MemberID]; found && !voter.Learner {
			contacts, minAge = append(contacts, latest), min(minAge, now-latest.time)
		}
	}
	for _, latest := range contacts {
		if age := now - latest.time; age-minAge <= maxClockReadingAge {
			clocks = append(clocks, latest.wallTime+min(age, maxClockReadingAge).Microseconds())
		}
	}
	slices.Sort(clocks)
	// The own clock is more precise than a reading, which was delayed in transit.
	preferOwn := func(clock int64) time.Time {
		if median := time.UnixMicro(clock); median.Sub(own).Abs() > protocol.MaxClockSkew {
			return median
		}
		return own
	}
	return preferOwn(clocks[(len(clocks)-1)/2]), preferOwn(clocks[len(clocks)/2])
}

// getTimestamp returns the timestamp of a proposal. Of two clocks that disagree it takes
// the earlier, since timestamps that are behind recover as soon as the clock is corrected.
func (m *member) getTimestamp() int64 {
	lower, _ := m.getMedianClocks()
	return getClockTimestamp(lower)
}

// getTimestampSkew returns Status.TimestampSkew.
func (m *member) getTimestampSkew() time.Duration {
	_, upper := m.getMedianClocks()
	if skew := time.UnixMicro(m.state.timestamp).Sub(upper); skew > 2*protocol.MaxClockSkew+maxClockReadingAge {
		return skew
	}
	return 0
}

// getForkTimestamp returns the first timestamp of a new history.
func (m *member) getForkTimestamp() int64 {
	lower, upper := m.getMedianClocks()
	return max(getClockTimestamp(lower), getForkConstant(m.state.timestamp, upper))
}

// Effects that handlers have keyed by position and timestamp must not collide after a restore: see
// journal/bug-timestamp-repeats-after-restore.md. While the clock is behind the last timestamp, each history gives one constant to
// all its commits. That constant is odd, and readings of the clock are even, so no history reaches the constant of another.

// getClockTimestamp returns an even number of microseconds.
func getClockTimestamp(now time.Time) int64 { return now.UnixMicro() &^ 1 }

// getForkConstant returns the constant of a history that starts at now and follows lastTimestamp.
// It adds 2 µs for each millisecond by which lastTimestamp is ahead, so histories that start at different times get different constants.
func getForkConstant(lastTimestamp int64, now time.Time) int64 {
	skewMilliseconds := max(time.UnixMicro(lastTimestamp).UnixMilli()-now.UnixMilli(), 0)
	return min((lastTimestamp+1+2*skewMilliseconds)|1, maxTimestamp)
}

// maxTimestamp is the end of the year 9999, after which RFC 3339 has no text.
const maxTimestamp = 253_402_300_799_999_999
