package verify

import (
	"context"
	"errors"
	"fmt"
	"time"
)

const (
	// minAvailabilityCheckDuration exempts shorter outages from the check for
	// progress, which would always extend them beyond the failover.
	minAvailabilityCheckDuration = 500 * time.Millisecond
	crashLoopCount               = 4
	// maxStepInterval bounds the time between the steps of one fault. It is about
	// as long as a recovery, so a step can interrupt any phase of one.
	maxStepInterval = 600 * time.Millisecond
)

// holdOutage waits while node is out of service, and requires the others to serve without it.
func (i *injector) holdOutage(ctx context.Context, node int, duration time.Duration) error {
	if err := i.watchOutage(ctx, []int{node}, duration); err != nil || duration < minAvailabilityCheckDuration {
		return err
	}
	if err := i.waitForProgress(ctx, i.cluster.Nodes()[node].GRPCAddress); err != nil {
		return fmt.Errorf("during the outage: %w\n%s", err, i.describeMembers(ctx))
	}
	return nil
}

func (i *injector) killNode(ctx context.Context, node int, duration time.Duration) error {
	return errors.Join(i.cluster.KillNode(node), i.holdOutage(ctx, node, duration), i.cluster.RestartNode(node))
}

func (i *injector) restartNode(ctx context.Context, node int, duration time.Duration) error {
	return errors.Join(i.cluster.StopNode(node), i.holdOutage(ctx, node, duration), i.cluster.RestartNode(node))
}

func (i *injector) pauseNode(ctx context.Context, node int, duration time.Duration) error {
	return errors.Join(i.cluster.PauseNode(node), i.holdOutage(ctx, node, duration), i.cluster.ResumeNode(node))
}

func (i *injector) crashNodeRepeatedly(ctx context.Context, node int, _ time.Duration) error {
	for range crashLoopCount {
		if err := i.cluster.RestartNode(node); err != nil {
			return err
		}
		i.sleepUpTo(ctx, maxStepInterval)
	}
	return nil
}

func (i *injector) killMajority(ctx context.Context, node int, duration time.Duration) error {
	nodes := append(i.shuffleOthers(node)[:len(i.members)/2], node)
	return errors.Join(i.killNodes(nodes), i.healInTurn(ctx, nodes, duration, i.cluster.RestartNode))
}

func (i *injector) killAllNodes(ctx context.Context, node int, duration time.Duration) error {
	nodes := append(i.shuffleOthers(node), node)
	return errors.Join(i.killNodes(nodes), i.healInTurn(ctx, nodes, duration, i.cluster.RestartNode))
}

// killNodes pauses nodes first, so that they stop at the same moment although
// each kill waits for its process.
func (i *injector) killNodes(nodes []int) error {
	return errors.Join(applyToNodes(nodes, i.cluster.PauseNode), applyToNodes(nodes, i.cluster.KillNode))
}

func (i *injector) pauseAllNodes(ctx context.Context, node int, duration time.Duration) error {
	nodes := append(i.shuffleOthers(node), node)
	return errors.Join(applyToNodes(nodes, i.cluster.PauseNode), i.healInTurn(ctx, nodes, duration, i.cluster.ResumeNode))
}

func (i *injector) healInTurn(ctx context.Context, nodes []int, duration time.Duration, heal func(node int) error) error {
	return errors.Join(i.watchOutage(ctx, nodes, duration), applyToNodes(nodes, func(node int) error {
		i.sleepUpTo(ctx, maxStepInterval)
		return heal(node)
	}))
}
