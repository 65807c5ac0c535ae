package sequencer

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func measureLiveHeap() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkRefusals measures a leader at 200,000 refusals a second, without sockets and disks. One operation is a log entry of 1,000 fences.
func BenchmarkRefusals(b *testing.B) {
	const entryLength, entryInterval = 1000, 5 * time.Millisecond
	c := startPartitionedCluster(b, protocol.SupportedVersions.Max, 1, benchmarkHasher, Config{LeaseTimeout: time.Hour})
	lease, leader, requests := c.grantLease(), c.nodes[0], make([]protocol.CommitRequest, entryLength)
	var durations []time.Duration
	var busyTime time.Duration
	for number := uint64(1); b.Loop(); number++ {
		for index := range requests {
			sequence := number*entryLength + uint64(index)
			requests[index] = protocol.CommitRequest{Sequence: sequence, Key: buildFingerprint(sequence), IsFence: true, CallScope: 1 << 40, CallID: uint32(sequence)}
		}
		batch := &protocol.CommitBatch{Lease: lease, Number: number, BatchWatermark: number, MapVersion: 1, Requests: protocol.EncodeRequests(requests...)}
		leader.env.Time, leader.env.Sent = leader.env.Time+entryInterval, leader.env.Sent[:0]
		leader.env.CompleteTasks()
		start := time.Now()
		leader.Step(clientAddress, batch)
		leader.Flush()
		durations = append(durations, time.Since(start))
		busyTime += durations[number-1]
	}
	leader.env.CompleteTasks()
	leader.Flush()
	slices.Sort(durations)
	b.ReportMetric(float64(busyTime)/float64(b.N*entryLength), "ns/refusal")
	b.ReportMetric(float64(durations[b.N*998/1000].Microseconds()), "p99.8-us/entry")
	b.ReportMetric(float64(len(protocol.Encode(nil, leader.state)))/1e6, "snapshot-MB")

	start := time.Now()
	index := newFenceIndex(&leader.state.keyFences)
	b.ReportMetric(float64(time.Since(start).Microseconds()), "us/election")
	oldToken := dcb.FenceToken{LogIndex: leader.state.applied.Index - min(uint64(10*time.Second/entryInterval), uint64(b.N))}
	stoppedCount := 0
	start = time.Now()
	for number := range uint64(entryLength * entryLength) {
		if index.isFenced(buildFingerprint(^number).Low, oldToken) {
			stoppedCount++
		}
	}
	b.ReportMetric(float64(time.Since(start))/entryLength/entryLength, "ns/old-call")
	b.ReportMetric(float64(stoppedCount), "stopped/million-old-calls")
	require.True(b, index.isFenced(requests[0].Key.Low, oldToken))

	heapBytes := measureLiveHeap()
	leader.leader.decider.fences, leader.state.keyFences = nil, keyFences{}
	b.ReportMetric((heapBytes-measureLiveHeap())/1e6, "leader-MB")
	runtime.KeepAlive(c)
}
