//go:build columnar

// The tag columnar replaces the write path with the one of journal/columnar-epochs.md, which takes much
// less processor time per append. It is off because that path is incomplete: it opens no existing data,
// and neither moves nor repairs partitions. Use it only for measurements, until the journal's list is empty.

package node

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/replica"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func init() {
	// One lane carries several hundred thousand appends a second, and each further one adds frames and syncs.
	// The threads of a node are then often idle, which is when raw system calls gain.
	coresPerLane, usesRawSyscalls = 24, true
	openStorage = func(env machine.Environment, config replica.Config) (storageMachine, error) {
		store, err := blockstore.New(env, blockstore.Config{
			FS: config.FS, Directory: config.Directory, MemoryBytes: config.MemoryBytes, CacheableLogBytes: config.CacheableLogBytes, CoreCount: config.CoreCount,
		})
		return blockStorage{store}, err
	}
}

// blockStorage reports the status of a store as that of a replica.
type blockStorage struct{ *blockstore.Store }

func (b blockStorage) GetHealth() replica.Health { return b.Status().Health }

func (b blockStorage) Status() replica.Status {
	stored := b.GetStatus()
	status := replica.Status{PartitionCount: len(stored.Partitions), TransferredBytes: stored.TransferredBytes, Health: replica.Health{
		Ready: stored.IsCurrent, DiskFull: stored.IsDiskFull, AppliedPosition: stored.Applied, LogEnd: stored.LogEnd, DurableLogEnd: stored.DurableLogEnd,
		Partitions: map[protocol.PartitionID]replica.PartitionHealth{},
	}}
	for _, id := range stored.Partitions {
		status.Partitions[id] = replica.PartitionHealth{Durable: stored.Durable, IsAcknowledging: stored.IsCurrent}
	}
	if stored.IsCurrent {
		status.ReadyPartitionCount = status.PartitionCount
	} else {
		status.Problems = []dcb.Problem{{Description: "its partitions are catching up", Action: "wait, and keep their other replicas running"}}
	}
	return status
}
