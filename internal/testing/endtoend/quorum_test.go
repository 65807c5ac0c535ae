package endtoend

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	quorumPartitionCount = 8
	// probeCount appends miss a given partition with probability (7/8)^200.
	probeCount = 100
)

// quorumScenario is a cluster in which two nodes can fail while the sequencer
// and some partitions keep their quorum.
type quorumScenario struct {
	*localcluster.Cluster
	// majority is two replicas of one partition. It excludes the leader and has at most one voter.
	majority []int
	// gateway is neither a voter nor in majority. Its client does not resend.
	gateway        int
	gatewayClient  *client.Client
	leaderClient   *client.Client
	gatewayService tagstorev1.EventStoreClient
}

func startQuorumScenario(t *testing.T) *quorumScenario {
	s := &quorumScenario{Cluster: clustertest.Start(t, localcluster.Config{NodeCount: 6, PartitionCount: quorumPartitionCount, ProxyPeers: true})}
	var status dcb.Status
	waitUntil(t, "a leader is known", func() bool { status = getStatus(t, s.Cluster, 0); return status.Leader != "" })
	var nonVoters []int
	for _, node := range status.Nodes {
		if !node.Voter {
			nonVoters = append(nonVoters, findNode(s.Cluster, node.PeerAddress))
		}
	}
	s.majority = s.findMajority(t, &status, nonVoters)
	s.gateway = nonVoters[slices.IndexFunc(nonVoters, func(node int) bool { return !slices.Contains(s.majority, node) })]
	s.gatewayClient = connectClient(t, client.Config{Endpoints: []string{s.Nodes()[s.gateway].GRPCAddress}, DisableRetries: true})
	s.leaderClient = connectToNode(t, s.Cluster, findNode(s.Cluster, status.Leader))
	connection, err := grpc.NewClient(s.Nodes()[s.gateway].GRPCAddress, grpc.WithTransportCredentials(insecure.NewCredentials()))
	requireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	s.gatewayService = tagstorev1.NewEventStoreClient(connection)
	return s
}

// sendUnaryAppend returns the gateway's own answer. gatewayClient would replace it with
// outcome_unknown if a busy machine delayed the gateway's heartbeats by 0.4 s.
func (s *quorumScenario) sendUnaryAppend(ctx context.Context, request *dcb.AppendRequest) error {
	// The timeout equals the one that the client applies to a gateway with heartbeats.
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	_, err := s.gatewayService.Append(ctx, tagstorev1.FromAppendRequest(request))
	return tagstorev1.FromGRPCError(err)
}

func (s *quorumScenario) findMajority(t *testing.T, status *dcb.Status, nonVoters []int) []int {
	for _, partition := range status.Partitions {
		replicas := slices.DeleteFunc(slices.Clone(partition.Replicas), func(replica string) bool { return replica == status.Leader })
		first, second := findNode(s.Cluster, replicas[0]), findNode(s.Cluster, replicas[1])
		if slices.Contains(nonVoters, first) || slices.Contains(nonVoters, second) {
			return []int{first, second}
		}
	}
	t.Fatalf("no partition has a replica outside the voters: %+v", status)
	return nil
}

// classifyTags finds placement by trial, since the hash of tags is keyed. It
// returns the tags of appends that committed, and one append that was refused.
func (s *quorumScenario) classifyTags(t *testing.T) (availableTags []string, refused dcb.AppendRequest) {
	t.Helper()
	requests, errs := make([]dcb.AppendRequest, probeCount), make([]error, probeCount)
	var group sync.WaitGroup
	for index := range requests {
		requests[index] = newAppend(formatName("key", index), formatName("tag", index))
		group.Go(func() { errs[index] = s.sendUnaryAppend(t.Context(), &requests[index]) })
	}
	group.Wait()
	for index, err := range errs {
		switch {
		case err == nil:
			availableTags = append(availableTags, requests[index].Events[0].Tags[0])
		case dcb.GetCode(err) == dcb.CodeUnavailable && strings.Contains(err.Error(), "partition"):
			refused = requests[index]
		default:
			t.Fatalf("the append returned %v; expected success, or unavailable with the partition", err)
		}
	}
	if len(availableTags) == 0 || len(availableTags) == probeCount {
		t.Fatalf("%d of %d appends committed; expected some but not all", len(availableTags), probeCount)
	}
	return availableTags, refused
}

// buildSpanningAppend returns an append that needs both the partitions that
// have a quorum and one that has none.
func (s *quorumScenario) buildSpanningAppend(t *testing.T) dcb.AppendRequest {
	availableTags, refused := s.classifyTags(t)
	return newAppend(refused.IdempotencyKey, append(availableTags, refused.Events[0].Tags[0])...)
}

// countNodesInDoubt counts the running nodes that hold a prepared, undecided record.
// It reads the console's reports, which unlike a status wait for no absent node.
func (s *quorumScenario) countNodesInDoubt(t *testing.T) (count int) {
	for index, node := range s.Nodes() {
		if !s.IsRunning(index) {
			continue
		}
		response, err := http.Get("http://" + node.HTTPAddress + "/v1/console/report")
		requireNoError(t, err)
		var report struct{ InDoubtCount int }
		requireNoError(t, errors.Join(json.NewDecoder(response.Body).Decode(&report), response.Body.Close()))
		if response.StatusCode != http.StatusOK {
			t.Fatalf("the report of node %d has status %s", index, response.Status)
		}
		if report.InDoubtCount > 0 {
			count++
		}
	}
	return count
}

func TestPartitionWithoutQuorumRefusesOnlyItsAppends(t *testing.T) {
	t.Parallel()
	s := startQuorumScenario(t)
	for _, node := range s.majority {
		requireNoError(t, s.KillNode(node))
	}
	request := s.buildSpanningAppend(t)
	if err := s.sendUnaryAppend(t.Context(), &request); dcb.GetCode(err) != dcb.CodeUnavailable {
		t.Fatalf("the append returned %v; expected unavailable", err)
	}
	requireCopyCount(t, s.leaderClient, request, 0)

	restartNodes(t, s.Cluster, s.majority...)
	requireCopyCount(t, s.leaderClient, request, 0)
	requireSingleCommit(t, s.leaderClient, request)
}

func TestGatewayCrashAfterPartialPrepareCommitsNothing(t *testing.T) {
	t.Parallel()
	s := startQuorumScenario(t)
	for _, node := range s.majority {
		s.CutLink(s.gateway, node)
	}
	request := s.buildSpanningAppend(t)
	waitUntil(t, "the refused probes are dropped", func() bool { return s.countNodesInDoubt(t) == 0 })
	head, err := s.leaderClient.Head(t.Context())
	requireNoError(t, err)

	answer := make(chan error, 1)
	s.gatewayClient.AppendAsync(t.Context(), &request, func(_ dcb.AppendResult, err error) { answer <- err })
	waitUntil(t, "the reachable replicas have prepared the append", func() bool { return s.countNodesInDoubt(t) >= 2 })
	requireNoError(t, s.KillNode(s.gateway))
	if err := <-answer; !dcb.GetCode(err).IsTransient() {
		t.Fatalf("the append returned %v; expected a transient error", err)
	}

	// The prepared record is invisible, also to conditions, and locks nothing.
	requireCopyCount(t, s.leaderClient, request, 0)
	contender := newAppend("contender", request.Events[0].Tags...)
	contender.Condition = &dcb.AppendCondition{After: head}
	requireSingleCommit(t, s.leaderClient, contender)

	waitUntil(t, "the prepared record is dropped", func() bool { return s.countNodesInDoubt(t) == 0 })
	requireCopyCount(t, s.leaderClient, request, 0)
	requireSingleCommit(t, s.leaderClient, request)
}
