package api

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/tap"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// Right is a set of permissions.
type Right uint8

// The rights. See expandRights for those that include others.
const (
	RightRead Right = 1 << iota
	RightAppend
	RightAdmin
	// RightMonitor allows metrics and status, which reveal no event and no tag.
	RightMonitor
	// RightBackup allows reading whole appends, with their idempotency keys.
	RightBackup
	// rightConnect belongs to every valid token.
	rightConnect

	// RightNone marks a route or service that requires no token.
	RightNone Right = 0
	allRights       = RightRead | RightAppend | RightAdmin | RightMonitor | RightBackup | rightConnect
)

var rightsByName = map[string]Right{"monitor": RightMonitor, "read": RightRead, "append": RightAppend, "backup": RightBackup, "admin": RightAdmin}

// expandRights adds the rights that granted includes.
func expandRights(granted Right) Right {
	switch {
	case granted&RightAdmin != 0:
		granted = allRights
	case granted&(RightBackup|RightRead) != 0:
		granted |= RightRead | RightMonitor
	}
	return granted | rightConnect
}

// ParseRights parses a comma-separated list of the names of rights.
func ParseRights(list string) (Right, error) {
	var rights Right
	for name := range strings.SplitSeq(list, ",") {
		right, ok := rightsByName[strings.ToLower(strings.TrimSpace(name))]
		if !ok {
			return 0, errors.New("a right is unknown; expected monitor, read, append, backup or admin")
		}
		rights |= right
	}
	return rights, nil
}

// Token is a bearer credential.
type Token struct {
	// Name is the identity of the holder. Tokens may share one during rotation.
	Name   string
	Secret string
	Rights Right
	// Scope is nil for a token that Rights alone restrict.
	Scope *Scope
	// digest is HashSecret of the secret that a caller has sent, or 0.
	digest uint64
}

// Equal compares the scopes by value.
func (t *Token) Equal(other *Token) bool { return reflect.DeepEqual(t, other) }

func (t *Token) requireRight(required Right) error {
	missing := required &^ t.Rights
	if missing == 0 {
		return nil
	}
	var names []string
	for name, right := range rightsByName {
		if missing&right != 0 {
			names = append(names, name)
		}
	}
	return dcb.Errorf(dcb.CodePermissionDenied, "token %q does not have the %s right", t.Name, strings.Join(names, " and "))
}

type callerKey struct{}

// getCaller returns the token of a request, or one without rights.
func getCaller(ctx context.Context) *Token {
	if caller, ok := ctx.Value(callerKey{}).(*Token); ok {
		return caller
	}
	return &Token{}
}

// GetCallerName returns the name of the token of a request.
func GetCallerName(ctx context.Context) string { return getCaller(ctx).Name }

// GetCallerIdentity is equal for requests whose tokens have the same name and scope. Only those may share what they derive from events.
func GetCallerIdentity(ctx context.Context) string { return getCaller(ctx).formatIdentity() }

func (t *Token) formatIdentity() string {
	if t.Scope == nil {
		return t.Name
	}
	return fmt.Sprintf("%s\x00%#v", t.Name, *t.Scope)
}

// getVisibleStatus omits the tag names for a caller that may not read all events, and the deciders' errors for one that may not read keys.
func (s *Server) getVisibleStatus(ctx context.Context) dcb.Status {
	status := s.config.GetStatus()
	if caller := getCaller(ctx); caller.requireRight(RightRead) != nil || caller.Scope != nil && !caller.Scope.Read.IncludesAll {
		status.HotTags = []dcb.HotTag{}
	}
	if getCaller(ctx).requireRight(RightBackup) != nil {
		status.Deciders = slices.Clone(status.Deciders)
		for index := range status.Deciders {
			status.Deciders[index].LastError = ""
		}
	}
	return status
}

// Registrar returns a registrar for gRPC services whose methods require right.
func (s *Server) Registrar(right Right) grpc.ServiceRegistrar {
	return registrar{s, right, tagstorev1.MaxMessageBytes}
}

type registrar struct {
	server *Server
	right  Right
	// maxStreamedBytes bounds each message of a client stream.
	maxStreamedBytes int64
}

func (r registrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	r.server.grpcRights[description.ServiceName] = r.right
	if description.ServiceName == tagstorev1.Backup_ServiceDesc.ServiceName {
		r.maxStreamedBytes = tagstorev1.MaxCopyBytes
	}
	r.server.grpcServer.RegisterService(r.server.meterService(*description, r.maxStreamedBytes), implementation)
}

// GetServiceInfo makes a registrar a reflection.GRPCServer.
func (r registrar) GetServiceInfo() map[string]grpc.ServiceInfo {
	return r.server.grpcServer.GetServiceInfo()
}

// authorizeMethod runs when the headers of a gRPC call arrive, so a message
// from an unauthorized caller is never buffered or decoded.
func (s *Server) authorizeMethod(ctx context.Context, info *tap.Info) (context.Context, error) {
	method := "/" + strings.TrimPrefix(info.FullMethodName, "/")
	required, ok := s.grpcRights[method]
	if !ok {
		service, _, _ := strings.Cut(method[1:], "/")
		if required, ok = s.grpcRights[service]; !ok {
			required = RightAdmin
		}
	}
	ctx, err := s.authorizeCaller(ctx, method, strings.Join(info.Header.Get("authorization"), ","), required)
	if err != nil {
		return ctx, tagstorev1.ToGRPCError(err)
	}
	ctx, err = s.history.checkClusterIDs(ctx, info.Header.Get(dcb.ClusterIDHeader))
	return ctx, tagstorev1.ToGRPCError(err)
}
