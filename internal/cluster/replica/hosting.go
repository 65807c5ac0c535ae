package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
)

const (
	// A memtable's share of Config.MemoryBytes is clamped to this range.
	minMemtableBytes = 64 << 10
	maxMemtableBytes = 16 << 20
)

func (r *Replica) handleView(view *protocol.View) {
	previous := r.view
	r.view, r.feed.pacing.hostCount = view, countHosts(view.Map)
	var err error
	if previous == nil {
		r.feed.source = r.feed.getNextVoter("")
		err = r.openStore()
	} else if view.Map.Version != previous.Map.Version {
		r.updatePartitions()
	}
	if err != nil {
		r.failNode(err)
	} else if view.Leader != "" && (previous == nil || view.Leader != previous.Leader) {
		r.feed.followLeader(view.Leader)
	}
}

// listHosts returns the nodes that hold data of a partition.
func listHosts(placement *protocol.Partition) []protocol.NodeID {
	hosts := slices.Concat(placement.Replicas, []protocol.NodeID{placement.Outgoing, placement.Learner})
	return slices.DeleteFunc(hosts, func(id protocol.NodeID) bool { return id == "" })
}

// updatePartitions is reconcilePartitions for a running node, which repeats it after a failure.
func (r *Replica) updatePartitions() {
	err := r.reconcilePartitions()
	if r.maintenance.hasUnopenedPartitions = err != nil; err != nil {
		r.postponeReplacements(err)
	}
}

// postponeReplacements takes the error of opening or removing an index. Both may be repeated.
func (r *Replica) postponeReplacements(err error) {
	if errors.Is(err, durablefs.ErrSyncFailed) {
		r.failNode(err)
		return
	}
	r.diskErrors.reportDiskError(err)
	r.maintenance.replacementDueAt = r.now + diskFullRetryDelay
}

// reconcilePartitions makes the hosted partitions those of the map. It opens no further index after a failure.
func (r *Replica) reconcilePartitions() (err error) {
	self := r.env.Address().Node
	for number := range r.view.Map.Partitions {
		id, placement := protocol.PartitionID(number), &r.view.Map.Partitions[number]
		isHost := slices.Contains(listHosts(placement), self)
		isRetired := slices.ContainsFunc(r.retired, func(p *partition) bool { return p.id == id })
		if p := r.partitions[id]; p != nil && !isHost {
			r.retirePartition(p)
		} else if p == nil && isHost && !isRetired && err == nil {
			err = r.addPartition(id)
		}
		if p := r.partitions[id]; p != nil {
			wasReplica := p.isReplica
			if p.isReplica = slices.Contains(placement.Replicas, self); p.isReplica && !wasReplica {
				p.required = max(p.required, placement.SwapPosition)
			}
		}
	}
	r.distributeMemory()
	return err
}

// getMemtableShare returns the size of one memtable. Half of memoryBytes holds up to two for each partition.
func getMemtableShare(memoryBytes, partitionCount int64) int64 {
	return min(max(memoryBytes/4/partitionCount, minMemtableBytes), maxMemtableBytes)
}

// distributeMemory gives each hosted partition an equal share.
func (r *Replica) distributeMemory() {
	partitionCount := int64(max(len(r.hosted), 1))
	memtableBytes := cmp.Or(r.config.Index.MemtableBytes, int(getMemtableShare(r.config.MemoryBytes, partitionCount)))
	mappedBytes := cmp.Or(r.config.Index.MappedBytes, int(r.config.MappedBytes/partitionCount))
	for _, p := range r.hosted {
		p.runWhenIdle(func() { p.index.SetMemoryLimits(memtableBytes, mappedBytes) })
	}
}

func (r *Replica) addPartition(id protocol.PartitionID) error {
	opened, err := index.Open(r.getIndexConfig(id))
	// Without a peer to rebuild from, damaged files are left for the operator.
	var damage error
	if isIndexDamage(err) && len(listHosts(&r.view.Map.Partitions[id])) > 1 {
		r.env.Probe("replica.index_damaged_at_start")
		r.env.Logger().Error("partition is damaged and will be rebuilt from a peer", "partition", id, "error", err)
		damage = err
		opened, err = index.OpenPlaceholder(r.getIndexConfig(id))
	}
	if err != nil {
		return err
	}
	p := &partition{
		id: id, index: opened, work: new(indexWork), lastPosition: opened.GetFlushedPosition(), damage: damage,
		required: r.getStartPosition(), transfer: transferState{peerCursor: int(id)},
	}
	r.partitions[id], r.hosted = p, append(r.hosted, p)
	// Fences are valid only with the commits of all hosted partitions.
	r.feed.main.request = nil
	return nil
}

func (r *Replica) retirePartition(p *partition) {
	r.env.Probe("replica.partition_retired")
	p.runWhenIdle(func() {
		for _, planned := range p.scans {
			r.replies.addResults(planned.buildRefusal())
		}
		for _, lookup := range p.lookups.removeLookups(func(waitingLookup) bool { return true }) {
			r.replies.addResults(lookup.buildRefusal())
		}
		p.index.Close()
	})
	r.partitions[p.id], r.retired = nil, append(r.retired, p)
	r.hosted = slices.DeleteFunc(r.hosted, func(hosted *partition) bool { return hosted == p })
}

// replacePartitions rebuilds damaged partitions and destroys one retired
// partition, once no job uses their files. It also repeats a failed updatePartitions.
func (r *Replica) replacePartitions() {
	if r.now < r.maintenance.replacementDueAt {
		return
	}
	if r.maintenance.hasUnopenedPartitions {
		r.updatePartitions()
	}
	for _, p := range r.hosted {
		if p.canRebuild && p.index.GetJobCount() == 0 && r.scrub.canStartRebuilds(r.hosted, r.now) {
			if err := r.rebuildPartition(p); err != nil {
				r.postponeReplacements(err)
				return
			}
		}
	}
	if len(r.retired) == 0 || r.maintenance.isDestroying || r.retired[0].isBusy || r.retired[0].index.GetJobCount() > 0 {
		return
	}
	r.maintenance.isDestroying = true
	config := r.getIndexConfig(r.retired[0].id)
	var err error
	r.env.RunInBackground(func() { err = destroyMovedIndex(config) }, func() {
		if r.maintenance.isDestroying = false; err != nil {
			r.postponeReplacements(err)
			return
		}
		r.retired = slices.Delete(r.retired, 0, 1)
		r.compactor.restartSweep()
		// The map may have assigned the partition to this node again.
		r.updatePartitions()
	})
}

// destroyUnhostedIndexes removes the partitions that moved away while the node was down.
func (r *Replica) destroyUnhostedIndexes() error {
	names, err := r.config.FS.List(r.directory)
	for id, p := range r.partitions {
		if name := getIndexName(protocol.PartitionID(id)); err == nil && p == nil && slices.Contains(names, name) {
			err = destroyMovedIndex(r.getIndexConfig(protocol.PartitionID(id)))
			r.compactor.restartSweep()
		}
	}
	if slices.Contains(names, sweepMarkerName) {
		r.compactor.restartSweep()
	}
	return err
}

func getIndexName(id protocol.PartitionID) string { return fmt.Sprintf("partition-%04d", id) }

func (r *Replica) getIndexConfig(id protocol.PartitionID) index.Config {
	config := r.config.Index
	config.FS, config.Directory = r.config.FS, r.getPath(getIndexName(id))
	config.Hasher, config.Partition = r.view.Map.Hasher, id
	config.StaggerOffset = uint16(xxhash.Sum64String(string(r.env.Address().Node)))
	return config
}
