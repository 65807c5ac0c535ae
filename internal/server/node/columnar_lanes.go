//go:build columnar

package node

import (
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

func init() {
	canErase = true
	newLane = func(env machine.Environment, config lane.Config) laneMachine {
		return columnarLane{lane.New(env, config)}
	}
}

// columnarLane does not forward epochs yet, so it ignores the loads of gateways.
type columnarLane struct{ *lane.Lane }

func (columnarLane) SetLoads(bool, []protocol.NodeID) {}

func (l columnarLane) NewBackend(post func(func())) backend.Backend {
	return lane.NewBackend(l.Lane, post)
}

func (l columnarLane) NewArchive(post func(func())) backend.Archive {
	return lane.NewArchive(l.Lane, post)
}
