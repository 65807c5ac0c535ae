package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/admin"
)

const (
	adminPollInterval = 250 * time.Millisecond
	// A service manager reports a node as started before the node listens.
	initListenerTimeout  = 10 * time.Second
	initReadinessTimeout = 30 * time.Second
)

// newAdminCommand completes command with the flags that select a node, and with run.
func newAdminCommand(command *cobra.Command, run func(ctx context.Context, client *admin.Client, output io.Writer, arguments []string) error) *cobra.Command {
	var connection connectionFlags
	var client admin.Client
	connection.registerCredentials(command)
	command.Flags().StringVar(&client.Address, "http-address", "127.0.0.1:7400", "HTTP address of a node")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		config, err := connection.buildConfig()
		if err != nil {
			return err
		}
		client.TLS, client.Token = config.TLS, config.Token
		return run(command.Context(), &client, command.OutOrStdout(), arguments)
	}
	return command
}

func newInitCommand() *cobra.Command {
	var request admin.InitRequest
	var ifNeeded bool
	command := newAdminCommand(&cobra.Command{
		Use:   "init",
		Short: "Create a cluster from running, uninitialized nodes",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, client *admin.Client, output io.Writer, _ []string) error {
		err := initializeCluster(ctx, client, output, request)
		if ifNeeded && errors.Is(err, admin.ErrAlreadyInitialized) {
			_, err = fmt.Fprintln(output, "The cluster is already initialized.")
		}
		return err
	})
	command.Flags().BoolVar(&ifNeeded, "if-needed", false, "succeed if the cluster is already initialized")
	command.Flags().IntVar(&request.NodeCount, "nodes", 3, "number of nodes to wait for")
	command.Flags().IntVar(&request.PartitionCount, "partitions", admin.DefaultPartitionCount, "partition count, which cannot change later")
	return command
}

func initializeCluster(ctx context.Context, client *admin.Client, output io.Writer, request admin.InitRequest) error {
	if request.NodeCount > 1 {
		fmt.Fprintf(output, "Waiting for %d nodes to find each other.\n", request.NodeCount)
	}
	var err error
	pollUntil(ctx, initListenerTimeout, func(context.Context) bool {
		// The request uses ctx because the node may wait for its peers beyond initListenerTimeout.
		err = client.Initialize(ctx, request)
		return !errors.Is(err, syscall.ECONNREFUSED)
	})
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(output, "Initialized a cluster with %d partitions.\n", request.PartitionCount)
	if !pollUntil(ctx, initReadinessTimeout, func(ctx context.Context) bool { return client.CheckReadiness(ctx) == nil }) {
		_, err = fmt.Fprintf(output, "Node %s is not ready yet; see `tagstore status`.\n", client.Address)
	}
	return err
}

// pollUntil calls isDone at least once, and reports whether it returned true before timeout or the end of ctx.
func pollUntil(ctx context.Context, timeout time.Duration, isDone func(context.Context) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !isDone(ctx) {
		if ctx.Err() != nil {
			return false
		}
		time.Sleep(adminPollInterval)
	}
	return true
}

func newDrainCommand() *cobra.Command {
	var shouldWait bool
	command := newAdminCommand(&cobra.Command{
		Use:   "drain PEER_ADDRESS",
		Short: "Move a node's replicas and vote elsewhere, and remove it from the cluster",
		Args:  cobra.ExactArgs(1),
	}, func(ctx context.Context, client *admin.Client, output io.Writer, arguments []string) error {
		if err := client.Drain(ctx, admin.DrainRequest{Node: arguments[0]}); err != nil {
			return err
		}
		fmt.Fprintf(output, "Node %s is draining. That continues without this command.\n", arguments[0])
		if !shouldWait {
			return nil
		}
		return waitUntilRemoved(ctx, client, output, arguments[0])
	})
	command.Flags().BoolVar(&shouldWait, "wait", true, "report progress until the node is removed")
	return command
}

func waitUntilRemoved(ctx context.Context, client *admin.Client, output io.Writer, peerAddress string) error {
	for reportedCount := -1; ; time.Sleep(adminPollInterval) {
		status, err := client.GetStatus(ctx)
		if err != nil {
			return err
		}
		// A node that has just restarted lists no nodes at all.
		if len(status.Nodes) == 0 {
			continue
		}
		if !containsNode(status.Nodes, peerAddress) {
			_, err := fmt.Fprintf(output, "Node %s is removed and can be stopped.\n", peerAddress)
			return err
		}
		if !containsNode(status.Nodes, status.Node) {
			return fmt.Errorf("node %s at --http-address has left the cluster, and gets no further progress; the drain of %s continues until a member's `tagstore status` omits it",
				status.Node, peerAddress)
		}
		hosted := slices.DeleteFunc(status.Partitions, func(partition dcb.PartitionStatus) bool { return !slices.Contains(partition.Replicas, peerAddress) })
		if len(hosted) != reportedCount {
			reportedCount = len(hosted)
			fmt.Fprintf(output, "Replicas left: %d\n", reportedCount)
		}
	}
}

func containsNode(nodes []dcb.NodeStatus, peerAddress string) bool {
	return slices.ContainsFunc(nodes, func(node dcb.NodeStatus) bool { return node.PeerAddress == peerAddress })
}

func newRecoverSequencerCommand() *cobra.Command {
	var acceptsDataLoss bool
	command := newAdminCommand(&cobra.Command{
		Use:   "recover-sequencer",
		Short: "Let a restarted voter vote although the voters that it waits for are lost",
		Args:  cobra.NoArgs,
	}, func(ctx context.Context, client *admin.Client, output io.Writer, _ []string) error {
		if !acceptsDataLoss {
			return errors.New("if this voter's disk is empty or an old copy, confirmed commits may be lost; start the missing voters, or pass --accept-data-loss")
		}
		if err := client.RecoverSequencer(ctx); err != nil {
			return err
		}
		_, err := fmt.Fprintln(output, "The voter now trusts its log. Repeat this on each voter that still waits.\n"+
			"`tagstore status` shows whether the cluster has resumed. Unless it had a leader, it then has a new ID: running clients get cluster_changed until they restart.")
		return err
	})
	command.Flags().BoolVar(&acceptsDataLoss, "accept-data-loss", false, "confirm that commits held only by the lost voters may be lost")
	return command
}
