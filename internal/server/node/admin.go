package node

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/eventloop"
	"github.com/wildgate/tagstore/internal/cluster/membership"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/admin"
	"github.com/wildgate/tagstore/internal/server/api"
)

const maxAdminRequestBytes = 4096

// Initialize bootstraps a cluster once request.NodeCount nodes have found each other.
func (n *Node) Initialize(ctx context.Context, request admin.InitRequest) error {
	// Only the membership loop uses isFinished.
	isFinished := false
	err := n.runMembershipOperation(ctx, func(done func(error)) {
		n.membership.machine.Initialize(request.PartitionCount, request.NodeCount, func(_ uint64, err error) {
			isFinished = true
			done(err)
		})
	})
	// The partition count is permanent, so an interrupted request must not take effect later.
	n.membership.loop.Post(func() {
		if !isFinished {
			n.membership.machine.CancelInitialization()
		}
	})
	if errors.Is(err, membership.ErrAlreadyInitialized) {
		return admin.ErrAlreadyInitialized
	}
	return err
}

func (n *Node) drainNode(ctx context.Context, request admin.DrainRequest) error {
	return n.runMembershipOperation(ctx, func(done func(error)) { n.membership.machine.Drain(protocol.NodeID(request.Node), done) })
}

func (n *Node) raiseVersion(ctx context.Context, request admin.RaiseVersionRequest) error {
	return n.runMembershipOperation(ctx, func(done func(error)) {
		n.membership.machine.RaiseVersion(protocol.ClusterVersion(request.Version), done)
	})
}

func (n *Node) runMembershipOperation(ctx context.Context, start func(done func(error))) error {
	results := make(chan error, 1)
	n.membership.loop.Post(func() { start(func(err error) { results <- err }) })
	select {
	case err := <-results:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (n *Node) recoverSequencer(ctx context.Context, _ struct{}) error {
	if n.sequencer.loop == nil {
		return errors.New("this node does not have the sequencer role")
	}
	wasWaiting, err := eventloop.Call(ctx, n.sequencer.loop, n.sequencer.machine.ForceRecovery)
	if err == nil && !wasWaiting {
		return errors.New("this node's sequencer is not waiting for other voters")
	}
	return err
}

func (n *Node) registerAdminHandlers(server *api.Server) {
	handleAdminRequest(server, admin.InitPath, n.Initialize)
	handleAdminRequest(server, admin.DrainPath, n.drainNode)
	handleAdminRequest(server, admin.RaiseVersionPath, n.raiseVersion)
	handleAdminRequest(server, admin.RecoverPath, n.recoverSequencer)
}

func handleAdminRequest[Request any](server *api.Server, path string, execute func(context.Context, Request) error) {
	server.Handle("POST "+path, api.RightAdmin, http.HandlerFunc(func(writer http.ResponseWriter, httpRequest *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(writer, httpRequest.Body, maxAdminRequestBytes))
		decoder.DisallowUnknownFields()
		var request Request
		if err := decoder.Decode(&request); err != nil {
			api.WriteError(writer, dcb.Errorf(dcb.CodeInvalidArgument, "request body: %v", err))
			return
		}
		err := execute(httpRequest.Context(), request)
		server.LogAdminAction(httpRequest.Context(), path, request, err)
		switch {
		case errors.Is(err, admin.ErrAlreadyInitialized):
			http.Error(writer, err.Error(), http.StatusConflict)
		case err != nil:
			http.Error(writer, err.Error(), http.StatusUnprocessableEntity)
		default:
			writer.WriteHeader(http.StatusNoContent)
		}
	}))
}
