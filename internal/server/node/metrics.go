package node

import (
	"cmp"
	"io/fs"
	"math/bits"
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/procfs"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/contention"
	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/sequencer"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func newProbeCounter() *prometheus.CounterVec {
	return prometheus.NewCounterVec(prometheus.CounterOpts{Name: "tagstore_probes_total", Help: "Executions of rare protocol branches."}, []string{"name"})
}

func (n *Node) newRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(n.probes, nodeCollector{n}, collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// nodeCollector takes its values when it is scraped, so the machines maintain no metrics.
type nodeCollector struct{ node *Node }

// Describe sends nothing, which registers an unchecked collector: the set of
// metrics depends on the node's roles and state.
func (nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c nodeCollector) Collect(sink chan<- prometheus.Metric) {
	c.node.collectVersionMetrics(sink)
	c.node.collectRoleMetrics(sink)
	c.node.collectDeciderMetrics(sink)
	c.node.collectTrafficMetrics(sink)
	c.node.collectResourceMetrics(sink)
}

type metricSink chan<- prometheus.Metric

func (s metricSink) addMetric(kind prometheus.ValueType, name, help string, labels prometheus.Labels, value float64) {
	s <- prometheus.MustNewConstMetric(prometheus.NewDesc("tagstore_"+name, help, nil, labels), kind, value)
}

func (s metricSink) addGauge(name, help string, value float64) {
	s.addMetric(prometheus.GaugeValue, name, help, nil, value)
}

func (s metricSink) addCounter(name, help string, value uint64) {
	s.addMetric(prometheus.CounterValue, name, help, nil, float64(value))
}

func (s metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	s.addGauge(name, help, value)
}

// healthCollector exchanges messages with other nodes, so the console's reports leave it out.
type healthCollector struct{ nodeCollector }

func (n *Node) newHealthRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(healthCollector{nodeCollector{n}})
	return registry
}

func (c healthCollector) Collect(sink chan<- prometheus.Metric) { c.node.collectHealthMetrics(sink) }

func (n *Node) collectHealthMetrics(sink metricSink) {
	// A survey by every node of a large cluster would cost the square of its size.
	var survey sync.WaitGroup
	defer survey.Wait()
	if view := n.view.Load(); view == nil || view.Leader == n.info.ID || len(view.Map.Nodes) <= health.SmallClusterNodeCount {
		survey.Go(func() {
			status := n.surveyCluster()
			sink.addStandbyMetrics(&status)
			sink.addGauge("problems", "Problems that status reports.", float64(len(status.Problems)))
			sink.addZoneMetrics(&status)
			sink.addFlag("redundant", "1 if any one node may stop or lose its disk.", status.Redundant)
			sink.addFlag("available", "1 if a leader commits, every partition has a quorum, no restore or import is unfinished, and no standby takes over.", status.Health != dcb.HealthUnavailable)
		})
	}
	report := n.checkHealth()
	sink.addFlag("ready", "1 if the node has no fault and has caught up.", report.IsReady)
	if n.replica.loop != nil {
		currentCount := 0
		for _, word := range report.Current {
			currentCount += bits.OnesCount64(word)
		}
		sink.addGauge("replica_ready_partitions", "Hosted partitions that have caught up.", float64(currentCount))
	}
	if n.sequencer.loop != nil {
		sink.addFlag("sequencer_leader", "1 on a sequencer leader that commits.", report.Leader == n.info.ID)
	}
}

func (s metricSink) addZoneMetrics(status *dcb.Status) {
	nodeCounts, readyCounts, isRequired := map[string]float64{}, map[string]float64{}, map[string]float64{}
	for _, member := range status.Nodes {
		if nodeCounts[member.Zone]++; member.State == dcb.NodeReady {
			readyCounts[member.Zone]++
		}
	}
	for _, point := range status.SinglePointsOfFailure {
		if point.Machine == "" {
			isRequired[point.Zone] = 1
		}
	}
	for zone, count := range nodeCounts {
		labels := prometheus.Labels{"zone": strings.ToValidUTF8(zone, "?")}
		s.addMetric(prometheus.GaugeValue, "zone_nodes", "Members in the zone.", labels, count)
		s.addMetric(prometheus.GaugeValue, "zone_ready_nodes", "Members in the zone that are ready.", labels, readyCounts[zone])
		s.addMetric(prometheus.GaugeValue, "zone_single_point_of_failure", "1 if the loss of the zone would stop the sequencer or a partition.", labels, isRequired[zone])
	}
}

func (n *Node) collectVersionMetrics(sink metricSink) {
	sink.addMetric(prometheus.GaugeValue, "build_info", "1, with the release of the binary.", prometheus.Labels{"version": n.info.Release}, 1)
	sink.addGauge("min_cluster_version", "Lowest cluster version that the binary supports.", float64(n.info.Versions.Min))
	sink.addGauge("max_cluster_version", "Highest cluster version that the binary supports.", float64(n.info.Versions.Max))
	if view := n.view.Load(); view != nil {
		sink.addGauge("cluster_version", "Version of the encodings that the cluster uses.", float64(view.Map.GetClusterVersion()))
	}
}

func (n *Node) collectRoleMetrics(sink metricSink) {
	// The health metrics report the machines that do not answer.
	ignored := &health.Snapshot{}
	var lanes []lane.Status
	for _, gateway := range n.lanes {
		lanes = append(lanes, queryActor(ignored, gateway, (*lane.Lane).Status))
	}
	sink.addStageHistograms(lanes)
	if n.sequencer.loop != nil {
		status := queryActor(ignored, n.sequencer, (*sequencer.Sequencer).Status)
		sink.addGauge("sequencer_term", "Raft term.", float64(status.Term))
		sink.addGauge("sequencer_head_position", "Highest position that the voter has applied.", float64(status.Head))
		sink.addGauge("sequencer_leases", "Live gateway leases.", float64(status.LeaseCount))
		sink.addCounter("sequencer_run_commits_total", "Appends that the current leader has committed without decoding them.", status.RunCommitCount)
		sink.addLockMetrics(status.Locks)
		sink.addGauge("sequencer_feed_commits", "Commits retained for replicas.", float64(status.FeedCommitCount))
	}
	if n.replica.loop != nil {
		status := queryActor(ignored, n.replica, (*conversion.Store).Status)
		// That includes a store that has not answered.
		if !status.IsOpen {
			status.PendingErasureCount = 1
		}
		sink.addGauge("pending_erasures", "Erased events whose bytes the node may still store, or 1 if it cannot tell yet.", float64(status.PendingErasureCount))
		sink.addGauge("in_doubt_records", "Prepared records that are neither committed nor dropped.", float64(status.InDoubtCount))
		sink.addGauge("oldest_in_doubt_seconds", "Age of the oldest in-doubt record.", status.OldestInDoubt.Seconds())
		sink.addGauge("replica_applied_position", "Position that the hosted partitions have applied.", float64(status.AppliedPosition))
		sink.addGauge("replica_partitions", "Hosted partitions.", float64(status.PartitionCount))
		sink.addGauge("replica_acknowledging_partitions", "Hosted partitions in whose quorums the node counts.", float64(status.ReadyPartitionCount))
		sink.addCounter("replica_transferred_bytes_total", "Uncompressed records received from other replicas.", status.TransferredBytes)
		sink.addFlag("disk_full", "1 while appends are refused for lack of disk space.", status.DiskFull)
	}
}

func (s metricSink) addLockMetrics(statistics contention.Statistics) {
	s.addGauge("locks", "Locks that the sequencer leader tracks, held or free.", float64(statistics.LockCount))
	for kind, queue := range statistics.Queues {
		labels := prometheus.Labels{"kind": contention.ClaimKind(kind).String()}
		s.addMetric(prometheus.GaugeValue, "lock_waiters", "Writers that wait for a lock.", labels, float64(queue.WaiterCount))
		s.addMetric(prometheus.CounterValue, "lock_grants_total", "Writers that got a lock from the current leader.", labels, float64(queue.GrantCount))
		s.addMetric(prometheus.CounterValue, "lock_wait_seconds_total", "Time that those writers were queued.", labels, queue.WaitDuration.Seconds())
	}
}

func (n *Node) collectTrafficMetrics(sink metricSink) {
	statistics := &n.transport.Statistics
	sink.addCounter("network_sent_bytes_total", "Bytes sent to peers.", statistics.SentBytes.Load())
	sink.addCounter("network_received_bytes_total", "Bytes received from peers.", statistics.ReceivedBytes.Load())
	sink.addCounter("network_sent_frames_total", "Frames sent to peers.", statistics.SentFrames.Load())
	sink.addCounter("network_sent_messages_total", "Messages sent to peers.", statistics.SentMessages.Load())
	sink.addCounter("network_dropped_messages_total", "Messages dropped by a full or broken link.", statistics.DroppedMessages.Load())
	for _, loop := range n.loops {
		if loop != nil {
			labels := prometheus.Labels{"loop": getActorName(loop.Address().Actor)}
			sink.addMetric(prometheus.CounterValue, "loop_busy_seconds_total", "Time that a state machine has run.", labels, loop.BusyTime().Seconds())
			sink.addMetric(prometheus.CounterValue, "loop_dropped_messages_total", "Messages dropped by a full inbox.", labels, float64(loop.DroppedCount()))
		}
	}
}

// collectResourceMetrics omits the values that the operating system does not provide.
func (n *Node) collectResourceMetrics(sink metricSink) {
	fileBytes, allocatedBytes := measureDirectory(n.config.DataDirectory)
	sink.addGauge("disk_bytes", "Size of the files in the data directory.", float64(fileBytes))
	sink.addGauge("disk_allocated_bytes", "Space that those files occupy, including preallocated space.", float64(allocatedBytes))
	sink.addGauge("last_backup_timestamp_seconds", "Start of the last complete backup through this node, or 0.", float64(n.deciders.GetBackupTime().Unix()))
	if usage, err := vfs.Default.GetDiskUsage(n.config.DataDirectory); err == nil {
		sink.addGauge("disk_free_bytes", "Space that is available on the file system of the data directory.", float64(usage.AvailBytes))
		sink.addGauge("disk_capacity_bytes", "Size of that file system.", float64(usage.TotalBytes))
	}
	process, err := procfs.Self()
	if err != nil {
		return
	}
	if counters, err := process.IO(); err == nil {
		sink.addCounter("disk_written_bytes_total", "Bytes that the process has written to storage.", counters.WriteBytes)
	}
	if status, err := process.NewStatus(); err == nil {
		sink.addGauge("peak_memory_bytes", "Peak resident memory of the process.", float64(status.VmHWM))
	}
}

// measureDirectory skips files that are deleted during the walk.
func measureDirectory(directory string) (totalBytes, allocatedBytes int64) {
	_ = filepath.Walk(directory+string(filepath.Separator), func(path string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			totalBytes += info.Size()
			allocatedBytes += cmp.Or(durablefs.MeasureAllocatedBytes(vfs.Default, path), info.Size())
		}
		return nil
	})
	return totalBytes, allocatedBytes
}
