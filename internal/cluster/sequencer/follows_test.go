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

func TestFollowerOfAMemberWithAFailedDependencyNeedsNoRetry(t *testing.T) {
	for name, test := range map[string]struct {
		changeDependency                   func(*protocol.CommitRequest)
		dependencyVerdict, followerVerdict protocol.VerdictCode
	}{
		"conflict":          {func(r *protocol.CommitRequest) { r.Guards = []protocol.Guard{{}} }, protocol.VerdictGuardFailed, protocol.VerdictCommitted},
		"failed dependency": {func(r *protocol.CommitRequest) { r.DependsOn = []uint64{0} }, protocol.VerdictDependencyFailed, protocol.VerdictCommitted},
		"duplicate":         {func(r *protocol.CommitRequest) { r.Key.Low = 1 }, protocol.VerdictDuplicate, protocol.VerdictCommitted},
		"beyond the head":   {func(r *protocol.CommitRequest) { r.Guards = []protocol.Guard{{Checked: 9}} }, protocol.VerdictBeyondHead, protocol.VerdictCommitted},
		// In these cases the gateway submits the dependent member again, and it may commit.
		"own duplicate": {func(r *protocol.CommitRequest) { r.Key.Low, r.HasGeneratedKey = 1, true }, protocol.VerdictDuplicate, protocol.VerdictRetry},
		"retry":         {func(r *protocol.CommitRequest) { r.Partitions = nil }, protocol.VerdictRetry, protocol.VerdictRetry},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Config{})
			lease := c.grantLease()
			decideMember := func(sequence uint64, change func(*protocol.CommitRequest), expected protocol.VerdictCode) {
				batch := buildBatch(lease, sequence, min(sequence-1, 1))
				changeRequest(batch, func(r *protocol.CommitRequest) {
					r.Writer.Chain = 5
					change(r)
				})
				requireVerdict(c, batch, expected)
			}
			decideMember(1, func(*protocol.CommitRequest) {}, protocol.VerdictCommitted)
			decideMember(2, test.changeDependency, test.dependencyVerdict)
			decideMember(3, func(r *protocol.CommitRequest) { r.DependsOn = []uint64{1, 2} }, protocol.VerdictDependencyFailed)
			decideMember(4, func(r *protocol.CommitRequest) { r.Follows = 3 }, test.followerVerdict)
		})
	}
}
