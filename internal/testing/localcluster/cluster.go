// Package localcluster runs a real cluster on loopback, one `tagstore serve`
// process per node, and injects process and network faults into it.
package localcluster

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/runtime/prefault"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

const (
	// ManifestName is the file that lists the nodes once the cluster is ready.
	ManifestName = "cluster.json"

	defaultNodeCount = 3
	maxSeedCount     = 5
)

// Config describes a cluster. Only Directory is required.
type Config struct {
	// Binary is the tagstore executable. It defaults to the running one.
	Binary string
	// Directory holds the data and logs of all nodes. Existing data is reused.
	Directory string
	// NodeCount must cover the nodes that Directory already holds. It defaults
	// to their number, or to 3 for a new cluster.
	NodeCount int
	// BasePort is the first of three consecutive ports per node: HTTP, gRPC and
	// peer. With 0 the operating system chooses free ports.
	BasePort int
	// PartitionCount applies to a new cluster only. It defaults to 64.
	PartitionCount int
	// PreallocatedNodeBytes is the --memory of each node, which preallocates if the available
	// memory suffices for all nodes. With 0 no node preallocates.
	PreallocatedNodeBytes int64
	// ServeArguments are appended to every node's command.
	ServeArguments []string
	// TLS and Token are the client credentials that ServeArguments require, if any.
	TLS   *tls.Config
	Token string
	// ProxyPeers routes peer traffic through in-process proxies, which CutLink
	// and IsolateNode require. It excludes TLS.
	ProxyPeers bool
	// KeepReservation, if set, takes the reservation of each peer port, which Stop otherwise releases.
	// A later Start on Directory needs those ports.
	KeepReservation func(io.Closer)
	// OnExit, if set, is called when a process ends before Stop.
	OnExit func(index int, node Node, err error)
}

// Node describes one node. Its addresses survive restarts.
type Node struct {
	// PID is that of the latest process, which may have ended.
	PID           int      `json:"pid"`
	HTTPAddress   string   `json:"httpAddress"`
	GRPCAddress   string   `json:"grpcAddress"`
	PeerAddress   string   `json:"peerAddress"`
	DataDirectory string   `json:"dataDirectory"`
	LogPath       string   `json:"logPath"`
	Command       []string `json:"command"`
}

// Cluster is a set of running nodes. It is safe for concurrent use.
type Cluster struct {
	config  Config
	network *proxyNetwork

	mutex     sync.Mutex // guards the fields below
	layout    layout
	members   []*member
	resources []io.Closer // released by Stop
	stopped   bool
	// droppedSeeds are the peer addresses that no later start has in its join.
	droppedSeeds []string
}

// Start starts the nodes, initializes the cluster if it is new, waits until it
// is ready and writes the manifest. ctx bounds only the start.
func Start(ctx context.Context, config Config) (*Cluster, error) {
	var err error
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if config.Directory == "" {
		return nil, errors.New("the cluster directory must not be empty")
	}
	if config.Directory, err = filepath.Abs(config.Directory); err != nil {
		return nil, err
	}
	cluster := &Cluster{config: config, network: newProxyNetwork()}
	if err = cluster.startNodes(); err == nil {
		err = cluster.formCluster(ctx)
	}
	if err != nil {
		cluster.Stop()
		return nil, err
	}
	return cluster, nil
}

func (c *Cluster) startNodes() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := durablefs.CreateRootDirectory(vfs.Default, c.config.Directory); err != nil {
		return err
	}
	lock, err := vfs.Default.Lock(c.getPath("LOCK"))
	if err != nil {
		return fmt.Errorf("directory %s is in use by another cluster: %w", c.config.Directory, err)
	}
	c.resources = append(c.resources, lock)
	// The manifest signals readiness, so that of an earlier run must go.
	if err := os.RemoveAll(c.getPath(ManifestName)); err != nil {
		return err
	}
	if _, err := jsonfile.Read(c.getPath(layoutName), &c.layout); err != nil {
		return err
	}
	existingCount := len(c.layout.PeerAddresses)
	nodeCount := cmp.Or(c.config.NodeCount, existingCount, defaultNodeCount)
	if nodeCount < existingCount {
		return fmt.Errorf("node count %d is below the %d nodes that directory %s holds", nodeCount, existingCount, c.config.Directory)
	}
	if err := c.reserveKnownPeerAddresses(); err != nil {
		return err
	}
	c.config.limitPreallocation(nodeCount, prefault.GetAvailableBytes())
	for range nodeCount {
		if err := c.addMember(); err != nil {
			return err
		}
	}
	for index := range c.members {
		if err := c.startProcess(index); err != nil {
			return err
		}
	}
	return nil
}

// AddNode starts one more node and returns its index. It does not wait for readiness.
// With the second node it restarts the first, which adds no voter until its join names one.
func (c *Cluster) AddNode() (int, error) {
	index, err := c.startAddedNode()
	if err == nil && index == 1 {
		err = c.RestartNode(0)
	}
	return index, err
}

func (c *Cluster) startAddedNode() (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := len(c.members)
	if err := c.addMember(); err != nil {
		return 0, err
	}
	return index, errors.Join(c.writeLayout(), c.startProcess(index), c.writeManifest())
}

// SetBinary selects the executable for all later starts of a node.
func (c *Cluster) SetBinary(index int, binary string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[index].binary = binary
}

// SetArguments selects further arguments for all later starts of a node.
func (c *Cluster) SetArguments(index int, arguments ...string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.members[index].arguments = arguments
}

// DropSeed removes a node from the join of all later starts.
func (c *Cluster) DropSeed(index int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.droppedSeeds = append(c.droppedSeeds, c.members[index].PeerAddress)
}

// listSeeds returns the first nodes, and a running one in case those have all been removed.
func (c *Cluster) listSeeds() []string {
	seeds := slices.DeleteFunc(slices.Clone(c.layout.PeerAddresses), func(address string) bool { return slices.Contains(c.droppedSeeds, address) })
	seeds = seeds[:min(len(seeds), maxSeedCount)]
	index := slices.IndexFunc(c.members, func(m *member) bool { return m.process != nil && m.process.isRunning() })
	if index >= 0 && !slices.Contains(seeds, c.members[index].PeerAddress) {
		seeds = append(seeds, c.members[index].PeerAddress)
	}
	return seeds
}

func (c *Cluster) buildCommand(target *member) []string {
	command := []string{
		cmp.Or(target.binary, c.config.Binary), "serve",
		"--data-dir", target.DataDirectory,
		"--http-address", target.HTTPAddress,
		"--grpc-address", target.GRPCAddress,
		"--peer-address", target.peerListenAddress,
		"--advertise-address", target.PeerAddress,
		"--join", strings.Join(c.listSeeds(), ","),
	}
	if c.config.PreallocatedNodeBytes == 0 {
		command = append(command, "--preallocate-memory=false")
	}
	return slices.Concat(command, c.config.ServeArguments, target.arguments)
}

// Nodes returns a snapshot of the nodes, by index.
func (c *Cluster) Nodes() []Node {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.listNodes()
}

func (c *Cluster) listNodes() []Node {
	nodes := make([]Node, len(c.members))
	for index, member := range c.members {
		nodes[index] = member.Node
	}
	return nodes
}

// GRPCEndpoints returns the gRPC address of every node, by index.
func (c *Cluster) GRPCEndpoints() []string {
	var endpoints []string
	for _, node := range c.Nodes() {
		endpoints = append(endpoints, node.GRPCAddress)
	}
	return endpoints
}

// Stop ends every node and keeps the data. It may be called more than once.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	c.stopped = true
	var group sync.WaitGroup
	for _, member := range c.members {
		if member.process != nil {
			group.Go(member.process.stopCommand)
		}
	}
	resources := c.resources
	c.resources = nil
	c.mutex.Unlock()

	group.Wait()
	for _, resource := range resources {
		_ = resource.Close() // Locks and sockets hold no unsaved data.
	}
}

func (c *Cluster) writeManifest() error {
	return jsonfile.Write(c.getPath(ManifestName), map[string][]Node{"nodes": c.listNodes()})
}

func (c *Cluster) getPath(name string) string { return filepath.Join(c.config.Directory, name) }
