//go:build columnar

// The tag columnar replaces the write path with the one of journal/columnar-epochs.md, which takes much
// less processor time per append. It is off because that path is incomplete: it opens no existing data,
// and neither moves nor repairs partitions. Use it only for measurements, until the journal's list is empty.

package node

import (
	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/conversion"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func init() {
	// One lane carries several hundred thousand appends a second, and each further one adds frames and syncs.
	// The threads of a node are then often idle, which is when raw system calls gain.
	coresPerLane, usesRawSyscalls = 24, true
	openStorage = func(_ *Node, env machine.Environment, config blockstore.Config) (storageMachine, error) {
		return conversion.NewStore(env, config)
	}
	checkUpgradeSpace = conversion.CheckSpace
}
