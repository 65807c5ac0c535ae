package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkWaitsForASlotUntilItsHolderStalls(t *testing.T) {
	start, started := time.Now(), make(chan struct{})
	for range cap(slots) {
		go Run(func() {
			started <- struct{}{}
			<-t.Context().Done()
		})
		<-started
	}
	Run(func() {})
	require.GreaterOrEqual(t, time.Since(start), stallTimeout)
}
