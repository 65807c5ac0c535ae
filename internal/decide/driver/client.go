package driver

import (
	"context"

	"google.golang.org/grpc"

	"github.com/wildgate/tagstore/dcb"
)

// Client is the part of the Go client that a Driver uses. That client documents the methods.
// After it is closed, its calls fail with resend.ErrClientClosed.
type Client interface {
	Batch(submit func())
	AppendAsync(ctx context.Context, request *dcb.AppendRequest, done func(dcb.AppendResult, error))
	ReadPageAsync(ctx context.Context, request *dcb.ReadRequest, done func(dcb.ReadPage, error))
	ReadPageAtAnyGateway(ctx context.Context, request dcb.ReadRequest) (dcb.ReadPage, error)
	LookupKeyAsync(ctx context.Context, request *dcb.KeyRequest, done func(dcb.KeyStatus, error))
	Head(ctx context.Context) (uint64, error)
	AllocateCallID() (scope uint64, id uint32)
	ClusterID() string
	HasDownPartition() bool

	AcquireLockAsync(ctx context.Context, request *dcb.LockRequest, done func(dcb.LockGrant, error))
	ReleaseLock(release *dcb.LockRelease)
	MayLockTag(tag string) bool
	WatchLocks(chainID uint64, yield func(dcb.LockName)) (stop func())
	WatchMoves(watcher moveWatcher) (stop func())

	CurrentGateway() string
	Gateways() []string
	MayDial(address string) bool
	Connection(address string) (*grpc.ClientConn, error)
}

// moveWatcher is identical to client.MoveWatcher.
type moveWatcher = interface {
	Suspend() (idle <-chan struct{})
	Resume()
}
