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
	// sequences has that of the latest purchase for each show.
	sequences map[protocol.Fingerprint]uint64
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
	if guard.Checked+saleWindowLength/2 < s.head {
		guard.Checked = s.head - saleInFlightCount - saleBatchLength
	}
	if s.positions[tag] = positions; isWritten {
		s.positions[tag] = append(positions, s.head+1)
	}
	return guard
}

// appendErasureGuards repeats guards for the tombstones of their items, as a lane does.
func appendErasureGuards(guards []protocol.Guard) []protocol.Guard {
	for _, guard := range guards {
		item := protocol.Item{Types: []protocol.Fingerprint{guard.Item.Types[0].DeriveErasureType()}, Tags: []protocol.Fingerprint{guard.Item.Tags[0].DeriveErasureTag()}}
		guards = append(guards, protocol.Guard{Item: item, Checked: guard.Checked})
	}
	return guards
}

// buildRequest returns a purchase with promos, or one time in 50 a refusal.
func (s *chainedSale) buildRequest(owner *saleOwner, known uint64, promos ...protocol.Fingerprint) protocol.CommitRequest {
	show := buildFingerprint(0)
	if owner.index > 0 {
		show = buildFingerprint(uint64(math.Pow(200_000, s.random.Float64()))/saleOwnerCount*saleOwnerCount + owner.index)
	}
	owner.sequence++
	request := protocol.CommitRequest{
		Sequence: owner.sequence, Key: buildFingerprint(s.random.Uint64()), KeyChecked: known + saleBatchLength*(s.random.Uint64N(5)/4)*min(known, 1),
		FenceToken: dcb.FenceToken{Position: known - min(known, saleBatchLength*(s.random.Uint64N(5)/4)), LogIndex: 1},

		Writer: protocol.Writer{Chain: 1}, EndsHold: len(promos) > 0, IsFence: len(promos) == 0 && owner.sequence%50 == 1,
	}
	if request.Guards = []protocol.Guard{s.buildGuard(show, !request.IsFence)}; request.IsFence {
		request.Guards = appendErasureGuards(request.Guards)
		return request
	}
	for _, promo := range promos {
		request.Guards = append(request.Guards, s.buildGuard(promo, true))
	}
	if request.Guards = appendErasureGuards(request.Guards); request.Guards[0].MaxCount > 0 {
		request.DependsOn = []uint64{s.sequences[show]}
	}
	s.sequences[show] = owner.sequence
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
		locks.Operations = append(locks.Operations, protocol.LockOperation{Kind: protocol.LockRelease, ID: claim.ID, Name: claim.Name, Sequence: owner.sequence, Note: make([]byte, 20)})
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

// limitedSale generates the requests of an on-sale whose commands use totals: limits on the show,
// on the customer at that show and, one time in ten, on a promo code. One request in 64 exceeds a limit.
type limitedSale struct {
	random *rand.Rand
	types  []protocol.Fingerprint
	// spareSeatCount is the distance of each show from its limit.
	spareSeatCount int64
	// head counts the requests that commit.
	head uint64
}

func (s *limitedSale) buildRequest(owner *saleOwner, checked uint64) protocol.CommitRequest {
	const showCount, promoCount, hotShare = 200_000, 50_000, 6
	rank := uint64(math.Pow(showCount, s.random.Float64()))
	if s.random.IntN(hotShare) == 0 {
		rank = 0
	}
	tags, quantity := []protocol.Fingerprint{buildFingerprint(rank), buildFingerprint(s.random.Uint64())}, 1+s.random.Int64N(4)
	buildLimit := func(tags []protocol.Fingerprint, count, maxCount uint64, maxQuantity int64) protocol.Guard {
		return protocol.Guard{
			Item: protocol.Item{Types: s.types, Tags: tags}, Base: protocol.Total{Count: count, QuantityLow: count * uint64(quantity)}, Checked: checked,
			IsLimit: true, AllowsUnderflow: true, MaxCount: maxCount, MinQuantity: math.MinInt64, MaxQuantity: maxQuantity,
		}
	}
	owner.sequence++
	soldCount := 1 + s.head/12/(rank+1)
	request := protocol.CommitRequest{
		Sequence: owner.sequence, Key: buildFingerprint(s.random.Uint64()), Digest: s.random.Uint64(), KeyChecked: checked, IsProvisional: true,
		FenceToken: dcb.FenceToken{Position: checked, LogIndex: 1}, CallScope: owner.index + 1, CallID: uint32(owner.sequence), Writer: protocol.Writer{Token: 1},
		Guards: []protocol.Guard{buildLimit(tags[:1], soldCount, math.MaxUint64, min(int64(soldCount)*quantity+s.spareSeatCount, math.MaxUint32)), buildLimit([]protocol.Fingerprint{tags[1], tags[0]}, 1, math.MaxUint64, 6)},
	}
	if s.random.IntN(10) == 0 {
		tags = append(tags, buildFingerprint(1<<20+uint64(promoCount*math.Pow(s.random.Float64(), 2.5))))
		request.Guards = append(request.Guards, buildLimit(tags[2:], 5, 1000, math.MaxInt64))
	}
	for _, name := range append(slices.Clip(tags), request.Key) {
		request.Partitions = append(request.Partitions, benchmarkHasher.GetPartition(name))
	}
	slices.Sort(request.Partitions)
	request.Partitions, request.Events = slices.Compact(request.Partitions), []protocol.EventSummary{{Type: s.types[0], Tags: tags, Quantity: quantity}}
	switch s.random.IntN(192) {
	case 0, 1:
		request.Guards[1].Base.QuantityLow = 7
	case 2:
		request.Partitions, request.Events, request.Guards, request.IsFence = nil, nil, nil, true
	default:
		s.head++
	}
	return request
}

func (s *limitedSale) buildBatches(owner *saleOwner) []protocol.Message {
	requests, checked := make([]protocol.CommitRequest, saleBatchLength), max(s.head, saleInFlightCount)-saleInFlightCount
	for index := range requests {
		requests[index] = s.buildRequest(owner, checked)
	}
	owner.batchCount++
	return []protocol.Message{&protocol.CommitBatch{
		Lease: owner.lease, Number: owner.batchCount, BatchWatermark: owner.batchCount, MapVersion: 1, Requests: protocol.EncodeRequests(requests...),
	}}
}

// BenchmarkLeaderLoop measures the leader's serial work per request, without sockets and disks. Between
// two log entries it evicts the processor's private caches, as the network stack of a small machine does.
func BenchmarkLeaderLoop(b *testing.B) {
	mapHeap(b)
	types := []protocol.Fingerprint{buildFingerprint(math.MaxUint64)}
	b.Run("decide", func(b *testing.B) {
		sale := &chainedSale{random: rand.New(rand.NewPCG(1, 2)), positions: map[protocol.Fingerprint][]uint64{}, isLocked: map[protocol.Fingerprint]bool{}, types: types}
		sale.sequences = map[protocol.Fingerprint]uint64{}
		measureLeaderLoop(b, sale.buildBatches, &sale.head)
	})
	// With few seats, the limit of a show does not hold for all recent events together.
	for name, spareSeatCount := range map[string]int64{"totals": math.MaxUint32, "few-seats": 20_000} {
		b.Run(name, func(b *testing.B) {
			sale := &limitedSale{random: rand.New(rand.NewPCG(1, 2)), types: types, spareSeatCount: spareSeatCount}
			measureLeaderLoop(b, sale.buildBatches, &sale.head)
		})
	}
}

// measureLeaderLoop reports the median of the rounds, which a preempted round does not change.
func measureLeaderLoop(b *testing.B, buildBatches func(*saleOwner) []protocol.Message, expectedHead *uint64) {
	c := startPartitionedCluster(b, protocol.SupportedVersions.Max, 1, benchmarkHasher, Config{WindowCapacity: saleWindowLength, LeaseTimeout: time.Hour})
	owners := make([]saleOwner, saleOwnerCount)
	for index := range owners {
		owners[index] = saleOwner{index: uint64(index), lease: c.grantLease()}
	}
	leader, evictor := c.nodes[0], make([]byte, 4<<20)
	var stepTimes, flushTimes []float64
	for round := 0; b.Loop(); round++ {
		var messages []protocol.Message
		previousHead := *expectedHead
		for index := round % 2; index < len(owners); index += 2 {
			messages = append(messages, buildBatches(&owners[index])...)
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
		stepTime := time.Since(start)
		leader.Flush()
		count := float64(*expectedHead - previousHead)
		stepTimes, flushTimes = append(stepTimes, float64(stepTime)/count), append(flushTimes, float64(time.Since(start)-stepTime)/count)
	}
	require.Equal(b, *expectedHead, leader.leader.decider.window.Head(), "every purchase within its limits must commit")
	for unit, times := range map[string][]float64{"decide-ns/purchase": stepTimes, "flush-ns/purchase": flushTimes} {
		slices.Sort(times)
		b.ReportMetric(times[len(times)/2], unit)
	}
}
