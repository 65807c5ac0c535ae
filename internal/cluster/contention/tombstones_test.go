package contention

import (
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestTombstoneBehindAnOrdinaryEventOutdatesTheLocks(t *testing.T) {
	h := newHarness(t)
	request := protocol.CommitRequest{Events: []protocol.EventSummary{{}, {Type: protocol.Fingerprint{}.DeriveErasureType()}}}
	h.RecordVerdict(1, &request, &protocol.Verdict{Position: 101})
	h.Equal(uint64(102), h.tombstonePosition)
}
