//go:build columnar

package node

import (
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/gateway"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// payloadPlacement becomes "once" with -ldflags=-X, to measure lane.Config.StoresPayloadOnce.
var payloadPlacement string

func init() {
	newLane = func(env machine.Environment, config gateway.Config) laneMachine {
		return columnarLane{lane.New(env, lane.Config{
			FrameInterval: config.FrameInterval, MaxEpochWait: config.MaxEpochWait, KeepaliveInterval: config.KeepaliveInterval,
			StoresPayloadOnce: payloadPlacement == "once",
		})}
	}
}

// columnarLane does not forward epochs yet, so it ignores the loads of gateways.
type columnarLane struct{ *lane.Lane }

func (columnarLane) SetLoads(bool, []protocol.NodeID) {}

func (l columnarLane) NewBackend(post func(func())) backend.Backend {
	return lane.NewBackend(l.Lane, post)
}

func (columnarLane) NewArchive(func(func())) backend.Archive { return lane.RefusingArchive{} }
