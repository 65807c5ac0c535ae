package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/health"
	"github.com/wildgate/tagstore/internal/server/admin"
)

const (
	pollInterval = 25 * time.Millisecond
	logTailBytes = 4096
)

// formCluster initializes a new cluster, and waits until it tolerates the loss of a node.
func (c *Cluster) formCluster(ctx context.Context) error {
	indexes := make([]int, len(c.Nodes()))
	for index := range indexes {
		indexes[index] = index
		if err := c.pollNode(ctx, index, (*admin.Client).CheckHealth); err != nil {
			return err
		}
	}
	if err := c.writeLayout(); err != nil {
		return err
	}
	if !c.layout.Initialized {
		if err := c.initializeCluster(ctx); err != nil {
			return err
		}
	}
	for _, index := range indexes {
		if err := c.pollNode(ctx, index, checkReadyOrRestoring); err != nil {
			return err
		}
	}
	return c.writeManifest()
}

// checkReadyOrRestoring accepts a node with an unfinished restore, which can resume only while the cluster runs.
func checkReadyOrRestoring(client *admin.Client, ctx context.Context) error { //nolint:revive // The signature is that of a method expression.
	err := client.CheckReadiness(ctx)
	if err == nil {
		return nil
	}
	status, _ := client.GetStatus(ctx) // After an error it has no problems, and err stands.
	if slices.ContainsFunc(status.Problems, func(problem dcb.Problem) bool { return strings.Contains(problem.Description, health.RestoreProblem) }) {
		return nil
	}
	return err
}

func (c *Cluster) initializeCluster(ctx context.Context) error {
	request := admin.InitRequest{
		NodeCount:      len(c.Nodes()),
		PartitionCount: cmp.Or(c.config.PartitionCount, admin.DefaultPartitionCount),
	}
	if err := c.NewAdminClient(0).Initialize(ctx, request); err != nil && !errors.Is(err, admin.ErrAlreadyInitialized) {
		return fmt.Errorf("initialize the cluster: %w\n%s", err, c.ReadLogTail(0))
	}
	c.layout.Initialized = true
	return c.writeLayout()
}

// WaitUntilReady waits until /readyz succeeds on the nodes at indexes, or on
// every running node if none is given. It fails at once if one of them exits.
func (c *Cluster) WaitUntilReady(ctx context.Context, indexes ...int) error {
	if len(indexes) == 0 {
		for index := range c.Nodes() {
			if c.IsRunning(index) {
				indexes = append(indexes, index)
			}
		}
	}
	for _, index := range indexes {
		if err := c.pollNode(ctx, index, (*admin.Client).CheckReadiness); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) pollNode(ctx context.Context, index int, check func(*admin.Client, context.Context) error) error {
	client := c.NewAdminClient(index)
	var lastErr error
	for {
		err := check(client, ctx)
		switch {
		case !c.IsRunning(index):
			return fmt.Errorf("node %d has exited; its log ends:\n%s", index, c.ReadLogTail(index))
		case err == nil || errors.Is(err, admin.ErrTLSMismatch):
			return err
		case ctx.Err() != nil:
			return fmt.Errorf("node %d is not ready: %w", index, errors.Join(ctx.Err(), lastErr))
		}
		lastErr = err
		time.Sleep(pollInterval)
	}
}

// NewAdminClient returns a client for the status and operator requests of a node.
func (c *Cluster) NewAdminClient(index int) *admin.Client {
	return &admin.Client{Address: c.Nodes()[index].HTTPAddress, TLS: c.config.TLS, Token: c.config.Token}
}

// ReadLogTail returns the end of a node's log, for diagnostics.
func (c *Cluster) ReadLogTail(index int) string {
	content, err := os.ReadFile(c.Nodes()[index].LogPath)
	if err != nil {
		return err.Error()
	}
	return string(content[max(0, len(content)-logTailBytes):])
}
