package sequencer

import (
	"cmp"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The age of a fence must be a lower bound even if one voter's monotonic clock gains. So it is the lesser of the
// leader's and the greatest that a follower has measured. See journal/bug-leader-clock-dates-refusal.md.

// maxClockSamples bounds the samples of one follower. An entry without one is dated by the next.
const maxClockSamples = 1 << 12

// followerClock holds readings of the monotonic clock of one process.
type followerClock struct {
	nonce uint64
	now   time.Duration
	// samples is sorted by index.
	samples []clockSample
}

// clockSample states that the entry with index existed at savedAt.
type clockSample struct {
	index   uint64
	savedAt time.Duration
}

// followerClocks is indexed by member ID.
type followerClocks map[uint64]*followerClock

// recordReading takes an acknowledgment of the entry with index. lastFenceIndex is the latest entry with fences.
func (c followerClocks) recordReading(memberID, index, lastFenceIndex uint64, reading *protocol.ClockReading) {
	clock := c[memberID]
	if clock == nil || clock.nonce != reading.Nonce {
		c[memberID] = &followerClock{reading.Nonce, reading.Now, []clockSample{{index, reading.SavedAt}}}
		return
	}
	clock.now = max(clock.now, reading.Now)
	if clock.samples[len(clock.samples)-1].index >= min(index, lastFenceIndex) {
		return
	}
	if len(clock.samples) == maxClockSamples {
		for offset := range maxClockSamples / 4 {
			clock.samples[offset] = clock.samples[2*offset]
		}
		clock.samples = slices.Delete(clock.samples, maxClockSamples/4, maxClockSamples/2)
	}
	clock.samples = append(clock.samples, clockSample{index, reading.SavedAt})
}

// getAge returns the greatest age that a follower has measured for the entry with index.
func (c followerClocks) getAge(index uint64) (age time.Duration) {
	for _, clock := range c {
		offset, _ := slices.BinarySearchFunc(clock.samples, index, func(sample clockSample, index uint64) int { return cmp.Compare(sample.index, index) })
		if offset < len(clock.samples) {
			age = max(age, clock.now-clock.samples[offset].savedAt)
		}
	}
	return age
}

// dateFences completes the ages of verdicts. fenceIndexes has the log index of the fence for each result of refuseAsFenced.
func (l *leader) dateFences(verdicts *protocol.VerdictList, fenceIndexes []uint64) {
	for _, verdict := range verdicts.FindRefusals(protocol.VerdictKeyFenced) {
		if verdict.LogIndex == 0 {
			continue
		}
		index := fenceIndexes[0]
		fenceIndexes = fenceIndexes[1:]
		if verdict.FenceAge += l.env.Now(); index != 0 && l.state.countVoters() > 1 {
			verdict.FenceAge = min(verdict.FenceAge, l.clocks.getAge(index))
		}
	}
}
