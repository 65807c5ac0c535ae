package verify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/bench/measure"
)

// This file checks the nodes' health reports against the injected faults.

// signalDelay is the time that a process gets to act on SIGSTOP.
const signalDelay = 100 * time.Millisecond

// watchOutage waits for duration, while a fault lasts, and meanwhile checks the
// status of every member. absent holds the nodes that are stopped, paused or
// isolated. It never extends the fault: an unanswered request is canceled.
func (i *injector) watchOutage(ctx context.Context, absent []int, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	var addresses []string
	for _, node := range absent {
		addresses = append(addresses, i.cluster.Nodes()[node].PeerAddress)
	}
	errs := make([]error, len(i.members))
	var watchers sync.WaitGroup
	for index, node := range i.members {
		watchers.Go(func() {
			for sleepFor(ctx, signalDelay); ctx.Err() == nil && errs[index] == nil; sleepFor(ctx, pollInterval) {
				if status, err := i.getStatus(ctx, node); err == nil {
					errs[index] = checkOutageStatus(&status, addresses)
				}
			}
		})
	}
	watchers.Wait()
	<-ctx.Done()
	return errors.Join(errs...)
}

// checkOutageStatus checks a status that was requested and answered during a
// fault, in which the nodes absent could not exchange messages with any other.
func checkOutageStatus(status *dcb.Status, absent []string) error {
	var voterCount, absentVoterCount int
	var claims []string
	for _, node := range status.Nodes {
		isAbsent := slices.Contains(absent, node.PeerAddress)
		if node.Voter {
			voterCount++
		}
		if node.Voter && isAbsent {
			absentVoterCount++
		}
		if isAbsent && node.State == dcb.NodeReady {
			claims = append(claims, node.PeerAddress+" is ready")
		}
	}
	if status.Health == dcb.HealthHealthy || len(status.Problems) == 0 {
		claims = append(claims, "there is no problem")
	}
	if (slices.Contains(absent, status.Node) || absentVoterCount > voterCount/2) && (status.Leader != "" || status.Health != dcb.HealthUnavailable) {
		claims = append(claims, "the cluster is available")
	}
	if claims != nil {
		return fmt.Errorf("false health report: %s claims %q during a fault; absent nodes: %v", status.Node, claims, absent)
	}
	return nil
}

const appliedPositionMetric = "tagstore_replica_applied_position"

// scrapeMetrics returns nil if node does not answer.
func (i *injector) scrapeMetrics(ctx context.Context, node int) map[string]float64 {
	url := "http://" + i.cluster.Nodes()[node].HTTPAddress + "/metrics"
	return measure.ScrapeServers(ctx, http.DefaultClient, i.config.Cluster.Token, []string{url})[0]
}

// waitUntilReady waits for each member, and requires that it has by then
// applied every append that was acknowledged before.
func (i *injector) waitUntilReady(ctx context.Context) error {
	head := i.load.head.Load()
	return applyToNodes(i.members, func(node int) error {
		if err := i.cluster.WaitUntilReady(ctx, node); err != nil {
			return err
		}
		metrics := i.scrapeMetrics(ctx, node)
		// A replica that is being rebuilt or was just moved may have fallen back since its answer.
		isSteady := metrics["tagstore_replica_partitions"] > 0 && !i.hasCorruptedFiles && len(i.cluster.Nodes()) == i.config.Cluster.NodeCount
		if applied := uint64(metrics[appliedPositionMetric]); isSteady && applied < head {
			return fmt.Errorf("false health report: node %d was ready at position %d, after position %d was acknowledged", node, applied, head)
		}
		return nil
	})
}
