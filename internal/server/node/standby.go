package node

import (
	"context"
	"sync"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/server/transfer"
)

// startFollower returns the writer that the follower shares with restores.
func (n *Node) startFollower(archive backend.Archive) *transfer.Writer {
	ctx, cancel := context.WithCancel(context.Background())
	writer := transfer.NewWriter(ctx, archive, n.memory)
	follower := standby.NewFollower(standby.Config{
		Node: n.info.ID, Archive: archive, Writer: writer, GetView: n.view.Load, Memory: n.memory.Transfers, Logger: n.config.Logger,
	})
	n.follower.Store(follower)
	var running sync.WaitGroup
	running.Go(func() { follower.Run(ctx) })
	n.addCleanup(func() {
		cancel()
		running.Wait()
	})
	return writer
}

func (n *Node) getStandbyState() *standby.State {
	if follower := n.follower.Load(); follower != nil {
		return follower.GetState()
	}
	return nil
}

func (n *Node) addStandbyReport(s *health.Snapshot) {
	if follower := n.follower.Load(); follower != nil {
		report, problems := follower.GetReport()
		s.Standby, s.Warnings = report, append(s.Warnings, problems...)
	}
}

func (s metricSink) addStandbyMetrics(status *dcb.Status) {
	s.addFlag("read_only", "1 on a standby, and on a source that a standby takes over from.", status.Standby != nil || status.SuccessorID != "")
	if status.Standby == nil {
		return
	}
	s.addGauge("standby_lag_positions", "Distance to the latest head that the source has reported.", float64(max(status.Standby.SourcePosition, status.Position)-status.Position))
	if lag := status.Standby.LagSeconds; lag != nil {
		s.addGauge("standby_lag_seconds", "The standby has every event that its source had committed so long ago.", *lag)
	}
}
