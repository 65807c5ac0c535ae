package replica

import (
	"encoding/base64"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine/machinetest"
)

var (
	benchmarkHostedCount = flag.Int("hosted", 8, "partitions, of 64, on the node of BenchmarkNode")
	benchmarkAppendCount = flag.Uint64("appends", 2_000_000, "appends to the whole cluster in BenchmarkNode")
)

const (
	benchmarkLaneCount  = 16
	epochAppendCount    = 240
	benchmarkAppendTime = time.Second / 310_000
)

// nodeTraffic generates one node's share of appends with three limits, shaped like those of the on-sale.
type nodeTraffic struct {
	hasher protocol.Hasher
	source *rand.ChaCha8
	random *rand.Rand
	shows  *rand.Zipf
	head   uint64
	// frame gets the commits of the current round, which are collected by partition.
	frame   *protocol.FeedFrame
	commits [][]protocol.Commit
}

func isHostedInBenchmark(id protocol.PartitionID) bool { return int(id) < *benchmarkHostedCount }

// buildRound returns one epoch of each lane, and leaves their commits in n.frame.
func (n *nodeTraffic) buildRound() (prepares, lookups []protocol.Message) {
	n.frame = &protocol.FeedFrame{From: n.head, Fences: new(protocol.Fences)}
	n.commits = make([][]protocol.Commit, *benchmarkHostedCount)
	firstSequence := n.head / benchmarkLaneCount
	for lease := protocol.LeaseID(1); lease <= benchmarkLaneCount; lease++ {
		prepare, lookup := &protocol.PrepareBatch{Lease: lease}, new(protocol.LookupBatch)
		for offset := range uint64(epochAppendCount) {
			n.addAppend(protocol.AttemptID{Lease: lease, Sequence: firstSequence + offset}, prepare, lookup)
		}
		prepares, lookups = append(prepares, prepare), append(lookups, lookup)
		n.frame.Fences.Leases = append(n.frame.Fences.Leases, protocol.LeaseFence{Lease: lease, Watermark: firstSequence - min(firstSequence, 8*epochAppendCount)})
	}
	for id, commits := range n.commits {
		n.frame.Partitions = append(n.frame.Partitions, protocol.PartitionFeed{Partition: protocol.PartitionID(id), Commits: protocol.EncodeCommits(commits...)})
	}
	n.frame.To, n.frame.Head = n.head, n.head
	return prepares, lookups
}

func (n *nodeTraffic) addAppend(attempt protocol.AttemptID, prepares *protocol.PrepareBatch, lookups *protocol.LookupBatch) {
	n.head++
	key := "0123456789ab" + strconv.FormatUint(n.head, 16)
	names := []string{"customer:0123456789ab-" + strconv.Itoa(n.random.IntN(40_000_000)), "show:0123456789ab-hot"}
	if n.random.IntN(6) > 0 {
		names[1] = "show:0123456789ab-" + strconv.FormatUint(n.shows.Uint64(), 10)
	}
	// The fingerprints and partitions are those of the customer, the show and the key.
	hashes := []protocol.Fingerprint{n.hasher.HashTag(names[0]), n.hasher.HashTag(names[1]), n.hasher.HashKey(key)}
	partitions := []protocol.PartitionID{n.hasher.GetPartition(hashes[0]), n.hasher.GetPartition(hashes[1]), n.hasher.GetPartition(hashes[2])}
	for index, id := range partitions {
		if !isHostedInBenchmark(id) {
			continue
		}
		if slices.Index(partitions, id) == index {
			commit := protocol.Commit{Attempt: attempt, Position: n.head, Timestamp: (time.Duration(n.frame.From) * benchmarkAppendTime).Microseconds()}
			n.commits[id] = append(n.commits[id], commit)
		}
		// With one replica lost, each of the others answers half of the lookups.
		if n.head%2 == 0 {
			lookup := protocol.Lookup{Kind: protocol.LookupKey, Partition: id, Key: hashes[2]}
			if index < len(names) {
				lookup.Kind, lookup.Item = protocol.LookupTotal, protocol.Item{Types: []protocol.Fingerprint{n.hasher.HashType("TicketsPurchased")}, Tags: hashes[index:2]}
			}
			lookups.Lookups = append(lookups.Lookups, lookup)
		}
	}
	for _, record := range n.encodeRecords(key, names, partitions) {
		prepares.Records = append(prepares.Records, protocol.PreparedRecord{Sequence: attempt.Sequence, Record: record})
	}
}

func (n *nodeTraffic) encodeRecords(key string, tags []string, partitions []protocol.PartitionID) (records []protocol.Record) {
	isSplit := !slices.Contains(partitions[:2], partitions[2]) && *benchmarkHostedCount < int(n.hasher.PartitionCount)
	if slices.ContainsFunc(partitions[:2], isHostedInBenchmark) {
		var token [75]byte
		_, _ = n.source.Read(token[:])
		data := fmt.Appendf(nil, `{"purchase":%q,"tickets":2,"seen":"%014x","token":%q,"channel":"web-app"}`, key, n.random.Uint32N(1<<16), base64.RawURLEncoding.EncodeToString(token[:]))
		encoded := protocol.EncodeSplittableRecord(key, []dcb.Event{{Type: "TicketsPurchased", Tags: tags, Data: data, Quantity: new(1 + n.random.Int64N(4))}}, dcb.Receipt{})
		if records = append(records, encoded.GetWhole()); isSplit {
			records[0] = encoded.Split(partitions[n.random.IntN(2)])
		}
	}
	if isSplit && isHostedInBenchmark(partitions[2]) {
		digest := n.random.Uint64()
		entry := protocol.KeyEntryFields{Key: n.hasher.HashKey(key), Digest: digest, RecordSummary: protocol.RecordSummary{EventCount: 1, ContentDigest: digest}}
		records = append(records, entry.Encode())
	}
	return records
}

// measureSteps returns the CPU time of messages and of all background work that follows them.
func measureSteps(b *testing.B, r *Replica, env *machinetest.Environment, messages ...protocol.Message) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	for _, message := range messages {
		r.Step(gatewayAddress, message)
	}
	for r.Flush(); len(env.Tasks) > 0; r.Flush() {
		env.CompleteTasks()
	}
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkNode reports one node's CPU time per append to the cluster, for each quarter of a growing store. Run it with -benchtime 1x.
func BenchmarkNode(b *testing.B) {
	traffic := &nodeTraffic{hasher: protocol.Hasher{PartitionCount: 64}, source: rand.NewChaCha8([32]byte{})}
	traffic.random = rand.New(traffic.source)
	traffic.shows = rand.NewZipf(traffic.random, 1.001, 1, 200_000)
	clusterMap := &protocol.ClusterMap{
		Hasher: traffic.hasher, Nodes: []protocol.Node{{NodeInfo: protocol.NodeInfo{ID: "a"}}},
		Partitions: make([]protocol.Partition, 64), Voters: []protocol.Voter{{Node: "a"}},
	}
	for id := range *benchmarkHostedCount {
		clusterMap.Partitions[id].Replicas = []protocol.NodeID{"a"}
	}
	env := machinetest.NewEnvironment(protocol.Address{Node: "a"}, 1)
	r, err := New(env, Config{FS: vfs.Default, Directory: b.TempDir(), MemoryBytes: int64(min(*benchmarkHostedCount, 8)) * 80 << 20})
	require.NoError(b, err)
	measureSteps(b, r, env, &protocol.View{Map: clusterMap})
	for quarter := range uint64(4) {
		b.Run(fmt.Sprint("Quarter", quarter+1), func(b *testing.B) {
			start, times := traffic.head, map[string]time.Duration{}
			for traffic.head < start+*benchmarkAppendCount/4 {
				prepares, lookups := traffic.buildRound()
				times["prepare"] += measureSteps(b, r, env, prepares...)
				times["lookup"] += measureSteps(b, r, env, lookups...)
				traffic.frame.ID = r.feed.main.request.ID
				times["apply"] += measureSteps(b, r, env, traffic.frame)
				env.Sent, env.Time = nil, time.Duration(traffic.head)*benchmarkAppendTime
				times["maintenance"] += measureSteps(b, r, env)
			}
			require.Equal(b, traffic.head, r.Status().AppliedPosition)
			for name, total := range times {
				b.ReportMetric(float64(total)/float64(traffic.head-start), name+"-ns/append")
			}
			var indexBytes uint64
			for _, p := range r.hosted {
				indexBytes += p.index.GetStatistics().DiskBytes
			}
			b.ReportMetric(float64(indexBytes)/float64(traffic.head), "index-B/append")
		})
	}
	require.NoError(b, r.Close())
}
