// Package admin defines the operator requests on a node's HTTP port, and their client.
package admin

import "errors"

// The paths of the operator requests. Each takes a POST with a JSON body.
const (
	InitPath         = "/v1/admin/init"
	DrainPath        = "/v1/admin/drain"
	RaiseVersionPath = "/v1/admin/raise-version"
	RecoverPath      = "/v1/admin/recover-sequencer"
)

// DefaultPartitionCount is the partition count of a new cluster.
const DefaultPartitionCount = 64

// ErrAlreadyInitialized refuses a second initialization. It travels as HTTP 409.
var ErrAlreadyInitialized = errors.New("the cluster is already initialized")

// InitRequest founds a cluster on the node that receives it.
type InitRequest struct {
	// NodeCount is the number of nodes to wait for before the
	// partitions are placed.
	NodeCount      int `json:"nodeCount"`
	PartitionCount int `json:"partitionCount"`
}

// RaiseVersionRequest raises the cluster version. It succeeds if the cluster already has Version.
type RaiseVersionRequest struct {
	Version uint16 `json:"version"`
}

// DrainRequest moves every replica and the vote off a node.
type DrainRequest struct {
	// Node is the advertised peer address.
	Node string `json:"node"`
}
