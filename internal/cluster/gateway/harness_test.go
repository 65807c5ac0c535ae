package gateway

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
	"github.com/wildgate/tagstore/internal/runtime/resend"
)

const (
	initialHead = 1000
	firstLease  = 7
)

// harness drives a gateway on node "a" of a one-partition cluster whose
// replicas and voters are "a", "b" and "c". The test plays all of them.
type harness struct {
	testing.TB
	env        *machinetest.Environment
	gateway    *Gateway
	backend    backend.Backend
	clusterMap *protocol.ClusterMap
}

type outcome[Result any] struct {
	done   bool
	result Result
	err    error
}

func (o *outcome[Result]) recordResult(result Result, err error) {
	if o.done {
		panic("Done ran twice")
	}
	*o = outcome[Result]{done: true, result: result, err: err}
}

func newHarness(t testing.TB) *harness { return newHarnessOn(t, "a") }

func newHarnessOn(t testing.TB, node protocol.NodeID) *harness {
	env := machinetest.NewEnvironment(protocol.Address{Node: node, Actor: protocol.ActorGateway}, 1)
	h := &harness{TB: t, env: env, gateway: New(env, Config{})}
	h.backend = NewBackend(h.gateway, func(step func()) { step() })
	nodes := []protocol.NodeID{"a", "b", "c"}
	h.clusterMap = &protocol.ClusterMap{Version: 1, Hasher: protocol.Hasher{PartitionCount: 1}, Partitions: []protocol.Partition{{Replicas: nodes}}}
	for _, id := range nodes {
		h.clusterMap.Nodes = append(h.clusterMap.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: id}, Incarnation: 1})
		h.clusterMap.Voters = append(h.clusterMap.Voters, protocol.Voter{Node: id})
	}
	h.deliverMessage("a", &protocol.View{Map: h.clusterMap, Leader: "a"})

	first := h.submitAppend(newRequest("", "setup"))
	h.grantLease(firstLease)
	h.acknowledgePrepares("a", "b", "c")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead})
	require.Equal(t, uint64(initialHead), first.result.FirstPosition)
	t.Cleanup(func() { require.NoError(t, env.Failure) })
	return h
}

func newRequest(key, tag string) *dcb.AppendRequest {
	return &dcb.AppendRequest{IdempotencyKey: key, Events: []dcb.Event{{Type: "T", Tags: []string{tag}}}}
}

func newConditionalRequest(tag string, after uint64) *dcb.AppendRequest {
	request := newRequest("", tag)
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, After: after}
	return request
}

func (h *harness) deliverMessage(from protocol.NodeID, message protocol.Message) {
	h.gateway.Step(protocol.Address{Node: from}, message)
	h.gateway.Flush()
}

func (h *harness) advanceTime(duration time.Duration) {
	for end := h.env.Time + duration; h.env.Time < end; {
		h.env.Time += machine.TickInterval
		h.gateway.Flush()
	}
}

func (h *harness) submitAppend(request *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult}})
	h.gateway.Flush()
	return result
}

func (h *harness) submitRead(request dcb.ReadRequest) *outcome[dcb.ReadPage] {
	result := &outcome[dcb.ReadPage]{}
	h.backend.SubmitReads([]backend.ReadCall{{Request: &request, Done: result.recordResult}})
	h.gateway.Flush()
	return result
}

func (h *harness) grantLease(lease protocol.LeaseID) {
	requests := machinetest.TakeMessages[*protocol.LeaseRequest](h.env)
	require.NotEmpty(h, requests)
	h.deliverMessage("a", &protocol.LeaseGrant{Nonce: requests[0].Message.Nonce, Lease: lease})
}

// answerPrepares answers the prepares sent to nodes, drops the others, and
// returns the number of records that were sent.
func (h *harness) answerPrepares(status protocol.PrepareStatus, nodes ...protocol.NodeID) (recordCount int) {
	for _, sent := range machinetest.TakeMessages[*protocol.PrepareBatch](h.env) {
		recordCount += len(sent.Message.Records)
		if slices.Contains(nodes, sent.To.Node) {
			h.deliverMessage(sent.To.Node, &protocol.PrepareReply{
				ID: sent.Message.ID, Status: status, Ready: protocol.PartitionSet{1},
				Incarnation: h.clusterMap.FindNode(sent.To.Node).Incarnation,
			})
		}
	}
	return recordCount
}

func (h *harness) acknowledgePrepares(nodes ...protocol.NodeID) int {
	return h.answerPrepares(protocol.PrepareStored, nodes...)
}

func (h *harness) answerLookups(answer func(protocol.Lookup) protocol.LookupResult) (lookupCount int) {
	for _, sent := range machinetest.TakeMessages[*protocol.LookupBatch](h.env) {
		for _, lookup := range sent.Message.Lookups {
			result := answer(lookup)
			result.ID = lookup.ID
			h.deliverMessage(sent.To.Node, &protocol.LookupReply{Results: []protocol.LookupResult{result}})
			lookupCount++
		}
	}
	return lookupCount
}

func (h *harness) answerHeads(head uint64) {
	for _, sent := range machinetest.TakeMessages[*protocol.HeadRequest](h.env) {
		h.deliverMessage("a", &protocol.HeadReply{ID: sent.Message.ID, Head: head})
	}
}

// takeCommitBatches returns the sent commit batches, without heartbeats.
func (h *harness) takeCommitBatches() []machinetest.Envelope[*protocol.CommitBatch] {
	return slices.DeleteFunc(machinetest.TakeMessages[*protocol.CommitBatch](h.env),
		func(sent machinetest.Envelope[*protocol.CommitBatch]) bool { return sent.Message.Number == 0 })
}

// decodedBatch is a commit batch with its requests decoded.
type decodedBatch struct {
	*protocol.CommitBatch
	Requests []protocol.CommitRequest
}

func decodeBatch(batch *protocol.CommitBatch) decodedBatch {
	return decodedBatch{batch, batch.Requests.Decode()}
}

func (h *harness) takeCommitBatch() decodedBatch {
	h.Helper()
	batches := h.takeCommitBatches()
	require.Len(h, batches, 1)
	return decodeBatch(batches[0].Message)
}

func (h *harness) decideBatch(batch decodedBatch, verdicts ...protocol.Verdict) {
	head := uint64(initialHead)
	for _, verdict := range verdicts {
		head = max(head, verdict.Position)
	}
	h.deliverMessage("a", &protocol.VerdictBatch{Lease: batch.Lease, Number: batch.Number, Verdicts: protocol.ListVerdicts(verdicts...), Head: head, Map: h.clusterMap})
}

func (h *harness) generateKey(position uint64) string {
	return resend.GenerateKey("key", *h.gateway.clusterID.Load(), position)
}
