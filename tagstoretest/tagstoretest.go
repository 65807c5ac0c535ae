// Package tagstoretest runs a real one-node store inside a Go test. It compiles
// the server, so import it from test files only.
package tagstoretest

import (
	"context"
	"log/slog"
	"testing"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/server/node"
)

// memoryBytes is a bound, and is not allocated. With the least setting, the pages of 256 concurrent reads can leave no memory for further calls.
const memoryBytes = 512 << 20

const startTimeout = time.Minute

// Store is a running store.
type Store struct {
	// Client is connected to the store.
	Client *client.Client
	// GRPCAddress and HTTPAddress are loopback addresses, HOST:PORT.
	GRPCAddress, HTTPAddress string
}

// Start returns an empty, ready store with its own ports and data directory.
// The store and its clients stop with the test.
func Start(t testing.TB) *Store {
	t.Helper()
	config := node.NewStandaloneConfig(t.TempDir())
	config.MemoryBytes = memoryBytes
	config.Logger = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{Level: slog.LevelError}))
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	started, err := node.StartStandalone(ctx, config)
	if err != nil {
		t.Fatalf("start tagstore: %v", err)
	}
	t.Cleanup(func() {
		select {
		case err := <-started.Failures():
			t.Errorf("tagstore failed: %v", err)
		default:
		}
		if err := started.Stop(); err != nil {
			t.Errorf("stop tagstore: %v", err)
		}
	})
	store := &Store{GRPCAddress: started.Info().GRPCAddress, HTTPAddress: started.Info().HTTPAddress}
	store.Client = store.Connect(t)
	return store
}

// Connect returns a further client, as a second application process would have.
func (s *Store) Connect(t testing.TB) *client.Client {
	t.Helper()
	connected, err := client.Connect(t.Context(), client.Config{Endpoints: []string{s.GRPCAddress}})
	if err != nil {
		t.Fatalf("connect to tagstore: %v", err)
	}
	t.Cleanup(func() { _ = connected.Close() }) // The test may have closed it.
	return connected
}
