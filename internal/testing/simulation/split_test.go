package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
)

func TestKeyEntryAnswersWithoutThePartitionOfTheEvents(t *testing.T) {
	runScenario(t, listSeparateRoles(1, 6, 1), func(s scenario) {
		hasher, keyReplicas := s.observer.latestMap.Hasher, s.listReplicas(0)
		request := s.buildAppendTo(0)
		request.Receipt = dcb.Receipt{CommandHash: 7, Result: []byte("bought")}
		request.Events[0].Metadata = map[string]string{"trace": "1"}
		var tagReplicas []*node
		for suffix := 0; tagReplicas == nil; suffix++ {
			s.Less(suffix, 1000, "no partition is disjoint from partition 0")
			request.Events[0].Tags = []string{fmt.Sprint("tag:", suffix)}
			replicas := s.listReplicas(hasher.GetPartition(hasher.HashTag(request.Events[0].Tags[0])))
			if !slices.ContainsFunc(replicas, func(n *node) bool { return slices.Contains(keyReplicas, n) }) {
				tagReplicas = replicas
			}
		}
		original, err := s.executeAppend(request)
		s.NoError(err)
		s.Positive(s.counters["row without events"])
		s.advanceTime(time.Second)
		s.False(s.holdsEvents(keyReplicas[0], s.observer.commits[original.FirstPosition]))

		endIsolation := s.isolateNodes(tagReplicas...)
		lane := s.getGateway().lanes[0]
		status, err := waitForAnswer(s.cluster, submitCall(s.cluster, lane, lane.SubmitKeyLookups,
			&dcb.KeyRequest{IdempotencyKey: request.IdempotencyKey}, func(dcb.KeyStatus, error) {}))
		s.NoError(err)
		s.Equal(dcb.KeyStatus{Committed: true, FirstPosition: original.FirstPosition, LastPosition: original.LastPosition, Receipt: request.Receipt}, status)
		reused := s.buildAppend()
		reused.IdempotencyKey = request.IdempotencyKey
		s.requireAppendCode(dcb.CodeIdempotencyKeyReused, reused)
		endIsolation()
		s.waitUntilConverged()

		retried := *request
		retried.Events = slices.Clone(request.Events)
		retried.Events[0].Metadata = map[string]string{"trace": "2"}
		result, err := waitForAnswer(s.cluster, s.submitAppendAs(lane, backend.Caller{MayRead: true}, &retried, request))
		s.NoError(err)
		s.Equal(dcb.AppendResult{FirstPosition: original.FirstPosition, LastPosition: original.LastPosition, Duplicate: true}, result)
	})
}
