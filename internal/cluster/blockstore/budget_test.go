package blockstore

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestCopyRateFollowsTheRateOfAppends(t *testing.T) {
	const pieceBytes, duration = 256 << 10, 20 * time.Second
	// A position has one byte, and all rates are in MiB/s. One piece per step is 2,500 MiB/s.
	for appendRate, expectedRate := range map[float64]float64{0: 2500, 0.25: 144, 1: 36, 6: 13.5, 20: 45} {
		budget, copiedBytes := copyBudget{bytesPerCore: pieceBytes, positionCount: pieceBytes}, 0
		for now := time.Duration(0); now < duration; now += 100 * time.Microsecond {
			if head := 1 + uint64(now.Truncate(headPollInterval).Seconds()*appendRate*(1<<20)); budget.admitPiece(now, head) {
				budget.chargePiece(pieceBytes, now)
				copiedBytes += pieceBytes
			}
		}
		require.InEpsilon(t, expectedRate, float64(copiedBytes>>20)/duration.Seconds(), 0.1, "appends at %v MiB/s", appendRate)
	}
}

func TestCopyKeepsItsMinimumSpeedWhenTheHeadAdvancesBySinglePositions(t *testing.T) {
	const headAdvance, piecePositionCount = 4000, 9
	budget, copiedCount := copyBudget{load: protocol.LoadBusy}, 0
	for head := uint64(1); head <= headAdvance; head++ {
		if budget.admitPiece(0, head) {
			budget.chargePiece(piecePositionCount, 0)
			copiedCount += piecePositionCount
		}
	}
	require.InEpsilon(t, 2.25*headAdvance, copiedCount, 0.01)
}
