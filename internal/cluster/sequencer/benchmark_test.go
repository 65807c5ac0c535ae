package sequencer

import (
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport"
	"github.com/wildgate/tagstore/internal/runtime/prefault"
)

// loadShape is the offered load: each generator keeps pipelineDepth batches outstanding.
type loadShape struct {
	generatorCount, pipelineDepth, batchSize int
	// locksPromos acquires and releases the lock of each promo code around its purchase.
	locksPromos bool
}

var benchmarkHasher = protocol.Hasher{PartitionCount: 64}

// endpoint is an event loop with its own loopback listener.
type endpoint struct {
	*eventloop.Loop
	transport *transport.Transport
}

func startEndpoint(b *testing.B, actor protocol.Actor) *endpoint {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	e, node, logger := &endpoint{}, protocol.NodeID(listener.Addr().String()), slog.New(slog.DiscardHandler)
	e.Loop = eventloop.New(eventloop.Config{
		Address: protocol.Address{Node: node, Actor: actor}, Logger: logger,
		Send: func(from protocol.Actor, to protocol.Address, message protocol.Message) {
			e.transport.Send(from, to, message)
		},
		OnProbe: func(string) {}, OnFailure: func(err error) { b.Error(err) },
	})
	e.transport = transport.Start(transport.Config{
		Node: node, Listener: listener, ClusterID: testClusterID, Logger: logger,
		Deliver: func(from protocol.Address, _ protocol.Actor, message protocol.Message, size int) {
			e.Deliver(from, message, size)
		},
	})
	b.Cleanup(func() {
		e.Stop()
		e.transport.Close()
	})
	return e
}

// startVoters bootstraps a group of 3 on real files and returns its leader.
func startVoters(b *testing.B) (leader *endpoint, sequencer *Sequencer) {
	voters := map[*endpoint]*Sequencer{}
	var infos []protocol.NodeInfo
	for range 3 {
		voter := startEndpoint(b, protocol.ActorSequencer)
		s, err := New(voter, Config{FS: vfs.Default, Directory: b.TempDir(), DownTimeout: time.Hour, ElectionTimeout: 2 * time.Second, LeaseTimeout: time.Hour})
		require.NoError(b, err)
		voter.Start(s)
		b.Cleanup(func() {
			voter.Stop()
			require.NoError(b, s.Close())
		})
		voters[voter], infos = s, append(infos, buildNodeInfo(voter.Address().Node))
	}
	initialMap, err := placement.NewInitialMap(testClusterID, benchmarkHasher, infos)
	require.NoError(b, err)
	for voter, sequencer := range voters {
		voter.Deliver(voter.Address(), &protocol.Bootstrap{Map: initialMap, Nonce: sequencer.startNonce}, 0)
	}
	require.Eventually(b, func() bool {
		for leader, sequencer = range voters {
			if status, _ := eventloop.Call(b.Context(), leader.Loop, sequencer.Status); status.IsLeader {
				return true
			}
		}
		return false
	}, time.Minute, 10*time.Millisecond)
	return leader, sequencer
}

// loadGenerator is a machine that sends batches of purchases.
type loadGenerator struct {
	*endpoint
	leader protocol.Address
	loadShape
	unsentCount    int
	lease          protocol.LeaseID
	head           uint64
	sentBatches    uint64
	decidedBatches uint64
	committedCount int
	onFinished     func()
}

func (g *loadGenerator) Step(_ protocol.Address, message protocol.Message) {
	switch message := message.(type) {
	case *protocol.LeaseGrant:
		g.lease = message.Lease
	case *protocol.VerdictBatch:
		g.head, g.decidedBatches = message.Head, message.Number
		for index := range message.Verdicts.Len() {
			if message.Verdicts.Get(index).Code == protocol.VerdictCommitted {
				g.committedCount++
			}
		}
		if g.unsentCount <= 0 && g.decidedBatches == g.sentBatches {
			g.onFinished()
		}
	}
}

func (g *loadGenerator) Flush() {
	for ; g.lease != 0 && g.unsentCount > 0 && g.sentBatches < g.decidedBatches+uint64(g.pipelineDepth); g.unsentCount -= g.batchSize {
		requests, purchases := make([]protocol.CommitRequest, g.batchSize), make([]purchase, g.batchSize)
		for index := range requests {
			requests[index] = purchases[index].buildRequest(g.Random(), g.sentBatches*uint64(g.batchSize)+uint64(index)+1, g.head)
		}
		if g.locksPromos {
			g.sendLockBatch(requests)
		}
		g.sentBatches++
		g.Send(g.leader, &protocol.CommitBatch{
			Lease: g.lease, Number: g.sentBatches, MapVersion: 1, Requests: protocol.EncodeRequests(requests...),
			BatchWatermark: g.decidedBatches + 1, Watermark: g.decidedBatches*uint64(g.batchSize) + 1,
		})
	}
}

func (g *loadGenerator) sendLockBatch(requests []protocol.CommitRequest) {
	batch := &protocol.LockBatch{Lease: g.lease}
	for index := range requests {
		request := &requests[index]
		if request.Writer.Chain = 1; len(request.Guards) == len(purchase{}.guards) {
			name := request.Guards[2].Item.Tags[0]
			request.EndsHold, request.WaitCount = true, protocol.MaxWaitCount
			batch.Operations = append(batch.Operations,
				protocol.LockOperation{ID: request.Sequence, Name: name, Item: protocol.Item{Types: request.Guards[2].Item.Types}, Writer: request.Writer, NoteFormat: 1, AcceptsHandoff: true},
				protocol.LockOperation{Kind: protocol.LockRelease, ID: request.Sequence, Name: name, Sequence: request.Sequence, Note: make([]byte, 16)})
		}
	}
	g.Send(g.leader, batch)
}

// purchase holds the slices of one request of the on-sale workload: an event
// tagged with a customer, a show (one in six the same) and, one in ten, a promo
// code. Its limits cover the show, the customer at that show, and the code.
type purchase struct {
	types      [1]protocol.Fingerprint
	tags       [3]protocol.Fingerprint
	partitions [4]protocol.PartitionID
	events     [1]protocol.EventSummary
	guards     [3]protocol.Guard
}

// buildFingerprint returns a pseudorandom fingerprint that depends only on number.
func buildFingerprint(number uint64) protocol.Fingerprint {
	source := rand.NewPCG(number, number)
	return protocol.Fingerprint{High: source.Uint64(), Low: source.Uint64()}
}

func (p *purchase) buildRequest(random *rand.Rand, sequence, head uint64) protocol.CommitRequest {
	const showCount, promoCount = 200_000, 50_000
	key, show, tagCount := buildFingerprint(random.Uint64()), random.Uint64N(showCount), 2
	if sequence%6 == 0 {
		show = 0
	}
	if sequence%10 == 0 {
		tagCount = 3
	}
	p.types[0] = buildFingerprint(showCount + promoCount)
	p.tags = [...]protocol.Fingerprint{buildFingerprint(random.Uint64()), buildFingerprint(show), buildFingerprint(showCount + random.Uint64N(promoCount))}
	partitions := append(p.partitions[:0], benchmarkHasher.GetPartition(key))
	for _, tag := range p.tags[:tagCount] {
		partitions = append(partitions, benchmarkHasher.GetPartition(tag))
	}
	slices.Sort(partitions)
	p.events[0] = protocol.EventSummary{Type: p.types[0], Tags: p.tags[:tagCount], Quantity: 1}
	for index, tags := range [...][]protocol.Fingerprint{p.tags[:2], p.tags[1:2], p.tags[2:]} {
		p.guards[index] = protocol.Guard{
			Item: protocol.Item{Types: p.types[:], Tags: tags}, Base: protocol.NewTotal(1), Checked: head,
			IsLimit: true, MaxCount: math.MaxUint64, MinQuantity: math.MinInt64, MaxQuantity: math.MaxUint32,
		}
	}
	p.guards[0].MaxQuantity, p.guards[2].MaxCount = 6, 1000
	return protocol.CommitRequest{
		Sequence: sequence, Partitions: slices.Compact(partitions), Key: key, Digest: random.Uint64(), KeyChecked: head,
		Events: p.events[:], Guards: p.guards[:tagCount], FenceToken: dcb.NewFenceToken(head), CallScope: 1, CallID: uint32(sequence), IsProvisional: true,
	}
}

// reportAllDurable stands in for replicas that have applied everything, so that the feed is trimmed.
func reportAllDurable(s *Sequencer) {
	report := &protocol.ProgressReport{}
	for partition := range protocol.PartitionID(len(s.state.clusterMap.Partitions)) {
		report.Partitions = append(report.Partitions, protocol.PartitionProgress{Partition: partition, Durable: s.state.head})
	}
	for _, node := range s.state.clusterMap.Nodes {
		s.Step(protocol.Address{Node: node.ID}, &protocol.Heartbeat{Progress: []protocol.NodeProgress{{Node: node.ID, Report: *report}}})
	}
}

// mapHeap maps the heap in advance, like a server. Setting GOGC prevents that.
func mapHeap(b *testing.B) {
	if os.Getenv("GOGC") == "" {
		const heapBytes = 2<<30 - 1
		prefault.MapHeap(heapBytes)
		percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(heapBytes+heapBytes/16)
		b.Cleanup(func() {
			debug.SetGCPercent(percent)
			debug.SetMemoryLimit(limit)
		})
	}
}

// BenchmarkCommit measures 3 voters with loopback sockets and fsync. One
// operation is one commit request. The load generators share the process.
func BenchmarkCommit(b *testing.B) {
	mapHeap(b)
	for _, batchSize := range []int{32, 512} {
		b.Run(fmt.Sprintf("batch=%d", batchSize), func(b *testing.B) {
			measureCommits(b, loadShape{generatorCount: 4, pipelineDepth: 8, batchSize: batchSize})
		})
	}
	b.Run("batch=512,locks", func(b *testing.B) {
		measureCommits(b, loadShape{generatorCount: 4, pipelineDepth: 8, batchSize: 512, locksPromos: true})
	})
	b.Run("idle", func(b *testing.B) { measureCommits(b, loadShape{generatorCount: 1, pipelineDepth: 1, batchSize: 1}) })
}

func measureCommits(b *testing.B, shape loadShape) {
	leader, sequencer := startVoters(b)
	var running sync.WaitGroup
	var generators []*loadGenerator
	b.ResetTimer()
	for nonce := range uint64(shape.generatorCount) {
		g := &loadGenerator{
			endpoint: startEndpoint(b, protocol.ActorGateway), leader: leader.Address(),
			loadShape: shape, unsentCount: b.N/shape.generatorCount + 1, onFinished: running.Done,
		}
		generators = append(generators, g)
		running.Add(1)
		g.Start(g)
		g.Send(g.leader, &protocol.LeaseRequest{Nonce: nonce})
	}
	go func() {
		for ctx := b.Context(); ctx.Err() == nil; time.Sleep(500 * time.Millisecond) {
			leader.Post(func() { reportAllDurable(sequencer) })
		}
	}()
	running.Wait()
	b.StopTimer()
	committedCount := 0
	for _, g := range generators {
		committedCount += g.committedCount
	}
	require.GreaterOrEqual(b, committedCount, b.N, "every request must commit")
	b.ReportMetric(float64(committedCount)/b.Elapsed().Seconds(), "requests/s")
	b.ReportMetric(float64(leader.transport.Statistics.ReceivedBytes.Load())/float64(committedCount), "leader-in-B/op")
	b.ReportMetric(float64(leader.transport.Statistics.SentBytes.Load())/float64(committedCount), "leader-out-B/op")
	b.ReportMetric(float64(leader.BusyTime())/float64(committedCount), "leader-busy-ns/op")
}
