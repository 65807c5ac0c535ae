package standby

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// standbyTimeout outlasts the failure of a node. A source that is silent for sourceTimeout counts as unreachable.
	standbyTimeout = 15 * time.Second
	sourceTimeout  = 5 * time.Second
	// maxChangeAttemptCount bounds the repetitions of a change that a concurrent one has voided.
	maxChangeAttemptCount = 10
)

var errConcurrentChange = errors.New("another command keeps changing the state of the standby or its source; repeat this one")

// newChangeRequest returns the change with action for a standby with the state own, whose source has the state source.
func newChangeRequest(action tagstorev1.ChangeStandbyStateRequest_Action, own, source *tagstorev1.RestoreState) *tagstorev1.ChangeStandbyStateRequest {
	return &tagstorev1.ChangeStandbyStateRequest{
		ExpectedVersion: own.Version, Action: action, ClusterId: source.GetClusterId(), SourceHead: source.GetHead(), Histories: source.GetHistories(),
	}
}

// Start makes the cluster of config follow the one that link reaches, and returns the ID of that source.
// The cluster may be empty, restored from a backup of the source, or a standby whose events the source has.
func Start(ctx context.Context, config client.Config, link protocol.SourceLink) (sourceID string, err error) {
	sourceConfig, err := BuildClientConfig(link)
	if err != nil {
		return "", err
	}
	standby, err := dialCluster(standbyRole, config, standbyTimeout)
	if err != nil {
		return "", err
	}
	defer standby.closeConnections()
	source, err := dialCluster(sourceRole, sourceConfig, sourceTimeout)
	if err != nil {
		return "", err
	}
	defer source.closeConnections()
	for range maxChangeAttemptCount {
		own, err := standby.getState(ctx)
		if err != nil {
			return "", err
		}
		followed, err := source.getSourceState(ctx)
		if err == nil {
			source.clusterID, err = followed.ClusterId, checkStart(own, followed)
		}
		if err == nil {
			err = compareAppends(ctx, standby.readPage, source.readPage, own.Head)
		}
		if err != nil {
			return "", err
		}
		request := newChangeRequest(tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW, own, followed)
		request.Link = &tagstorev1.SourceLink{Endpoints: link.Endpoints, UsesTls: link.UsesTLS, Authority: link.Authority, Token: link.Token}
		changed, err := standby.changeState(ctx, request)
		if err != nil || changed.Version != own.Version && changed.Standby.GetSourceId() == followed.ClusterId && changed.Standby.Link.HasSameTarget(request.Link) {
			return followed.ClusterId, err
		}
	}
	return "", errConcurrentChange
}

func checkStart(own, source *tagstorev1.RestoreState) error {
	shared := min(source.Head, own.Histories.ToDCB().FindSharedPosition(describeSource(protocol.ActionFollow, source).ListHistories()))
	switch {
	case own.ClusterId == source.ClusterId:
		return fmt.Errorf("--endpoints and --source-endpoints both lead to cluster %s", own.ClusterId)
	case source.Standby.GetSourceId() == own.ClusterId:
		return fmt.Errorf("the source %s is itself a standby of cluster %s; exchange --endpoints and --source-endpoints", source.ClusterId, own.ClusterId)
	case own.PredecessorId != "" || own.SuccessorId != "":
		return fmt.Errorf("cluster %s has been promoted, or a standby has taken over from it; start the standby on an empty cluster", own.ClusterId)
	case shared < own.Head:
		return fmt.Errorf("cluster %s has events through position %d, but they are known to be those of the source %s only through position %d; start the standby on an empty cluster",
			own.ClusterId, own.Head, source.ClusterId, shared)
	}
	return checkClusterVersions(source, own.ClusterVersion)
}
