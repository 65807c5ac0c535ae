package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/measure"
)

func TestProgressHasNoLatencyForASecondWithoutAnswers(t *testing.T) {
	totals := measure.Totals{CommitCount: 9, UnansweredCount: 4}
	require.Equal(t, "   2 s        7 commits/s (0 hot)  p99 unknown  total: 9 committed, 0 refused, 4 unanswered",
		formatProgress(measure.Sample{Second: 1, CommitCount: 7}, totals))
	require.Contains(t, formatProgress(measure.Sample{P99: 12}, totals), "p99 12.0 ms")
}
