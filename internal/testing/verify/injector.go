package verify

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
)

const statusTimeout = 5 * time.Second

// injector owns a local cluster and runs faults against it, one at a time.
type injector struct {
	config  *Config
	load    *load
	cluster *localcluster.Cluster
	random  *rand.Rand
	// members holds the indexes of the nodes that were not drained.
	members           []int
	hasCorruptedFiles bool
	// exitError describes the first process that failed by itself.
	exitError atomic.Pointer[error]
}

func startInjector(ctx context.Context, config *Config, traffic *load) (*injector, error) {
	i := &injector{config: config, load: traffic, random: rand.New(rand.NewPCG(config.Seed, ^config.Seed))}
	clusterConfig := config.Cluster
	clusterConfig.ProxyPeers, clusterConfig.OnExit = true, i.handleExit
	// Without a machine name each node is a failure domain, so 5 nodes have 5 voters.
	clusterConfig.ServeArguments = append([]string{"--machine="}, clusterConfig.ServeArguments...)
	ctx, cancel := context.WithTimeout(ctx, config.RecoveryTimeout)
	defer cancel()
	var err error
	if i.cluster, err = localcluster.Start(ctx, clusterConfig); err != nil {
		return nil, err
	}
	for index := range i.cluster.Nodes() {
		i.members = append(i.members, index)
	}
	return i, nil
}

// handleExit ignores the exit codes of injected faults: 0, or -1 after a signal.
func (i *injector) handleExit(index int, node localcluster.Node, err error) {
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.ExitCode() > 0 {
		i.exitError.CompareAndSwap(nil, new(fmt.Errorf("node %d failed (%w); see %s", index, err, node.LogPath)))
	}
}

// runSchedule counts the faults from which the cluster recovered in faultCounts.
func (i *injector) runSchedule(ctx context.Context, faultCounts map[string]int) error {
	for number, fault := range i.config.Schedule {
		start, node := i.load.getTime(), i.resolveTarget(ctx, fault.Target)
		err := faultKinds[fault.Kind](i, ctx, node, fault.Duration)
		healed := i.load.getTime()
		if err == nil {
			err = i.waitForRecovery(ctx)
		}
		if err != nil {
			return fmt.Errorf("fault %d (%s, node %d, at %s): %w\n%s", number+1, fault.Kind, node, start, err, i.describeMembers(ctx))
		}
		faultCounts[fault.Kind]++
		fmt.Fprintf(i.config.Progress, "%7.1fs  fault %d/%d  %-13s node %-2d  active %.1fs  recovery %.1fs  head %d\n", start.Seconds(),
			number+1, len(i.config.Schedule), fault.Kind, node, (healed - start).Seconds(), (i.load.getTime() - healed).Seconds(), i.load.head.Load())
	}
	return nil
}

func (i *injector) resolveTarget(ctx context.Context, target int) int {
	if target != TargetLeader {
		return i.members[target%len(i.members)]
	}
	status, _ := i.getStatus(ctx, i.members[0]) // Without a known leader, the first member is the target.
	nodes := i.cluster.Nodes()
	return i.members[max(0, slices.IndexFunc(i.members, func(node int) bool { return nodes[node].PeerAddress == status.Leader }))]
}

// shuffleOthers returns the members except node, in random order.
func (i *injector) shuffleOthers(node int) []int {
	others := slices.DeleteFunc(slices.Clone(i.members), func(member int) bool { return member == node })
	i.random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
	return others
}

func (i *injector) sleepUpTo(ctx context.Context, maximum time.Duration) {
	sleepFor(ctx, time.Duration(i.random.Int64N(int64(maximum)+1)))
}

// waitForRecovery requires every member to be ready and every client to make progress.
func (i *injector) waitForRecovery(ctx context.Context) error {
	readyContext, cancel := context.WithTimeout(ctx, i.config.RecoveryTimeout)
	defer cancel()
	if err := i.waitUntilReady(readyContext); err != nil {
		return err
	}
	if err := i.exitError.Load(); err != nil {
		return *err
	}
	return i.waitForProgress(ctx, "")
}

func (i *injector) waitForProgress(ctx context.Context, skippedEndpoint string) error {
	if err := i.load.waitForGateways(ctx, skippedEndpoint); err != nil {
		return err
	}
	return i.load.waitForApplications(ctx)
}

// waitForStatus waits until check accepts the status of node.
func (i *injector) waitForStatus(ctx context.Context, node int, condition string, check func(*dcb.Status) bool) error {
	return waitUntil(ctx, i.config.RecoveryTimeout, condition, func(ctx context.Context) error {
		status, err := i.getStatus(ctx, node)
		if err == nil && !check(&status) {
			return errors.New(describeStatus(node, &status))
		}
		return err
	})
}

// waitForSettlement requires that an idle cluster commits or drops every prepared record, and is healthy.
// If hasSuccessor is set, it must instead be unavailable, with the promotion of its standby as its only problem.
func (i *injector) waitForSettlement(ctx context.Context, hasSuccessor bool) error {
	return applyToNodes(i.members, func(node int) error {
		return i.waitForStatus(ctx, node, "no record is in doubt and there is no problem", func(status *dcb.Status) bool {
			if !hasSuccessor {
				return status.InDoubtCount == 0 && status.Health == dcb.HealthHealthy
			}
			problems := slices.DeleteFunc(slices.Clone(status.Problems), func(problem dcb.Problem) bool { return problem.Decider != "" })
			return status.InDoubtCount == 0 && status.Health == dcb.HealthUnavailable && status.SuccessorID != "" && len(problems) == 1
		})
	})
}

func (i *injector) getStatus(ctx context.Context, node int) (dcb.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	return i.cluster.NewAdminClient(node).GetStatus(ctx)
}

func (i *injector) describeMembers(ctx context.Context) (text string) {
	for _, node := range i.members {
		if status, err := i.getStatus(ctx, node); err != nil {
			text += fmt.Sprintf("node %d: %v\n", node, err)
		} else {
			text += describeStatus(node, &status) + "\n"
		}
	}
	return text
}

func describeStatus(node int, status *dcb.Status) string {
	return fmt.Sprintf("node %d (%s): ready %t, leader %q, position %d, %d records in doubt, problems %v",
		node, status.Node, status.Ready, status.Leader, status.Position, status.InDoubtCount, status.Problems)
}

// applyToNodes stops at the first error.
func applyToNodes(nodes []int, apply func(node int) error) error {
	for _, node := range nodes {
		if err := apply(node); err != nil {
			return err
		}
	}
	return nil
}
