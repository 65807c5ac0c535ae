// Package backup copies a store to and from backup directories and JSON Lines
// files, through the public Backup service. See docs/operations.md, and docs/architecture.md for the format.
package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// responseTimeout abandons a gateway that does not answer.
	responseTimeout = 15 * time.Second
	// retryTimeout ends an operation whose retries make no progress.
	retryTimeout = time.Minute
	retryDelay   = 100 * time.Millisecond
	// defaultCheckpointBytes is the uncompressed size of a backup segment, and
	// the distance between export checkpoints. It bounds the work lost to a kill.
	defaultCheckpointBytes = 64 << 20
)

var errEarlierRelease = errors.New("the cluster runs an earlier release; use that release's command")

type storedAppend = tagstorev1.StoredAppend

// Store runs operations on one cluster, one at a time.
type Store struct {
	Client *client.Client
	// Endpoints are those of Client. They may be reachable although the addresses that the gateways advertise are not.
	Endpoints []string
	// OnProgress, if set, receives the event counts of the running operation.
	// totalCount is 0 while an import validates its input.
	OnProgress func(doneCount, totalCount uint64)
	// MaxReadAge lets a backup omit unchanged segments that it has read more recently, so that its cost does not grow with the store.
	// It is 0 by default, since a run may then succeed although such a segment is damaged. Set it for frequent backups of a large store (journal/backup-rereads.md).
	MaxReadAge time.Duration
	// gatewayIndex is the argument of selectAddress. A failure advances it.
	gatewayIndex atomic.Uint64
	// checkpointBytes and minRereadBytes are 0 except in tests.
	checkpointBytes, minRereadBytes int64
}

// Summary describes a completed operation.
type Summary struct {
	// EventCount excludes the events that an earlier run copied.
	EventCount uint64
	// SkippedCount counts the events that the destination already held.
	SkippedCount uint64
	// Position is the store position that the operation reached.
	Position uint64
}

func (s *Store) getCheckpointBytes() int64 { return cmp.Or(s.checkpointBytes, defaultCheckpointBytes) }

func (s *Store) reportProgress(doneCount, totalCount uint64) {
	if s.OnProgress != nil {
		s.OnProgress(doneCount, totalCount)
	}
}

// attempt is one use of one gateway. It calls markProgress to restart both timeouts.
type attempt func(ctx context.Context, service tagstorev1.BackupClient, markProgress func()) error

// selectAddress alternates between the client's gateways and Endpoints. isDiscovered is set if there are Endpoints, and address is not one.
func (s *Store) selectAddress(index uint64) (address string, isDiscovered bool) {
	addresses := s.Client.Gateways()
	if len(s.Endpoints) == 0 {
		return addresses[index%uint64(len(addresses))], false
	}
	if index%2 == 1 {
		addresses = s.Endpoints
	}
	address = addresses[index/2%uint64(len(addresses))]
	return address, !slices.Contains(s.Endpoints, address)
}

// retryOnGateways repeats run until it succeeds or fails permanently.
func (s *Store) retryOnGateways(ctx context.Context, run attempt) error {
	return s.retryOnConnections(ctx, func(ctx context.Context, connection grpc.ClientConnInterface, markProgress func()) error {
		return run(ctx, tagstorev1.NewBackupClient(connection), markProgress)
	})
}

// retryOnConnections is retryOnGateways for an attempt that needs the connection itself.
func (s *Store) retryOnConnections(ctx context.Context, run func(context.Context, grpc.ClientConnInterface, func()) error) error {
	for progressTime := time.Now(); ; {
		index := s.gatewayIndex.Load()
		address, isDiscovered := s.selectAddress(index)
		connection, err := s.Client.Connection(address)
		if err != nil {
			return err
		}
		attemptContext, cancel := context.WithCancel(ctx)
		timer := time.AfterFunc(responseTimeout, cancel)
		err = tagstorev1.FromGRPCError(run(attemptContext, connection, func() {
			progressTime = time.Now()
			timer.Reset(responseTimeout)
		}))
		timer.Stop()
		cancel()
		code := dcb.GetCode(err)
		// Behind a forwarded port, an advertised address may lead to another cluster. The next attempt asks an endpoint.
		mayBeOtherCluster := isDiscovered && (code == dcb.CodeClusterChanged || code == dcb.CodeUnauthenticated)
		switch {
		case err != nil && ctx.Err() != nil:
			return context.Cause(ctx)
		case errors.Is(err, transfer.ErrPageNotReserved):
			return err
		case status.Code(err) == codes.Unimplemented:
			return fmt.Errorf("%w: %w", errEarlierRelease, err)
		case !code.IsTransient() && code != dcb.CodeDependencyFailed && !mayBeOtherCluster:
			return err
		case time.Since(progressTime) > retryTimeout:
			return fmt.Errorf("no progress for %v: %w", retryTimeout, err)
		case code != dcb.CodeDependencyFailed: // That only marks the first new append after a duplicate.
			s.gatewayIndex.CompareAndSwap(index, index+1)
			time.Sleep(retryDelay)
		}
	}
}

// GetRestoreState returns the head, the earlier histories and the cluster ID, also during a restore.
func (s *Store) GetRestoreState(ctx context.Context) (state *tagstorev1.RestoreState, err error) {
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) (err error) {
		state, err = service.GetRestoreState(ctx, &tagstorev1.GetRestoreStateRequest{})
		return err
	})
	return state, err
}

// getSourceState is GetRestoreState for a store that is copied. It treats an unfinished restore as an outage.
func (s *Store) getSourceState(ctx context.Context) (state *tagstorev1.RestoreState, err error) {
	err = s.retryOnGateways(ctx, func(ctx context.Context, service tagstorev1.BackupClient, _ func()) (err error) {
		state, err = service.GetSourceState(ctx, &tagstorev1.GetRestoreStateRequest{})
		return err
	})
	if err == nil {
		err = checkClusterVersion("the store", state.ClusterVersion)
	}
	return state, err
}
