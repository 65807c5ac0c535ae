package lane

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

func TestCountsOfItemsWithoutTagsEqualTheModel(t *testing.T) {
	for _, storeCount := range []int{3, 5} {
		w := &workload{testCluster: startCluster(t, 1, storeCount, Config{})}
		w.runLoad(500 * time.Millisecond)
		w.awaitAnswers()
		log := serialLog(w.readLog())
		head := uint64(len(log))
		for range 20 {
			request := &dcb.CountRequest{Items: []dcb.QueryItem{{}, {Types: []string{"Type0"}}, {Types: []string{"Type1", "Type2", "Absent"}}}}
			request.After, request.Before = w.random.Uint64N(2)*w.random.Uint64N(head), w.random.Uint64N(2)*w.random.Uint64N(head)
			expected := dcb.CountResult{Position: min(head, request.Before-1)}
			for _, item := range request.Items {
				expected.Totals = append(expected.Totals, log.sumItem(item, request.After, expected.Position))
			}
			require.Equal(t, expected, runCall(w.testCluster, w.gateways[0].backend.SubmitCounts, request))
		}
	}
}
