package sequencer

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// mixedLoad generates plain appends, a few of which fail each check of the leader.
type mixedLoad struct {
	*rand.Rand
	leader   *leader
	sequence uint64
	// tokens has one from before each batch.
	tokens []dcb.FenceToken
	// fencedKeys were sent with a request that may have fenced them.
	fencedKeys []protocol.Fingerprint
}

const mixedTagCount = 40

func (g *mixedLoad) buildRequest(checked uint64) protocol.CommitRequest {
	g.sequence++
	types, tags := []protocol.Fingerprint{buildFingerprint(mixedTagCount)}, []protocol.Fingerprint{buildFingerprint(g.Uint64N(mixedTagCount)), buildFingerprint(100 + g.Uint64N(20_000))}
	r := protocol.CommitRequest{
		Sequence: g.sequence, Partitions: []protocol.PartitionID{protocol.PartitionID(g.IntN(2)), protocol.PartitionID(2 + g.IntN(2))},
		Key: buildFingerprint(g.Uint64N(100_000)), Digest: g.Uint64N(2), KeyChecked: checked, FenceToken: g.tokens[len(g.tokens)-1-g.IntN(min(len(g.tokens), 3))],
		CallScope: 1, CallID: uint32(g.sequence), FencesRefusal: true, Events: []protocol.EventSummary{{Type: types[0], Tags: tags, Quantity: g.Int64N(5)}},
		Guards: []protocol.Guard{
			{Item: protocol.Item{Types: types, Tags: tags[:1]}, Checked: checked, IsLimit: true, MaxCount: math.MaxUint64, MinQuantity: math.MinInt64, MaxQuantity: 16 << g.IntN(30)},
			{Item: protocol.Item{Tags: tags[1:]}, Checked: checked},
		},
	}
	// Each of these cases keeps its whole run from committing together.
	switch g.IntN(1500) {
	case 0:
		r.Sequence = 1
	case 1:
		r.Partitions[1] = testPartitionCount
	case 2:
		r.FenceToken = dcb.FenceToken{Position: math.MaxInt16 + checked}
	case 3:
		r.Guards[1].Checked += math.MaxInt16
	case 4:
		r.KeyChecked = 0
	}
	switch g.IntN(200) {
	case 0:
		r.FenceToken = dcb.FenceToken{}
	case 1, 2:
		r.Writer.Chain, r.DependsOn = 1, []uint64{g.sequence - 1 - g.Uint64N(2)}
	case 3, 4:
		r.IsFence, r.Events, r.Guards, r.Partitions, g.fencedKeys = true, nil, nil, nil, append(g.fencedKeys, r.Key)
	case 5, 6:
		r.Key = g.fencedKeys[len(g.fencedKeys)-1]
	case 7:
		r.Events = append(r.Events, r.Events[0])
	}
	return r
}

// buildMessages returns the batch with number, and sometimes the request or the release of a lock.
func (g *mixedLoad) buildMessages(lease protocol.LeaseID, number uint64) (*protocol.LockBatch, *protocol.CommitBatch) {
	head := g.leader.state.head
	g.tokens = append(g.tokens, dcb.FenceToken{Position: head, LogIndex: g.leader.state.applied.Index})
	locks, requests, watermark := &protocol.LockBatch{Lease: lease}, make([]protocol.CommitRequest, g.IntN(300)), g.sequence
	operation := protocol.LockOperation{ID: number / 8, Name: buildFingerprint(number / 8 % 4), Writer: protocol.Writer{Chain: 2}}
	if operation.Kind = protocol.LockRelease; number%8 == 0 {
		operation.Kind = protocol.LockAcquire
	}
	if number%4 == 0 && number > 50 {
		locks.Operations = append(locks.Operations, operation)
	}
	for index := range requests {
		requests[index] = g.buildRequest(head - min(head, g.Uint64N(200)))
	}
	return locks, &protocol.CommitBatch{
		Lease: lease, Number: number, BatchWatermark: number, Watermark: watermark, MapVersion: g.leader.clusterMap.Version - 1 + min(g.Uint64N(30), 1), Requests: protocol.EncodeRequests(requests...),
	}
}

// A batch with Restored is decided request by request, which the window's tests compare with a model.
func TestRunsGetTheVerdictsOfTheSerialOrder(t *testing.T) {
	config, hasher := Config{LeaseTimeout: time.Hour, WindowCapacity: 1 << 15}, protocol.Hasher{PartitionCount: testPartitionCount}
	actual, expected := startPartitionedCluster(t, protocol.SupportedVersions.Max, 1, hasher, config), startPartitionedCluster(t, protocol.SupportedVersions.Max, 1, hasher, config)
	lease := actual.grantLease()
	require.Equal(t, lease, expected.grantLease())
	load := mixedLoad{Rand: rand.New(rand.NewPCG(1, 2)), leader: actual.nodes[0].leader, fencedKeys: make([]protocol.Fingerprint, 1)}
	var observedCodes []protocol.VerdictCode
	for number := uint64(1); number <= 400; number++ {
		locks, batch := load.buildMessages(lease, number)
		serialBatch := *batch
		serialBatch.Restored = make([]protocol.RestoredAppend, 1)
		var replies [2][]protocol.Message
		for index, c := range []*testCluster{actual, expected} {
			if id := c.nodes[0].id; number == 100 {
				c.nodes[0].Step(protocol.Address{Node: id}, &protocol.Register{Info: buildNodeInfo(id), Nonce: 1, MapVersion: 1})
			}
			c.nodes[0].Step(clientAddress, locks)
			c.nodes[0].Step(clientAddress, []*protocol.CommitBatch{batch, &serialBatch}[index])
			c.runFor(4 * roundDuration)
			replies[index] = c.replies
		}
		require.Equal(t, replies[1], replies[0])
		verdicts := takeReplies[*protocol.VerdictBatch](actual)[0].Verdicts
		for index := range verdicts.Len() {
			if code := verdicts.Get(index).Code; !slices.Contains(observedCodes, code) {
				observedCodes = append(observedCodes, code)
			}
		}
		expected.replies = nil
	}
	require.Len(t, observedCodes, int(protocol.VerdictWait)+1, "every verdict up to VerdictWait must occur")
	require.Equal(t, protocol.Encode(nil, expected.nodes[0].state), protocol.Encode(nil, actual.nodes[0].state))
	require.Greater(t, actual.nodes[0].Status().RunCommitCount, load.leader.state.head/4)
	require.Zero(t, expected.nodes[0].Status().RunCommitCount)
}

// A malformed list must get a verdict for each request, and must not put a malformed entry into the log.
func FuzzDecideBatch(f *testing.F) {
	load, requests := mixedLoad{Rand: rand.New(rand.NewPCG(1, 2)), tokens: make([]dcb.FenceToken, 1), fencedKeys: make([]protocol.Fingerprint, 1)}, make([]protocol.CommitRequest, 12)
	load.leader = new(leader)
	for index := range requests {
		requests[index] = []func(uint64) protocol.CommitRequest{load.buildRequest, load.buildMember}[index/6](0)
	}
	list := protocol.EncodeRequests(requests...)
	for offset := range 400 {
		damaged := slices.Clone(list.Encoded)
		damaged[offset] ^= 1 << (offset % 8)
		f.Add(damaged)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		c := startCluster(t, 1, Config{})
		batch := &protocol.CommitBatch{Lease: c.grantLease(), Number: 1, MapVersion: 1, Requests: protocol.RequestList{Count: list.Count, Encoded: encoded}}
		require.Equal(t, len(requests), callLeader[*protocol.VerdictBatch](c, batch).Verdicts.Len())
		requireUsableState(t, c.nodes[0].state)
	})
}
