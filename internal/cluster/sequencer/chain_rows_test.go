package sequencer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// buildMember returns a member of one of two chains. A few fail each check of the leader.
func (g *mixedLoad) buildMember(checked uint64) protocol.CommitRequest {
	r := g.buildRequest(checked)
	if r.Writer.Chain = 1 + g.Uint64N(2); len(r.Guards) > 0 {
		r.Guards[0] = protocol.Guard{Item: r.Guards[0].Item, Checked: checked, MaxCount: g.Uint64N(80)}
	}
	switch g.IntN(100) {
	case 0, 1, 2, 3, 4, 5:
		r.DependsOn = []uint64{g.sequence - 1 - g.Uint64N(3), g.sequence - 20}[:1+g.IntN(2)]
	case 6:
		r.Follows = g.sequence - 1 + 2*g.Uint64N(2)
	case 7:
		r.Generation, r.HandoffPosition = g.leader.decider.generation-g.Uint64N(2), checked
	case 8:
		r.Partitions = nil
	case 9:
		r.IsFence, r.Events, r.Partitions, g.fencedKeys = true, nil, nil, append(g.fencedKeys, r.Key)
	case 10:
		g.sequence += 10_000
	case 11, 12, 13:
		// A dependency keeps a plain append out of runs. It uses the retry hold of a tag that only its guard has.
		if r.Writer.Chain, r.DependsOn = 0, []uint64{g.sequence - 1}; len(r.Events) == 1 {
			r.Events[0].Tags, r.Guards[0].MaxCount, r.Guards[0].Checked = r.Events[0].Tags[1:], 100, g.leader.state.head
		}
	case 14:
		if len(r.Events) > 0 && g.IntN(20) == 0 {
			r.Events[0].Type = r.Events[0].Type.DeriveErasureType()
		}
	}
	return r
}

// lockedLoad adds locks on the first tags of a mixedLoad, and sends the appends that wait for them again.
type lockedLoad struct {
	mixedLoad
	holds         []protocol.LockOperation
	sent, waiting []protocol.CommitRequest
}

func (g *lockedLoad) buildChainMessages(lease protocol.LeaseID, number uint64) (*protocol.LockBatch, *protocol.CommitBatch) {
	head, watermark := g.leader.state.head, max(g.sequence, 50_000)-49_998
	g.tokens = append(g.tokens, dcb.FenceToken{Position: head, LogIndex: g.leader.state.applied.Index})
	locks, requests := &protocol.LockBatch{Lease: lease}, g.waiting
	for range g.IntN(300) {
		r := g.buildMember(head - min(head, g.Uint64N(200)))
		if len(g.holds) > 0 && len(r.Events) > 0 && g.IntN(20) == 0 {
			hold := g.holds[0]
			if g.holds, r.EndsHold, r.Writer = g.holds[1:], true, hold.Writer; g.IntN(10) > 0 && hold.Name != r.Events[0].Type {
				r.Events[0].Tags[0] = hold.Name
			}
			locks.Operations = append(locks.Operations, protocol.LockOperation{Kind: protocol.LockRelease, ID: hold.ID, Name: hold.Name, Sequence: r.Sequence, Note: []byte{byte(hold.ID)}})
		}
		requests = append(requests, r)
	}
	for index := range g.Uint64N(4) {
		// The last name is that of the type.
		operation := protocol.LockOperation{ID: 4*number + index, Name: buildFingerprint(mixedTagCount - g.Uint64N(20)), Writer: protocol.Writer{Chain: 1 + g.Uint64N(2)}, NoteFormat: 1, AcceptsHandoff: g.IntN(2) == 0}
		if operation.Item.Types = []protocol.Fingerprint{buildFingerprint(mixedTagCount + g.Uint64N(2))}[:g.IntN(2)]; g.IntN(4) == 0 {
			operation.Kind, operation.Item.Tags, operation.Writer.Chain = protocol.LockAcquireForRetry, []protocol.Fingerprint{operation.Name}, 0
		} else {
			g.holds = append(g.holds, operation)
		}
		locks.Operations = append(locks.Operations, operation)
	}
	g.sent, g.waiting = requests, nil
	return locks, &protocol.CommitBatch{Lease: lease, Number: number, BatchWatermark: number, Watermark: watermark, MapVersion: g.leader.clusterMap.Version, Requests: protocol.EncodeRequests(requests...)}
}

// The replies include the notices of the locks. A batch with Restored is decided request by request.
func TestChainRowsGetTheVerdictsOfTheSerialOrder(t *testing.T) {
	config, hasher := Config{LeaseTimeout: time.Hour, WindowCapacity: 1 << 15}, protocol.Hasher{PartitionCount: testPartitionCount}
	actual, expected := startPartitionedCluster(t, protocol.SupportedVersions.Max, 1, hasher, config), startPartitionedCluster(t, protocol.SupportedVersions.Max, 1, hasher, config)
	lease := actual.grantLease()
	require.Equal(t, lease, expected.grantLease())
	load := lockedLoad{mixedLoad: mixedLoad{Rand: rand.New(rand.NewPCG(1, 2)), leader: actual.nodes[0].leader, fencedKeys: make([]protocol.Fingerprint, 1)}}
	observedCodes, observedNotices := map[protocol.VerdictCode]bool{}, map[protocol.LockNoticeKind]bool{}
	for number := uint64(1); number <= 600; number++ {
		locks, batch := load.buildChainMessages(lease, number)
		serialBatch := *batch
		serialBatch.Restored = make([]protocol.RestoredAppend, 1)
		for c, sent := range map[*testCluster]*protocol.CommitBatch{actual: batch, expected: &serialBatch} {
			c.replies = nil
			c.nodes[0].Step(clientAddress, locks)
			c.nodes[0].Step(clientAddress, sent)
			c.runFor(4 * roundDuration)
		}
		require.Equal(t, expected.replies, actual.replies)
		for _, message := range takeReplies[*protocol.LockNotices](expected) {
			for _, notice := range message.Notices {
				observedNotices[notice.Kind] = true
			}
		}
		verdicts := takeReplies[*protocol.VerdictBatch](actual)[0].Verdicts
		for index, request := range load.sent {
			code := verdicts.Get(index).Code
			if observedCodes[code] = true; code == protocol.VerdictWait {
				request.WaitCount++
				load.waiting = append(load.waiting, request)
			}
		}
	}
	require.Len(t, observedCodes, int(protocol.VerdictLeaderChanged)+1, "every verdict up to VerdictLeaderChanged must occur")
	require.Len(t, observedNotices, int(protocol.NoticeRetryQueued)+1, "every kind of notice must occur")
	require.Equal(t, protocol.Encode(nil, expected.nodes[0].state), protocol.Encode(nil, actual.nodes[0].state))
	require.Greater(t, actual.nodes[0].Status().RunCommitCount, load.leader.state.head/2)
	require.Zero(t, expected.nodes[0].Status().RunCommitCount)
}
