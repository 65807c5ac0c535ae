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

const (
	saleOwnerCount, saleBatchLength = 16, 200
	// An owner learns of a commit after saleInFlightCount further ones.
	saleInFlightCount = 18_000
	saleWindowLength  = 1 << 19
)

// chainedSale generates the commit and lock traffic of an on-sale whose owners use Decide.
type chainedSale struct {
	random *rand.Rand
	head   uint64
	// positions holds, for each show and promo code, the last position that its writer knows and all later ones.
	positions map[protocol.Fingerprint][]uint64
	isLocked  map[protocol.Fingerprint]bool
	types     []protocol.Fingerprint
}

// saleOwner is one chain on its own gateway. Owner 0 has the hot show.
type saleOwner struct {
	index, batchCount, sequence uint64
	lease                       protocol.LeaseID
	// claims are the lock requests of the previous batch.
	claims []protocol.LockOperation
}

func (s *chainedSale) buildGuard(tag protocol.Fingerprint, isWritten bool) protocol.Guard {
	positions := s.positions[tag]
	if positions == nil {
		positions = []uint64{0}
	}
	for len(positions) > 1 && positions[1]+saleInFlightCount/saleBatchLength*saleBatchLength < s.head/saleBatchLength*saleBatchLength {
		positions = positions[1:]
	}
	guard := protocol.Guard{Item: protocol.Item{Types: s.types, Tags: []protocol.Fingerprint{tag}}, Checked: positions[0], MaxCount: uint64(len(positions) - 1)}
	if guard.Checked+saleWindowLength/16 < s.head {
		guard.Checked = s.head - saleInFlightCount - saleBatchLength
	}
	if s.positions[tag] = positions; isWritten {
		s.positions[tag] = append(positions, s.head+1)
	}
	return guard
}

// buildRequest returns a purchase with promos, or one time in 50 a refusal.
func (s *chainedSale) buildRequest(owner *saleOwner, known uint64, promos ...protocol.Fingerprint) protocol.CommitRequest {
	show := buildFingerprint(0)
	if owner.index > 0 {
		show = buildFingerprint(uint64(math.Pow(200_000, s.random.Float64()))/saleOwnerCount*saleOwnerCount + owner.index)
	}
	owner.sequence++
	request := protocol.CommitRequest{
		Sequence: owner.sequence, Key: buildFingerprint(s.random.Uint64()), KeyChecked: known, FenceToken: dcb.FenceToken{Position: known, LogIndex: 1},
		Writer: protocol.Writer{Chain: 1}, EndsHold: len(promos) > 0, IsFence: len(promos) == 0 && owner.sequence%50 == 1,
	}
	if request.Guards = []protocol.Guard{s.buildGuard(show, !request.IsFence)}; request.IsFence {
		return request
	}
	for _, promo := range promos {
		request.Guards = append(request.Guards, s.buildGuard(promo, true))
	}
	if request.Guards[0].MaxCount > 0 {
		request.DependsOn = []uint64{owner.sequence - 1}
	}
	tags := append([]protocol.Fingerprint{buildFingerprint(s.random.Uint64()), show}, promos...)
	for _, name := range append(tags, request.Key) {
		request.Partitions = append(request.Partitions, benchmarkHasher.GetPartition(name))
	}
	slices.Sort(request.Partitions)
	request.Partitions, request.Events = slices.Compact(request.Partitions), []protocol.EventSummary{{Type: s.types[0], Tags: tags, Quantity: 1}}
	s.head++
	return request
}

// buildBatches uses and releases the locks that the previous batch of owner requested, and requests new ones.
func (s *chainedSale) buildBatches(owner *saleOwner) []protocol.Message {
	locks, requests := &protocol.LockBatch{Lease: owner.lease}, make([]protocol.CommitRequest, saleBatchLength)
	if owner.index == 0 {
		requests = make([]protocol.CommitRequest, 3*saleBatchLength)
	}
	known := max(s.head, saleInFlightCount) - saleInFlightCount
	for index := range requests {
		if index%10 > 0 || len(owner.claims) == 0 {
			requests[index] = s.buildRequest(owner, known)
			continue
		}
		claim := owner.claims[0]
		requests[index], owner.claims, s.isLocked[claim.Name] = s.buildRequest(owner, known, claim.Name), owner.claims[1:], false
		locks.Operations = append(locks.Operations, protocol.LockOperation{Kind: protocol.LockRelease, ID: claim.ID, Name: claim.Name, Sequence: owner.sequence, Note: make([]byte, 8)})
	}
	for len(owner.claims) < len(requests)/10 {
		if name := buildFingerprint(1<<20 + uint64(50_000*math.Pow(s.random.Float64(), 2.5))); !s.isLocked[name] {
			s.isLocked[name], owner.claims = true, append(owner.claims, protocol.LockOperation{
				ID: owner.sequence + uint64(len(owner.claims)), Name: name, Item: protocol.Item{Types: s.types}, Writer: protocol.Writer{Chain: 1}, NoteFormat: 1, AcceptsHandoff: true,
			})
		}
	}
	locks.Operations = append(locks.Operations, owner.claims...)
	owner.batchCount++
	return []protocol.Message{locks, &protocol.CommitBatch{
		Lease: owner.lease, Number: owner.batchCount, BatchWatermark: owner.batchCount, MapVersion: 1, Requests: protocol.EncodeRequests(requests...),
	}}
}

// BenchmarkLeaderLoop measures the leader's serial work per request, without sockets and disks. Between
// two log entries it evicts the processor's private caches, as the network stack of a small machine does.
func BenchmarkLeaderLoop(b *testing.B) {
	mapHeap(b)
	c := startPartitionedCluster(b, 1, benchmarkHasher, Config{WindowCapacity: saleWindowLength, LeaseTimeout: time.Hour})
	sale := &chainedSale{random: c.random, positions: map[protocol.Fingerprint][]uint64{}, isLocked: map[protocol.Fingerprint]bool{}, types: []protocol.Fingerprint{{Low: 1}}}
	owners := make([]saleOwner, saleOwnerCount)
	for index := range owners {
		owners[index] = saleOwner{index: uint64(index), lease: c.grantLease()}
	}
	leader, evictor := c.nodes[0], make([]byte, 4<<20)
	var busyTime time.Duration
	for round := 0; b.Loop(); round++ {
		var messages []protocol.Message
		for index := round % 2; index < len(owners); index += 2 {
			messages = append(messages, sale.buildBatches(&owners[index])...)
		}
		for offset := 0; offset < len(evictor); offset += 64 {
			evictor[offset]++
		}
		leader.env.Time, leader.env.Sent = leader.env.Time+6*time.Millisecond, leader.env.Sent[:0]
		leader.env.CompleteTasks()
		reportAllDurable(leader.Sequencer)
		start := time.Now()
		for _, message := range messages {
			leader.Step(clientAddress, message)
		}
		leader.Flush()
		busyTime += time.Since(start)
	}
	require.Equal(b, sale.head, leader.leader.window.Head(), "every purchase must commit")
	b.ReportMetric(float64(busyTime)/float64(sale.head), "ns/purchase")
}
