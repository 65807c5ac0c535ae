package api

import (
	"context"
	"net"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// The link of a standby travels with each of its heads.
const (
	maxSourceEndpointCount = 64
	maxSourceLinkBytes     = 16 << 10
)

var standbyActions = map[tagstorev1.ChangeStandbyStateRequest_Action]protocol.StandbyAction{
	tagstorev1.ChangeStandbyStateRequest_ACTION_FOLLOW:            protocol.ActionFollow,
	tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE:           protocol.ActionPromote,
	tagstorev1.ChangeStandbyStateRequest_ACTION_PROMOTE_WITH_LOSS: protocol.ActionPromoteWithLoss,
	tagstorev1.ChangeStandbyStateRequest_ACTION_SET_SUCCESSOR:     protocol.ActionSetSuccessor,
	tagstorev1.ChangeStandbyStateRequest_ACTION_FENCE:             protocol.ActionFence,
}

func (b *backupService) ChangeStandbyState(ctx context.Context, request *tagstorev1.ChangeStandbyStateRequest) (state *tagstorev1.RestoreState, err error) {
	change, err := decodeStandbyChange(request, b.server.history.getClusterID())
	if err != nil {
		return nil, tagstorev1.ToGRPCError(err)
	}
	state, err = b.submitRestoreChange(ctx, RightAdmin, &protocol.RestoreChange{ExpectedVersion: request.ExpectedVersion, Standby: change})
	b.server.LogAdminAction(ctx, "standby", map[string]any{"action": request.Action.String(), "clusterId": request.ClusterId, "endpoints": request.Link.GetEndpoints()}, err)
	return state, err
}

func decodeStandbyChange(request *tagstorev1.ChangeStandbyStateRequest, ownID string) (*protocol.StandbyChange, error) {
	action, isKnown := standbyActions[request.Action]
	change := &protocol.StandbyChange{Action: action, ClusterID: request.ClusterId, SourceHead: request.SourceHead, Histories: request.Histories.ToDCB()}
	switch {
	case !isKnown:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "action %d is unknown", request.Action)
	case request.ClusterId == "" && action == protocol.ActionFollow, request.ClusterId != "" && request.ClusterId == ownID:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "cluster_id is %q; expected the ID of another cluster", request.ClusterId)
	case action == protocol.ActionFollow:
		link := request.Link
		if err := validateSourceLink(link); err != nil {
			return nil, err
		}
		change.Link = &protocol.SourceLink{Endpoints: link.Endpoints, UsesTLS: link.UsesTls, Authority: link.Authority, Token: link.Token}
	}
	if err := change.Histories.Validate(); err != nil {
		return nil, err
	}
	return change, change.ListHistories().Validate()
}

func validateSourceLink(link *tagstorev1.SourceLink) error {
	if count := len(link.GetEndpoints()); count == 0 || count > maxSourceEndpointCount {
		return dcb.Errorf(dcb.CodeInvalidArgument, "the source has %d endpoints; expected 1 to %d", count, maxSourceEndpointCount)
	}
	if byteCount := link.SizeVT(); byteCount > maxSourceLinkBytes {
		return dcb.Errorf(dcb.CodeInvalidArgument, "the endpoints, authority and token of the source have %d bytes; the maximum is %d", byteCount, maxSourceLinkBytes)
	}
	for _, endpoint := range link.Endpoints {
		if _, _, err := net.SplitHostPort(endpoint); err != nil {
			return dcb.Errorf(dcb.CodeInvalidArgument, "endpoint %.80q is not a gRPC address of the form HOST:PORT", endpoint)
		}
	}
	return nil
}

// describeStandby omits the token, and the whole link unless right is RightAdmin.
func describeStandby(standby *protocol.Standby, right Right) *tagstorev1.Standby {
	if standby == nil {
		return nil
	}
	described := &tagstorev1.Standby{SourceId: standby.SourceID}
	if link := standby.Link; right == RightAdmin {
		described.Link = &tagstorev1.SourceLink{Endpoints: link.Endpoints, UsesTls: link.UsesTLS, Authority: link.Authority}
	}
	return described
}
