package health

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestFailuresAreEvaluatedOverAllGateways(t *testing.T) {
	first, second := &protocol.HealthReport{}, &protocol.HealthReport{}
	addDecider := func(report *protocol.HealthReport, name string, committedCount, failedCount uint64) {
		report.Deciders = append(report.Deciders, protocol.DeciderReport{Name: name, Counts: protocol.DeciderCounts{Committed: committedCount, Failed: failedCount}})
	}
	for index := range 2 * maxDeciderCount {
		addDecider(first, fmt.Sprint(index), 1000, 0)
		addDecider(second, fmt.Sprint(index), 0, 50)
	}
	addDecider(first, "transfer", 1, 3)
	addDecider(second, "transfer", 1, 3)
	status := dcb.Status{}
	addDeciders(&status, reportTable{"a": first, "b": second, "c": nil})
	require.Len(t, status.Deciders, maxDeciderCount)
	require.Len(t, status.Problems, 1)
	require.Equal(t, `Decider "transfer" is stalled. 6 of 8 calls failed in the last 5 s.`, status.Problems[0].Description)
}
