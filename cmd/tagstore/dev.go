package main

import (
	"context"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/internal/admin"
	"github.com/wildgate/tagstore/internal/localcluster"
	"github.com/wildgate/tagstore/internal/placement"
)

const devStartTimeout = 5 * time.Minute

func newDevCommand() *cobra.Command {
	var config localcluster.Config
	command := &cobra.Command{
		Use:   "dev [flags] [-- serve flags]",
		Short: "Run a local cluster, one process per node",
		Long:  "Run a local cluster on loopback, one process per node. Existing data is reused.\nA node that dies stays down, so that you can try faults.",
		RunE: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; flags for serve follow --", arguments[0])
			}
			config.ServeArguments = arguments
			if err := validateDevConfig(config); err != nil {
				return err
			}
			return runDevCluster(command.Context(), command.OutOrStdout(), config)
		},
	}
	flags := command.Flags()
	flags.IntVar(&config.NodeCount, "nodes", 0, "number of nodes (default: those in --data-dir, or 3)")
	flags.StringVar(&config.Directory, "data-dir", "tagstore-dev", "directory of the nodes' data and logs")
	flags.IntVar(&config.BasePort, "base-port", 7400, "first of three ports per node: HTTP, gRPC, peer; 0 selects free ports")
	flags.IntVar(&config.PartitionCount, "partitions", admin.DefaultPartitionCount, "partition count of a new cluster")
	flags.StringVar(&config.Token, "token", "", "admin token that initializes a new cluster whose serve flags include --tokens-file")
	return command
}

func validateDevConfig(config localcluster.Config) error {
	if config.NodeCount < 0 || config.NodeCount > placement.MaxNodeCount {
		return fmt.Errorf("nodes: %d is outside 1 to %d", config.NodeCount, placement.MaxNodeCount)
	}
	if config.BasePort < 0 || config.BasePort > math.MaxUint16 {
		return fmt.Errorf("base-port: %d is outside 0 to %d", config.BasePort, math.MaxUint16)
	}
	return placement.CheckPartitionCount(config.PartitionCount)
}

func runDevCluster(ctx context.Context, output io.Writer, config localcluster.Config) error {
	manifestPath := filepath.Join(config.Directory, localcluster.ManifestName)
	config.OnExit = func(index int, node localcluster.Node, err error) {
		reason := "exit status 0"
		if err != nil {
			reason = err.Error()
		}
		fmt.Fprintf(output, "Node %d ended (%s) and stays down. Its log is %s.\n", index, reason, node.LogPath)
	}
	startContext, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	cluster, err := localcluster.Start(startContext, config)
	if err != nil {
		return err
	}
	defer cluster.Stop()

	nodes := cluster.Nodes()
	fmt.Fprintf(output, "The cluster is ready. %s has the command that restarts each node.\n\n", manifestPath)
	for index, node := range nodes {
		fmt.Fprintf(output, "  node %d  pid %d  HTTP %s  gRPC %s\n", index, node.PID, node.HTTPAddress, node.GRPCAddress)
	}
	fmt.Fprintf(output, devExample, nodes[0].HTTPAddress)
	<-ctx.Done()
	return nil
}

const devExample = `
Sell a seat unless it is sold already (a second call gets a conflict), then read it:

  curl http://%[1]s/v1/append -H 'Content-Type: application/json' -d '{
    "events": [{"type": "SeatSold", "tags": ["seat:A1"], "data": {"buyer": "ada"}}],
    "condition": {"failIfEventsMatch": {"items": [{"tags": ["seat:A1"]}]}}}'
  curl http://%[1]s/v1/read -H 'Content-Type: application/json' -d '{"query": {"items": [{"tags": ["seat:A1"]}]}}'

The web console is at http://%[1]s/
Ctrl-C stops the cluster and keeps its data.
`
