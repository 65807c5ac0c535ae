package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/admin"
)

// maxAddedNodes bounds how far the cluster grows beyond its initial size.
const maxAddedNodes = 2

// addNode does not wait for the rebalancing, so later faults interrupt it. A
// cluster of the maximum size drains node first.
func (i *injector) addNode(ctx context.Context, node int, duration time.Duration) error {
	if len(i.members) == i.config.Cluster.NodeCount+maxAddedNodes {
		if err := i.drainNode(ctx, node, duration); err != nil {
			return err
		}
	}
	added, err := i.cluster.AddNode()
	if err != nil {
		return err
	}
	i.members = append(i.members, added)
	if err := i.waitForRecovery(ctx); err != nil {
		return err
	}
	return i.load.addGateway(ctx, i.cluster.Nodes()[added].GRPCAddress)
}

// drainNode removes node and deletes its data. Half of the time, a member
// crashes during the moves. A cluster of the initial size adds a node first.
func (i *injector) drainNode(ctx context.Context, node int, duration time.Duration) error {
	if len(i.members) == i.config.Cluster.NodeCount {
		if err := i.addNode(ctx, node, duration); err != nil {
			return err
		}
	}
	target, remaining := i.cluster.Nodes()[node], i.shuffleOthers(node)
	err := waitUntil(ctx, i.config.RecoveryTimeout, "the drain request is accepted", func(ctx context.Context) error {
		return i.cluster.NewAdminClient(remaining[0]).Drain(ctx, admin.DrainRequest{Node: target.PeerAddress})
	})
	if err == nil && i.random.IntN(2) == 0 {
		i.sleepUpTo(ctx, duration)
		err = i.cluster.RestartNode(remaining[1])
	}
	if err != nil {
		return err
	}
	err = i.waitForStatus(ctx, remaining[0], fmt.Sprintf("node %d has left the cluster", node), func(status *dcb.Status) bool {
		return status.Ready && !slices.ContainsFunc(status.Nodes, func(member dcb.NodeStatus) bool { return member.PeerAddress == target.PeerAddress })
	})
	if err != nil {
		return err
	}
	i.members = slices.Sorted(slices.Values(remaining))
	return errors.Join(i.cluster.KillNode(node), i.load.removeGateway(target.GRPCAddress),
		os.RemoveAll(target.DataDirectory), os.RemoveAll(i.getCopyDirectory(node)))
}
