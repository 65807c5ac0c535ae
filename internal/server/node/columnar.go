//go:build columnar

// The tag columnar replaces the write path with the one of journal/columnar-epochs.md, which takes much
// less processor time per append. It is off because that path is incomplete: it opens no existing data,
// and neither moves nor repairs partitions. Use it only for measurements, until the journal's list is empty.

package node

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func init() {
	// One lane carries several hundred thousand appends a second, and each further one adds frames and syncs.
	// The threads of a node are then often idle, which is when raw system calls gain.
	coresPerLane, usesRawSyscalls = 24, true
	openStorage = func(n *Node, env machine.Environment, config blockstore.Config) (storageMachine, error) {
		config.Index.MemoryBytes, config.Sleep = config.MemoryBytes*2/3+getMappedBytes(n.config.MemoryBytes), time.Sleep
		if n.config.memtableBytes != 0 {
			config.Index.MemoryBytes = 3 * int64(n.config.memtableBytes)
		}
		return conversion.NewStore(env, config)
	}
	// The index maps no file, and has that share of the memory in the heap.
	getUncountedBytes = func(int64) int64 { return 0 }
	checkUpgradeSpace = conversion.CheckSpace
}
