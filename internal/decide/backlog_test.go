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
		periods       []period
		expectedLimit int
	}{
		"overload":       {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}}, rate},
		"while it lasts": {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}, {rate, rate}}, rate},
		"after its end":  {[]period{{rate, rate}, {rate, 2 * rate}, {rate, 3 * rate}, {rate, 100}}, MaxCommandCount},
		"burst":          {[]period{{rate, 9 * rate}, {rate, 8 * rate}, {rate, 7 * rate}}, MaxCommandCount},
		"failover":       {[]period{{rate, 100}, {0, rate}, {0, 2 * rate}, {0, 3 * rate}, {rate, 4 * rate}}, MaxCommandCount},
	} {
		var b Backlog
		var limit int
		for i, p := range test.periods {
			for range p.answerCount {
				b.RecordAnswer()
			}
			limit = b.UpdateLimit(time.Duration(i)*backlogPeriod, p.backlog)
		}
		require.Equal(t, test.expectedLimit, limit, name)
	}
}
