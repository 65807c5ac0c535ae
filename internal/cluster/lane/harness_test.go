package lane

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/machine"
	"github.com/wildgate/tagstore/internal/cluster/machine/machinetest"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/contract/resend"
	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	initialHead = 1000
	firstLease  = 7
)

// harness drives a lane on node "a" of a one-partition cluster whose
// replicas and voters are "a", "b" and "c". The test plays all of them.
type harness struct {
	testing.TB
	env        *machinetest.Environment
	lane       *Lane
	backend    backend.Backend
	clusterMap *protocol.ClusterMap
	// prepares and checks have the unanswered requests to replicas.
	prepares, checks []sentRequest
}

func newHarness(t testing.TB) *harness { return newHarnessOn(t, "a") }

func newRequest(key, tag string) *dcb.AppendRequest {
	return &dcb.AppendRequest{IdempotencyKey: key, Events: []dcb.Event{{Type: "T", Tags: []string{tag}}}}
}

func newConditionalRequest(tag string, after uint64) *dcb.AppendRequest {
	request := newRequest("", tag)
	request.Condition = &dcb.AppendCondition{FailIfEventsMatch: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, After: after}
	return request
}

func (h *harness) deliverMessage(from protocol.NodeID, message protocol.Message) {
	h.lane.Step(protocol.Address{Node: from}, message)
	h.flushLane()
}

func (h *harness) advanceTime(duration time.Duration) {
	for end := h.env.Time + duration; h.env.Time < end; {
		h.env.Time += machine.TickInterval
		h.flushLane()
	}
}

func (h *harness) submitAppend(request *dcb.AppendRequest) *outcome[dcb.AppendResult] {
	result := &outcome[dcb.AppendResult]{}
	h.backend.SubmitAppends([]backend.AppendCall{{Request: request, Done: result.recordResult}})
	h.flushLane()
	return result
}

func (h *harness) grantLease(lease protocol.LeaseID) {
	requests := machinetest.TakeMessages[*protocol.LeaseRequest](h.env)
	require.NotEmpty(h, requests)
	h.deliverMessage("a", &protocol.LeaseGrant{Nonce: requests[0].Message.Nonce, Lease: lease})
}

func (h *harness) acknowledgePrepares(nodes ...protocol.NodeID) int {
	return h.answerPrepares(protocol.PrepareStored, nodes...)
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
	return resend.GenerateKey("key", h.lane.topology.historyID, position)
}

func (o *outcome[Result]) isDone() bool { return o.answerCount > 0 }

func (o *outcome[Result]) recordResult(result Result, err error) {
	if o.result, o.err, o.answerCount = result, err, o.answerCount+1; o.answerCount > 1 {
		panic("a call has a second answer")
	}
}

func newHarnessOn(t testing.TB, node protocol.NodeID) *harness {
	env := machinetest.NewEnvironment(protocol.Address{Node: node, Actor: protocol.ActorGateway}, 1)
	h := &harness{TB: t, env: env, lane: New(env, Config{}), clusterMap: &protocol.ClusterMap{Voters: []protocol.Voter{{Node: "a"}, {Node: "b"}, {Node: "c"}}}}
	h.backend = NewBackend(h.lane, func(step func()) { step() }, nil)
	h.setReplicas("abc")
	first := h.submitAppend(newRequest("", "setup"))
	h.grantLease(firstLease)
	h.acknowledgePrepares("a", "b", "c")
	h.decideBatch(h.takeCommitBatch(), protocol.Verdict{Position: initialHead})
	require.Equal(t, uint64(initialHead), first.result.FirstPosition)
	t.Cleanup(func() { require.NoError(t, env.Failure) })
	return h
}

// flushLane also runs the flushes that one schedules for the same time.
func (h *harness) flushLane() {
	for range 3 {
		h.lane.Flush()
	}
}

// changeMap installs the next version of the map, in which change may modify the lists.
func (h *harness) changeMap(change func(*protocol.ClusterMap)) {
	next := *h.clusterMap
	next.Version, next.Nodes, next.Partitions = next.Version+1, slices.Clone(next.Nodes), slices.Clone(next.Partitions)
	change(&next)
	h.clusterMap = &next
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
}

// setReplicas installs a map with one partition per element of sets, in which each letter is a node.
func (h *harness) setReplicas(sets ...string) {
	h.changeMap(func(next *protocol.ClusterMap) {
		next.Hasher.PartitionCount, next.Partitions, next.Nodes = uint16(len(sets)), make([]protocol.Partition, len(sets)), nil
		for _, letter := range "abcdef" {
			next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: protocol.NodeID(letter)}, Incarnation: 1})
		}
		for index, set := range sets {
			next.Partitions[index].ChangedVersion = next.Version
			for _, letter := range set {
				next.Partitions[index].Replicas = append(next.Partitions[index].Replicas, protocol.NodeID(letter))
			}
		}
	})
}

// setDownNodes installs a map in which exactly downNodes are marked down.
func (h *harness) setDownNodes(downNodes ...protocol.NodeID) {
	h.changeMap(func(next *protocol.ClusterMap) {
		for index := range next.Nodes {
			next.Nodes[index].Down = slices.Contains(downNodes, next.Nodes[index].ID)
		}
	})
}

func (h *harness) findName(hash func(string) protocol.Fingerprint, suffix string, partition protocol.PartitionID) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint(number) + suffix; h.clusterMap.Hasher.GetPartition(hash(name)) == partition {
			return name
		}
	}
}

// newRequestOn returns an append with its key on partition 0, and a tag on each of tagPartitions.
func (h *harness) newRequestOn(tagPartitions ...protocol.PartitionID) *dcb.AppendRequest {
	hasher, event := h.clusterMap.Hasher, dcb.Event{Type: "T", Data: make([]byte, 100)}
	for _, partition := range tagPartitions {
		event.Tags = append(event.Tags, h.findName(hasher.HashTag, "", partition))
	}
	return &dcb.AppendRequest{IdempotencyKey: h.findName(hasher.HashKey, h.generateKey(initialHead), 0), Events: []dcb.Event{event}}
}

type sentRequest = machinetest.Envelope[*protocol.EpochRequest]

// sortRequests moves the sent requests to h.prepares, h.checks or both.
func (h *harness) sortRequests() {
	for _, sent := range machinetest.TakeMessages[*protocol.EpochRequest](h.env) {
		hasChecks := len(sent.Message.Keys)+len(sent.Message.Totals) > 0
		if hasChecks {
			h.checks = append(h.checks, sent)
		}
		if !hasChecks || len(sent.Message.Block) > 0 {
			h.prepares = append(h.prepares, sent)
		}
	}
}

// takePrepares includes probes.
func (h *harness) takePrepares() (prepares []sentRequest) {
	h.sortRequests()
	prepares, h.prepares = h.prepares, nil
	return prepares
}

func (h *harness) decodeBlock(block format.Block) (columns format.Columns) {
	if len(block) > 0 {
		require.NoError(h, block.Decode(&columns))
	}
	return columns
}

func (h *harness) answerPrepare(sent sentRequest, status protocol.PrepareStatus) {
	h.deliverMessage(sent.To.Node, &protocol.EpochReply{
		ID: sent.Message.ID, HasAcknowledgment: true, Status: status, Ready: protocol.PartitionSet{math.MaxUint64}, Incarnation: h.clusterMap.FindNode(sent.To.Node).Incarnation,
	})
}

// answerPrepares answers the blocks sent to nodes, drops the others, and returns the number of rows in all.
func (h *harness) answerPrepares(status protocol.PrepareStatus, nodes ...protocol.NodeID) (rowCount int) {
	for _, sent := range h.takePrepares() {
		if rowCount += len(h.decodeBlock(sent.Message.Block).Rows); slices.Contains(nodes, sent.To.Node) {
			h.answerPrepare(sent, status)
		}
	}
	return rowCount
}

// fillChecks answers the requests with checks, and returns the number of their keys and totals. fillReply gets a reply without a match.
func (h *harness) fillChecks(covered uint64, fillReply func(*protocol.EpochRequest, *protocol.EpochReply)) (lookupCount int) {
	h.sortRequests()
	checks := h.checks
	h.checks = nil
	for _, sent := range checks {
		reply := &protocol.EpochReply{ID: sent.Message.ID, HasResults: true, Covered: covered, Totals: make([]protocol.TotalResult, len(sent.Message.Totals))}
		fillReply(sent.Message, reply)
		h.deliverMessage(sent.To.Node, reply)
		lookupCount += len(sent.Message.Keys) + len(sent.Message.Totals)
	}
	return lookupCount
}

// answerChecks is fillChecks with the same result, if any, for each total.
func (h *harness) answerChecks(covered uint64, result ...protocol.TotalResult) int {
	return h.fillChecks(covered, func(_ *protocol.EpochRequest, reply *protocol.EpochReply) {
		copy(reply.Totals, slices.Repeat(result, len(reply.Totals)))
	})
}

// takeCommitRequests returns the requests of all sent batches.
func (h *harness) takeCommitRequests() (requests []protocol.CommitRequest) {
	for _, sent := range h.takeCommitBatches() {
		requests = append(requests, sent.Message.Requests.Decode()...)
	}
	return requests
}
