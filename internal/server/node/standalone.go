package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/admin"
)

const (
	standalonePartitionCount = 4
	standalonePollInterval   = 5 * time.Millisecond
)

// NewStandaloneConfig returns the settings of a small node on free loopback ports.
func NewStandaloneConfig(dataDirectory string) Config {
	config := NewDefaultConfig()
	config.HTTPAddress, config.GRPCAddress, config.PeerAddress = "127.0.0.1:0", "127.0.0.1:0", "127.0.0.1:0"
	config.DataDirectory, config.LaneCount, config.MemoryBytes = dataDirectory, 1, memory.MinBytes
	return config
}

// StartStandalone starts a one-node cluster, bootstrapping it if the data directory
// is new, and waits until it is ready.
func StartStandalone(ctx context.Context, config Config) (*Node, error) {
	n, err := Start(config)
	if err != nil {
		return nil, err
	}
	err = n.Initialize(ctx, admin.InitRequest{NodeCount: 1, PartitionCount: standalonePartitionCount})
	if errors.Is(err, admin.ErrAlreadyInitialized) {
		err = nil
	}
	for err == nil && !n.isServing() {
		select {
		case <-time.After(standalonePollInterval):
		case err = <-n.Failures():
		case <-ctx.Done():
			err = fmt.Errorf("the node is not ready (%w); problems: %v", ctx.Err(), n.GetStatus().Problems)
		}
	}
	if err != nil {
		return nil, errors.Join(err, n.Stop())
	}
	return n, nil
}
