package replica

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/machine/machinetest"
	"github.com/wildgate/tagstore/internal/protocol"
)

// timedEnvironment sums the time of the work that a server would run in parallel.
type timedEnvironment struct {
	*machinetest.Environment
	parallelTime time.Duration
}

func (e *timedEnvironment) RunInParallel(count int, work func(index int)) {
	start := time.Now()
	e.Environment.RunInParallel(count, work)
	e.parallelTime += time.Since(start)
}

// buildRound returns the prepares, key lookups and commits of count two-tag appends after head.
func buildRound(hasher protocol.Hasher, head, count uint64) (*protocol.PrepareBatch, *protocol.LookupBatch, *protocol.FeedFrame) {
	prepares, lookups := &protocol.PrepareBatch{Lease: testLease}, &protocol.LookupBatch{}
	frame := &protocol.FeedFrame{
		From: head, To: head + count, Head: head + count,
		Fences: &protocol.Fences{Leases: []protocol.LeaseFence{{Lease: testLease, Watermark: head}}},
	}
	for id := range protocol.PartitionID(hasher.PartitionCount) {
		frame.Partitions = append(frame.Partitions, protocol.PartitionFeed{Partition: id})
	}
	for position := head + 1; position <= head+count; position++ {
		key, tags := fmt.Sprintf("key-%020d", position), []string{fmt.Sprint("a:", rand.IntN(200_000)), fmt.Sprint("b:", rand.Int32())}
		record := protocol.EncodeRecord(key, []dcb.Event{{Type: "Measured", Tags: tags, Data: make([]byte, 200)}})
		prepares.Records = append(prepares.Records, protocol.PreparedRecord{Sequence: position, Record: record})
		home := hasher.GetPartition(hasher.HashKey(key))
		// Each of three replicas answers a third of the key checks.
		if position%3 == 0 {
			lookups.Lookups = append(lookups.Lookups, protocol.Lookup{Kind: protocol.LookupKey, Partition: home, Key: hasher.HashKey(key + "?")})
		}
		partitions := []protocol.PartitionID{home, hasher.GetPartition(hasher.HashTag(tags[0])), hasher.GetPartition(hasher.HashTag(tags[1]))}
		slices.Sort(partitions)
		for _, id := range slices.Compact(partitions) {
			commit := protocol.Commit{Attempt: protocol.AttemptID{Lease: testLease, Sequence: position}, Position: position}
			frame.Partitions[id].Commits = append(frame.Partitions[id].Commits, commit)
		}
	}
	return prepares, lookups, frame
}

// BenchmarkStoreAndApply splits the cost of a record, on a node with 64
// partitions, into the machine's serial work and its parallel phase.
func BenchmarkStoreAndApply(b *testing.B) {
	const roundRecordCount = 600
	clusterMap := &protocol.ClusterMap{
		Hasher: protocol.Hasher{PartitionCount: 64}, Nodes: []protocol.Node{{NodeInfo: protocol.NodeInfo{ID: "a"}}},
		Partitions: slices.Repeat([]protocol.Partition{{Replicas: []protocol.NodeID{"a"}}}, 64), Voters: []protocol.Voter{{Node: "a"}},
	}
	env := &timedEnvironment{Environment: machinetest.NewEnvironment(protocol.Address{Node: "a"}, 1)}
	r, err := New(env, Config{FS: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	r.Step(gatewayAddress, &protocol.View{Map: clusterMap})
	r.Flush()
	var machineTime time.Duration
	for b.Loop() {
		prepares, lookups, frame := buildRound(clusterMap.Hasher, r.feed.cursor, roundRecordCount)
		frame.ID = r.feed.main.request.ID
		start := time.Now()
		for _, message := range []protocol.Message{prepares, lookups, frame} {
			r.Step(gatewayAddress, message)
			r.Flush()
		}
		machineTime += time.Since(start)
		env.CompleteTasks()
		env.Sent, env.Time = nil, env.Time+2*time.Millisecond
	}
	recordCount := b.N * roundRecordCount
	require.EqualValues(b, recordCount, r.Status().AppliedPosition)
	b.ReportMetric(float64(machineTime-env.parallelTime)/float64(recordCount), "serial-ns/record")
	b.ReportMetric(float64(env.parallelTime)/float64(recordCount), "parallel-ns/record")
	require.NoError(b, r.Close())
}
