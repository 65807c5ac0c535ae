package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newStatusCommand() *cobra.Command {
	connection := connectionFlags{disableDiscovery: true}
	var asJSON, requiresRedundancy bool
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the cluster's health, its problems and how to resolve them",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return connection.runWithClient(command.Context(), func(ctx context.Context, store *client.Client) error {
				status, err := store.Status(ctx)
				if err != nil {
					return err
				}
				if asJSON {
					err = jsonapi.WriteLine(command.OutOrStdout(), status)
				} else {
					err = printStatus(command.OutOrStdout(), status)
				}
				if err == nil && requiresRedundancy && !status.Redundant {
					return fmt.Errorf("--require-redundant: the cluster is %s, and would not survive the loss of each node", status.Health)
				}
				if err == nil && status.Health == dcb.HealthUnavailable {
					return errors.New("the cluster is unavailable")
				}
				return err
			})
		},
	}
	connection.registerFlags(command)
	command.Flags().BoolVar(&asJSON, "json", false, "print the full status as JSON")
	command.Flags().BoolVar(&requiresRedundancy, "require-redundant", false, "fail unless any one node may stop now")
	return command
}

func printStatus(output io.Writer, status dcb.Status) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Cluster\t%s\n", cmp.Or(status.ClusterID, "unknown"))
	for _, history := range status.Histories {
		fmt.Fprintf(table, "Continues\t%s through position %d\n", cmp.Or(history.ClusterID, "an unrecorded cluster"), history.ForkPosition)
	}
	printStandby(table, status)
	if status.ClusterVersion != 0 {
		fmt.Fprintf(table, "Cluster version\t%d\n", status.ClusterVersion)
	}
	fmt.Fprintf(table, "Health\t%s\n", status.Health)
	fmt.Fprintf(table, "Answered by\t%s (version %s, ready: %t)\n", status.Node, status.Version, status.Ready)
	fmt.Fprintf(table, "Leader\t%s\n", cmp.Or(status.Leader, "none"))
	fmt.Fprintf(table, "Position\t%d\n", status.Position)
	fmt.Fprintf(table, "Partitions\t%s\n", summarizePartitions(status.Partitions))
	fmt.Fprintf(table, "In doubt\t%d appends, oldest %.1f s\n", status.InDoubtCount, status.OldestInDoubtSeconds)
	printNodeTable(table, status)
	if len(status.HotTags) > 0 {
		fmt.Fprintln(table, "\nHOT TAG\tAPPENDS/S")
	}
	for _, hot := range status.HotTags {
		fmt.Fprintf(table, "%q\t%.0f\n", hot.Tag, hot.AppendsPerSecond)
	}
	printDeciders(table, status.Deciders)
	if len(status.Problems) == 0 {
		fmt.Fprintln(table, "\nNo problems.")
		if !status.Redundant {
			fmt.Fprintln(table, "The cluster has fewer than 3 voters or replicas, or only one gateway, so stopping a node can interrupt it.")
		}
	}
	for _, problem := range status.Problems {
		fmt.Fprintf(table, "\nProblem: %s\nAction:  %s\n", problem.Description, problem.Action)
	}
	printSinglePoints(table, status.SinglePointsOfFailure)
	return table.Flush()
}

// maxPrintedSinglePointCount bounds the list, which has most storage machines while a zone is down.
const maxPrintedSinglePointCount = 5

func printSinglePoints(output io.Writer, points []dcb.SinglePointOfFailure) {
	for _, point := range points[:min(len(points), maxPrintedSinglePointCount)] {
		fmt.Fprintf(output, "\nRisk:    %s\nRemedy:  %s\n", point.Description, point.Action)
	}
	if omittedCount := len(points) - maxPrintedSinglePointCount; omittedCount > 0 {
		fmt.Fprintf(output, "\n--json lists %d more single points of failure.\n", omittedCount)
	}
}

func summarizePartitions(partitions []dcb.PartitionStatus) string {
	counts, movingCount := map[dcb.Health]int{}, 0
	for _, partition := range partitions {
		counts[partition.Health]++
		if partition.Learner != "" {
			movingCount++
		}
	}
	return fmt.Sprintf("%d healthy, %d degraded, %d without a quorum; %d moving",
		counts[dcb.HealthHealthy], counts[dcb.HealthDegraded], counts[dcb.HealthUnavailable], movingCount)
}

func printNodeTable(table io.Writer, status dcb.Status) {
	replicaCounts := map[string]int{}
	for _, partition := range status.Partitions {
		for _, replica := range partition.Replicas {
			replicaCounts[replica]++
		}
	}
	fmt.Fprintln(table, "\nNODE\tSTATE\tROLES\tREPLICAS\tGRPC\tHTTP\tZONE\tLAG\tVERSION\tSUPPORTS")
	for _, node := range status.Nodes {
		state := string(node.State)
		if node.State == dcb.NodeReady {
			state = "up"
		}
		if node.Voter {
			state += ",voter"
		}
		if node.Draining {
			state += ",draining"
		}
		lag := "-"
		if node.Alive {
			lag = fmt.Sprint(node.Lag)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%d\t%s\t%s\t%s\t%s\t%s\t%d-%d\n", node.PeerAddress, state, strings.Join(node.Roles, ","),
			replicaCounts[node.PeerAddress], node.GRPCAddress, node.HTTPAddress, cmp.Or(node.Zone, "-"), lag, cmp.Or(node.Version, "-"), node.MinClusterVersion, node.MaxClusterVersion)
	}
}
