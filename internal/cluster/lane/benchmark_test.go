package lane

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/placement"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// buildPurchase returns an append like those of the on-sale benchmark.
func buildPurchase(source *rand.ChaCha8, index int) *dcb.AppendRequest {
	var token [75]byte
	_, _ = source.Read(token[:])
	key, types := fmt.Sprintf("12wy7z%012x", index), []string{"TicketsPurchased"}
	show, customer := fmt.Sprint("show:12wy7z-", 200_000>>(source.Uint64()%18)+source.Uint64()%3), fmt.Sprint("customer:12wy7z-", source.Uint64()%40_000_000)
	data := fmt.Appendf(nil, `{"purchase":%q,"tickets":2,"seen":"%014x","token":%q,"channel":"web-app"}`, key, 0, base64.RawURLEncoding.EncodeToString(token[:]))
	return &dcb.AppendRequest{
		IdempotencyKey: key, FenceToken: dcb.NewFenceToken(1), CallID: uint32(index + 1), CallScope: 1,
		Events: []dcb.Event{{Type: types[0], Tags: []string{show, customer}, Data: data, Quantity: new(int64(2))}},
		Limits: []dcb.Limit{
			{Item: dcb.QueryItem{Types: types, Tags: []string{show}}, MaxQuantity: new(int64(1 << 30))},
			{Item: dcb.QueryItem{Types: types, Tags: []string{customer, show}}, MaxQuantity: new(int64(6))},
		},
	}
}

// countingSink counts the successes.
type countingSink struct{ count int }

func (s *countingSink) AcceptResults(results []backend.BatchedResult) {
	for index := range results {
		if results[index].Err == nil {
			s.count++
		}
	}
}

// answerMessages plays all peers of l until it sends nothing more. Every append commits.
func answerMessages(l *Lane, env *machinetest.Environment, allPartitions protocol.PartitionSet) {
	for l.Flush(); len(env.Sent) > 0; l.Flush() {
		for _, sent := range env.Sent {
			switch message := sent.Message.(type) {
			case *protocol.LeaseRequest:
				l.Step(sent.To, &protocol.LeaseGrant{Nonce: message.Nonce, Lease: 1, Head: 1 << 20})
			case *protocol.EpochRequest:
				l.Step(sent.To, &protocol.EpochReply{
					ID: message.ID, HasAcknowledgment: true, Ready: allPartitions,
					HasResults: len(message.Keys)+len(message.Totals) > 0, Covered: l.history.head, Totals: make([]protocol.TotalResult, len(message.Totals)),
				})
			case *protocol.CommitBatch:
				reply := &protocol.VerdictBatch{Lease: 1, Number: message.Number, Head: l.history.head}
				for range message.Requests.Count {
					reply.Head++
					reply.Verdicts.Add(&protocol.Verdict{Position: reply.Head})
				}
				l.Step(sent.To, reply)
			}
		}
		env.Sent = env.Sent[:0]
	}
}

// BenchmarkPurchase times one row of an epoch of 256, from its batch to its result, without sockets.
func BenchmarkPurchase(b *testing.B) {
	source, requests := rand.NewChaCha8([32]byte{}), make([]*dcb.AppendRequest, 1<<10)
	for index := range requests {
		requests[index] = buildPurchase(source, index)
	}
	for _, storeCount := range []int{3, 24} {
		b.Run(fmt.Sprint(storeCount, "Stores"), func(b *testing.B) {
			var nodes []protocol.NodeInfo
			for index := range storeCount {
				nodes = append(nodes, protocol.NodeInfo{ID: protocol.NodeID(fmt.Sprint(index)), Machine: fmt.Sprint(index), Roles: protocol.RoleStorage | protocol.RoleSequencer})
			}
			clusterMap, err := placement.NewInitialMap(1, protocol.Hasher{PartitionCount: 64}, nodes)
			if err != nil {
				b.Fatal(err)
			}
			for index := range clusterMap.Nodes {
				clusterMap.Nodes[index].Down = false
			}
			env := machinetest.NewEnvironment(protocol.Address{Node: "gateway", Actor: protocol.ActorGateway}, 1)
			l, sink := New(env, Config{}), new(countingSink)
			l.Step(env.Address(), &protocol.View{Map: clusterMap, Leader: "0"})
			batcher, submittedCount := NewBackend(l, func(step func()) { step() }, nil).(backend.Batcher), 0
			b.ReportAllocs()
			for submittedCount < b.N {
				for range 16 {
					batch := batcher.OpenBatch(backend.BatchSource{Sink: sink, ExpectedBytes: 16 * 440})
					for range 16 {
						batch.AddAppend(requests[submittedCount%len(requests)], backend.BatchedCall{})
						submittedCount++
					}
					batch.Submit(time.Time{}, 0, false)
				}
				answerMessages(l, env, protocol.PartitionSet{1<<64 - 1})
			}
			if sink.count != submittedCount {
				b.Fatalf("%d of %d appends have committed", sink.count, submittedCount)
			}
		})
	}
}
