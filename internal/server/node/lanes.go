package node

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/gateway"
	"github.com/wildgate/tagstore/internal/cluster/lane"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// laneMachine is what a node needs of a gateway lane. The methods are as in package lane.
type laneMachine interface {
	machine.Machine
	machine.Idler
	Status() lane.Status
	IssueCallScope() uint64
	GetFenceToken() dcb.FenceToken
	SetLoads(isShedding bool, busyNodes []protocol.NodeID)
	ProbeStorage() (isCutOff bool)
	NewBackend(post func(func())) backend.Backend
	NewArchive(post func(func())) backend.Archive
}

// newLane is replaced in a build with the tag columnar.
var newLane = func(env machine.Environment, config lane.Config) laneMachine {
	return recordLane{gateway.New(env, gateway.Config{FrameInterval: config.FrameInterval, MaxEpochWait: config.MaxEpochWait, KeepaliveInterval: config.KeepaliveInterval})}
}

type recordLane struct{ *gateway.Gateway }

func (l recordLane) Status() lane.Status {
	status := l.Gateway.Status()
	converted := lane.Status{Ready: status.Ready, IsIsolated: status.IsIsolated, HotTags: status.HotTags}
	for stage, histogram := range status.Stages {
		converted.Stages[stage] = lane.StageHistogram(histogram)
	}
	return converted
}

func (l recordLane) NewBackend(post func(func())) backend.Backend {
	return gateway.NewBackend(l.Gateway, post)
}

func (l recordLane) NewArchive(post func(func())) backend.Archive {
	return gateway.NewArchive(l.Gateway, post)
}
