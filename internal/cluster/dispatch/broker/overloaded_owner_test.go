package broker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestHotSlotsGoToTheFastestMemberWithIncreasingDelays(t *testing.T) {
	// Member 0 has the hot slots. Member 1 has nearly as much work, and member 4 has had no command.
	intakeMicroseconds, owners, rates := []uint32{5000, 100, 1400, 400, 0}, []uint64{0, 1, 3}, []float64{50_000, 40_000, 15_000}
	var members []*member
	for id := range uint64(len(intakeMicroseconds)) {
		members = append(members, &member{session: &Session{memberID: id}, hasReachedRelay: true})
	}
	runTicks := func(count int) {
		for range count {
			for id, m := range members {
				report := &tagstorev1.MemberReport{IntakeMicroseconds: intakeMicroseconds[id]}
				if m.session.memberID == owners[0] {
					report.QueueDelayNanoseconds = int64(time.Second)
				}
				m.queue.recordReport(report)
				m.queue.handleTick()
			}
			replaceOverloadedOwner(members, owners, rates)
		}
	}
	for _, step := range []struct {
		tickCount int
		expected  []uint64
	}{
		{minSaturatedTicks - 1, []uint64{0, 1, 3}}, {1, []uint64{3, 1, 0}},
		{4*minSaturatedTicks - 1, []uint64{3, 1, 0}}, {1, []uint64{2, 1, 0}},
	} {
		runTicks(step.tickCount)
		require.Equal(t, step.expected, owners)
	}
}
