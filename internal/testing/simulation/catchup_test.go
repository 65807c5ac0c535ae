package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// runCopyScenario scales the replies of copies down, so that a simulated load fills them as a real peak does.
func runCopyScenario(t *testing.T, storageCount, transferBytes int, script func(s scenario)) {
	runBootstrapScenario(t, listSeparateRoles(1, storageCount, 1), func(s scenario) {
		s.waitUntilConverged()
		s.settings.replica.MaxTransferBytes = transferBytes
		s.restartStorageNodes(storageCount)
		script(s)
	})
}

// restartStorageNodes applies settings.replica in a cluster with one voter.
func (s scenario) restartStorageNodes(storageCount int) {
	for _, n := range s.nodes[1 : 1+storageCount] {
		s.killProcess(n)
		s.startProcess(n)
		s.waitUntilConverged()
	}
}

// startAppends submits an append from build at each interval, until stop is called.
func (s scenario) startAppends(interval time.Duration, build func() *dcb.AppendRequest) (stop func()) {
	isStopped := false
	var submit func()
	submit = func() {
		if !isStopped {
			s.submitAppend(s.getGateway().lanes[0], build())
			s.scheduleAction(s.addJitter(interval), submit)
		}
	}
	submit()
	return func() { isStopped = true }
}

// buildTaggedAppend returns an append whose events have different tags, and dataBytes of payload each.
func (s scenario) buildTaggedAppend(eventCount, dataBytes int) *dcb.AppendRequest {
	request := s.buildAppend()
	request.Events = nil
	for range eventCount {
		event := s.buildAppend(fmt.Sprint("tag:", s.random.Uint32()), fmt.Sprint("tag:", s.random.Uint32())).Events[0]
		event.Data = append(event.Data, make([]byte, dataBytes)...)
		request.Events = append(request.Events, event)
	}
	return request
}

func TestReturningReplicaCatchesUpUnderSustainedLoad(t *testing.T) {
	const outageDuration, roundTrip = 3 * time.Second, 40 * time.Millisecond
	outages := map[string]func(s scenario, target *node) (end func()){
		"crash": func(s scenario, target *node) func() {
			s.killProcess(target)
			return func() { s.startProcess(target) }
		},
		"isolation": func(s scenario, target *node) func() { return s.isolateNodes(target) },
	}
	for name, startOutage := range outages {
		t.Run(name, func(t *testing.T) {
			runCopyScenario(t, 3, 1<<10, func(s scenario) {
				s.settings.networkLatency = roundTrip / 2
				defer s.startAppends(4*time.Millisecond, func() *dcb.AppendRequest { return s.buildTaggedAppend(1, 200) })()
				target := s.listReplicas(0)[0]
				endOutage := startOutage(s, target)
				s.advanceTime(outageDuration)
				endOutage()
				s.advanceTime(outageDuration)
				for range 4 {
					head := s.clients.head
					s.advanceTime(5 * roundTrip)
					s.Greater(s.clients.head, head, "the load has stopped")
					s.GreaterOrEqual(target.process.replica.Status().AppliedPosition, head)
				}
			})
		})
	}
}

// The replica's queue of commits is full, so only further polls tell its paced copy how fast the head advances.
func TestCopyBetweenBusyNodesOvertakesTheLoad(t *testing.T) {
	runCopyScenario(t, 3, 1<<10, func(s scenario) {
		s.settings.replica.MaxPendingCommits, s.settings.syncLatency = 32, 30*time.Millisecond
		defer s.startAppends(10*time.Millisecond, func() *dcb.AppendRequest { return s.buildTaggedAppend(1, 200) })()
		target := s.listReplicas(0)[0]
		s.killProcess(target)
		s.advanceTime(2 * time.Second)
		s.startProcess(target)
		s.waitUntilConverged()
	})
}

func TestEmptyNodeReceivesEachRecordOnce(t *testing.T) {
	shapes := map[string]struct{ maxEventCount, maxDataBytes int }{
		"small": {1, 1}, "many tags": {12, 1}, "mixed sizes": {2, 4 << 10}, "large": {3, 24 << 10},
	}
	for name, shape := range shapes {
		for _, storageCount := range []int{3, 7} {
			t.Run(fmt.Sprintf("%s on %d nodes", name, storageCount), func(t *testing.T) {
				runCopyScenario(t, storageCount, 4<<10, func(s scenario) {
					stop := s.startAppends(5*time.Millisecond, func() *dcb.AppendRequest {
						return s.buildTaggedAppend(1+s.random.IntN(shape.maxEventCount), s.random.IntN(shape.maxDataBytes))
					})
					s.advanceTime(300 * time.Millisecond)
					stop()
					s.advanceTime(2 * time.Second)
					target := slices.MaxFunc(s.nodes, func(left, right *node) int { return len(s.listHosted(left)) - len(s.listHosted(right)) })
					receivedBytes := s.countTransferredBytes(target)
					s.wipeDisk(target)
					s.startProcess(target)
					s.waitUntilConverged()
					storedBytes := s.countStoredBytes(target)
					s.GreaterOrEqual(*receivedBytes, storedBytes)
					s.LessOrEqual(*receivedBytes, storedBytes*5/4)
				})
			})
		}
	}
}

func (s scenario) listHosted(n *node) (hosted []protocol.PartitionID) {
	for id, partition := range s.observer.latestMap.Partitions {
		if slices.Contains(partition.Replicas, n.info.ID) {
			hosted = append(hosted, protocol.PartitionID(id))
		}
	}
	return hosted
}

// The load per core is that of a storage node at the peak. The peers are never late, so only its byte rate can pace the copy.
func TestCopyUnderAHighLoadIsEven(t *testing.T) {
	const outageDuration, sampleInterval, appendInterval, appendBytes = time.Second, 200 * time.Millisecond, 4 * time.Millisecond, 20 << 10
	runScenario(t, listSeparateRoles(1, 3, 1), func(s scenario) {
		s.settings.replica = blockstore.Config{MemoryBytes: 64 << 20, SegmentBytes: 1 << 20, CoreCount: 1}
		s.restartStorageNodes(3)
		target := s.listReplicas(0)[0]
		reconnect := s.isolateNodes(target)
		defer s.startAppends(appendInterval, func() *dcb.AppendRequest {
			request := s.buildAppend()
			for range appendBytes / 8 {
				request.Events[0].Data = binary.LittleEndian.AppendUint64(request.Events[0].Data, s.random.Uint64())
			}
			return request
		})()
		s.advanceTime(outageDuration)
		reconnect()
		receivedBytes := s.countTransferredBytes(target)
		for end := s.now + outageDuration; target.process.replica.Status().AppliedPosition+20 < s.clients.head; {
			s.Less(s.now, end)
			head, previousBytes := s.clients.head, *receivedBytes
			s.advanceTime(sampleInterval)
			s.Less(*receivedBytes-previousBytes, 3*int(s.clients.head-head)*appendBytes)
		}
	})
}
