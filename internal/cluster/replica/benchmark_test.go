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
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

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
// partitions, into the machine's serial work and its background tasks, with their I/O.
func BenchmarkStoreAndApply(b *testing.B) {
	const roundRecordCount = 600
	clusterMap := &protocol.ClusterMap{
		Hasher: protocol.Hasher{PartitionCount: 64}, Nodes: []protocol.Node{{NodeInfo: protocol.NodeInfo{ID: "a"}}},
		Partitions: slices.Repeat([]protocol.Partition{{Replicas: []protocol.NodeID{"a"}}}, 64), Voters: []protocol.Voter{{Node: "a"}},
	}
	env := machinetest.NewEnvironment(protocol.Address{Node: "a"}, 1)
	r, err := New(env, Config{FS: vfs.Default, Directory: b.TempDir()})
	require.NoError(b, err)
	r.Step(gatewayAddress, &protocol.View{Map: clusterMap})
	r.Flush()
	var totalTime, backgroundTime time.Duration
	for b.Loop() {
		prepares, lookups, frame := buildRound(clusterMap.Hasher, r.feed.cursor, roundRecordCount)
		frame.ID = r.feed.main.request.ID
		start := time.Now()
		for _, message := range []protocol.Message{prepares, lookups, frame} {
			r.Step(gatewayAddress, message)
			for r.Flush(); len(env.Tasks) > 0; r.Flush() {
				task, taskStart := env.Tasks[0], time.Now()
				env.Tasks = env.Tasks[1:]
				task.Work()
				backgroundTime += time.Since(taskStart)
				task.Done()
			}
		}
		totalTime += time.Since(start)
		env.Sent, env.Time = nil, env.Time+2*time.Millisecond
	}
	recordCount := b.N * roundRecordCount
	require.EqualValues(b, recordCount, r.Status().AppliedPosition)
	b.ReportMetric(float64(totalTime-backgroundTime)/float64(recordCount), "serial-ns/record")
	b.ReportMetric(float64(backgroundTime)/float64(recordCount), "background-ns/record")
	require.NoError(b, r.Close())
}
