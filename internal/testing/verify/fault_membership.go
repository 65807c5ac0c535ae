package verify

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/admin"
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
	return i.startMember(ctx)
}

func (i *injector) startMember(ctx context.Context) error {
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

// addSpareNode makes the cluster larger than its initial size, so that a node can leave.
func (i *injector) addSpareNode(ctx context.Context) error {
	if len(i.members) > i.config.Cluster.NodeCount {
		return nil
	}
	return i.startMember(ctx)
}

// drainNode removes a running node. Half of the time, another crashes during the moves.
func (i *injector) drainNode(ctx context.Context, node int, duration time.Duration) error {
	err := errors.Join(i.addSpareNode(ctx), i.requestDrain(ctx, node))
	if err == nil && i.random.IntN(2) == 0 {
		i.sleepUpTo(ctx, duration)
		err = i.cluster.RestartNode(i.shuffleOthers(node)[0])
	}
	if err != nil {
		return err
	}
	return i.removeMember(ctx, node)
}

// replaceNode removes a node that never returns.
func (i *injector) replaceNode(ctx context.Context, node int, duration time.Duration) error {
	if err := errors.Join(i.addSpareNode(ctx), i.cluster.KillNode(node), i.holdOutage(ctx, node, duration), i.requestDrain(ctx, node)); err != nil {
		return err
	}
	return i.removeMember(ctx, node)
}

func (i *injector) requestDrain(ctx context.Context, node int) error {
	request := admin.DrainRequest{Node: i.cluster.Nodes()[node].PeerAddress}
	return waitUntil(ctx, i.config.RecoveryTimeout, "the drain request is accepted", func(ctx context.Context) error {
		return i.cluster.NewAdminClient(i.shuffleOthers(node)[0]).Drain(ctx, request)
	})
}

// removeMember waits until a draining node has left the cluster, and deletes it.
func (i *injector) removeMember(ctx context.Context, node int) error {
	target, remaining := i.cluster.Nodes()[node], i.shuffleOthers(node)
	err := i.waitForStatus(ctx, remaining[0], fmt.Sprintf("node %d has left the cluster", node), func(status *dcb.Status) bool {
		return status.Ready && !slices.ContainsFunc(status.Nodes, func(member dcb.NodeStatus) bool { return member.PeerAddress == target.PeerAddress })
	})
	if err != nil {
		return err
	}
	i.members = slices.Sorted(slices.Values(remaining))
	return errors.Join(i.cluster.KillNode(node), i.load.removeGateway(target.GRPCAddress),
		os.RemoveAll(target.DataDirectory), os.RemoveAll(i.getCopyDirectory(node)))
}
