package decide

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBacklogIsLimitedOnlyInALastingOverload(t *testing.T) {
	type period struct{ answerCount, backlog int }
	const rate = 5000
	for name, test := range map[string]struct {
		periods    []period
		isShedding bool
	}{
		"overload":      {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}}, true},
		"after its end": {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}, {0, 100}}, false},
		"burst":         {[]period{{rate, 9 * rate}, {rate, 8 * rate}, {rate, 7 * rate}}, false},
		"failover":      {[]period{{rate, 100}, {0, rate}, {0, 2 * rate}, {0, 3 * rate}, {rate, 4 * rate}}, false},
	} {
		var b Backlog
		hot, other := &Command{Items: []Item{{Key: 1}}, Answer: Answer{Verdict: Committed}}, &Command{Items: []Item{{Key: 2}}}
		for i, p := range test.periods {
			for b.count < p.backlog+p.answerCount {
				b.AddCommand(hot)
			}
			for b.count > p.backlog {
				b.RemoveCommand(hot)
			}
			b.UpdateLimit(time.Duration(i) * backlogPeriod)
		}
		require.Equal(t, test.isShedding, !b.AddCommand(hot), name)
		require.True(t, b.AddCommand(other), name)
	}
}
