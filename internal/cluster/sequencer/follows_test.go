package sequencer

import (
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestRequestIsRetriedUntilItsPredecessorIsDecided(t *testing.T) {
	c := startCluster(t, 1, Config{})
	lease := c.grantLease()
	buildMember := func(sequence, after, follows uint64) *protocol.CommitBatch {
		batch := buildBatch(lease, sequence, after)
		changeRequest(batch, func(r *protocol.CommitRequest) { r.Writer.Chain, r.Follows = 5, follows })
		return batch
	}
	unwritten := buildMember(1, 0, 0)
	changeRequest(unwritten, func(r *protocol.CommitRequest) { r.Partitions = nil })
	requireVerdict(c, unwritten, protocol.VerdictRetry)
	requireVerdict(c, buildMember(2, 0, 1), protocol.VerdictRetry)

	requireVerdict(c, buildMember(3, 0, 0), protocol.VerdictCommitted)
	repeated := buildMember(4, 0, 3)
	changeRequest(repeated, func(r *protocol.CommitRequest) { r.Key.Low = 3 })
	requireVerdict(c, repeated, protocol.VerdictDuplicate)
	requireVerdict(c, buildMember(5, 1, 4), protocol.VerdictCommitted)
}
