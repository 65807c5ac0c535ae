package standby

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// This file tests whether a cluster has the events of a standby.

// errDiverged is wrapped if the cluster at the source's endpoints lacks events that the standby has.
var errDiverged = errors.New("the source lacks events of the standby")

// describeSource returns the change with action whose source has the given state.
func describeSource(action protocol.StandbyAction, source *tagstorev1.RestoreState) *protocol.StandbyChange {
	return &protocol.StandbyChange{Action: action, ClusterID: source.ClusterId, SourceHead: source.Head, Histories: source.Histories.ToDCB()}
}

// continuesHistory reports whether the cluster with state is clusterID, or a restored, recovered or promoted successor of it.
func continuesHistory(state *tagstorev1.RestoreState, clusterID string) bool {
	_, exists := state.Histories.ToDCB().Find(clusterID)
	return exists || state.ClusterId == clusterID
}

// isSameCluster reports whether the cluster with state has the ID clusterID, or had it before a forced recovery.
func isSameCluster(state *tagstorev1.RestoreState, clusterID string) bool {
	return state.ClusterId == clusterID || slices.Contains(state.FormerClusterIds, clusterID)
}

// checkClusterVersions refuses a source whose appends the standby could not store unchanged.
func checkClusterVersions(source *tagstorev1.RestoreState, standbyVersion uint32) error {
	switch version := source.ClusterVersion; {
	case version < uint32(protocol.FirstClusterVersion):
		return errors.New("the source runs a release without standbys; upgrade it")
	case version > standbyVersion:
		return fmt.Errorf("the source has cluster version %d, but the standby only %d: upgrade the standby, and run `tagstore raise-version %[1]d` on it", version, standbyVersion)
	}
	return nil
}

// compareAppends compares the appends at position. That detects a source whose disks were all replaced by older copies, which keeps its ID.
func compareAppends(ctx context.Context, readStandby, readSource transfer.PageReader, position uint64) error {
	own, err := readStandby.ReadAppendAt(ctx, position)
	if err != nil || own == nil {
		return err
	}
	page, err := readSource(ctx, own.Position-1, own.Position)
	if err != nil {
		return err
	}
	for _, other := range page.Appends {
		if other.TimestampUnixMicros == own.TimestampUnixMicros && other.IdempotencyKey == own.IdempotencyKey && len(other.Events) == len(own.Events) {
			return nil
		}
	}
	return fmt.Errorf("%w: the appends at position %d differ", errDiverged, own.Position)
}
