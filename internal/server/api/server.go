// Package api serves the public gRPC and HTTP interfaces from gateway lanes.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/reflection"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/balance"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
	"github.com/wildgate/tagstore/internal/server/readbudget"
	"github.com/wildgate/tagstore/internal/server/subscription"
	"github.com/wildgate/tagstore/internal/server/transfer"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// streamWorkerCount goroutines are reused for gRPC calls, so that their stacks
	// need not grow each time. Further calls get new goroutines.
	streamWorkerCount = 256
)

// Config configures New. Its functions must be safe for concurrent use.
type Config struct {
	// Lanes is empty on a node without the gateway role.
	Lanes     []backend.Backend
	GetStatus func() dcb.Status
	IsReady   func() bool
	// IsReadyExceptForRestore answers /readyz?exclude=restore. The default is IsReady.
	IsReadyExceptForRestore func() bool
	// Memory has the shares of requests. The default is that of a gateway with memory.DefaultBytes.
	Memory *memory.Plan
	// GetClusterID, if set, returns the ClusterID of the status without blocking.
	GetClusterID func() string
	// GetClusterVersion, if set, returns the highest cluster version of any message that the node has received.
	GetClusterVersion func() protocol.ClusterVersion
	// GetHistories, if set, returns the cluster's earlier histories without blocking.
	// isFinal is false until the node has joined, and during a restore. A standby may still lower the forks, but not below firmPosition.
	GetHistories func() (histories dcb.Histories, firmPosition uint64, isFinal bool)
	// IssueCallScope, if set, returns a new dcb.AppendRequest.CallScope without blocking, or 0.
	IssueCallScope func() uint64
	// GetFenceToken, if set, returns the latest token that the node knows without blocking, or zero.
	GetFenceToken func() dcb.FenceToken
	// Archive serves the Backup service. It is set whenever Lanes is not empty.
	Archive backend.Archive
	// Writer commits the appends of restores and imports through Archive.
	Writer *transfer.Writer
	// RequestSourceTombstones calls AppendMissingTombstones on the source of standby. It is set whenever Archive is.
	RequestSourceTombstones func(ctx context.Context, standby *protocol.Standby, query dcb.Query) error
	// Tokens are the accepted credentials. Without any, every caller has all rights.
	Tokens []Token
	// AdmitTokenBinding, if set, returns the reason, if any, why a request with that secret and namespace may not reach a lane. It may block.
	AdmitTokenBinding func(protocol.TokenBinding) error
	// Logger, if set, receives denials and admin actions.
	Logger *slog.Logger
	// TLS secures the gRPC server, and is the TLSConfig of NewHTTPServer.
	TLS *tls.Config
	// Registry, if set, receives the request metrics and is served at /metrics.
	Registry *prometheus.Registry
	// HealthMetrics, if set, is served at /metrics too.
	HealthMetrics *prometheus.Registry
	// GetRouting returns ClusterID, Nodes and Ready without asking other nodes.
	// It is called several times a second. The default uses GetStatus and IsReady.
	GetRouting func() dcb.Status
	// AllowedHosts are the names, besides localhost and IP addresses, by which
	// an HTTP listener on loopback without tokens or TLS may be addressed.
	AllowedHosts []string
}

// Server implements the public API. Register further services and routes before serving.
type Server struct {
	config        Config
	history       historyGuard
	authenticator *authenticator
	audit         *auditLog
	// keyAuthorizations maps the name of a token to its *semaphore.Weighted.
	keyAuthorizations sync.Map
	metrics           *metrics
	subscriberLags    subscriberLags
	hub               *subscription.Hub
	readBudget        *readbudget.Budget
	pools             pools
	info              gatewayInfoCache
	clients           balance.Registry
	grpcServer        *grpc.Server
	// grpcRights is keyed by full method name or by service name.
	grpcRights map[string]Right
	mux        *http.ServeMux
	routes     []string
	// Streams are few and heavy, so they are spread over lanes separately from unary calls.
	unaryCallCount, pipelineCount atomic.Uint64
	unaryAppendsInFlight          atomic.Int64
	// lifetime ends with Close.
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// New returns a server that does not listen yet.
func New(config Config) *Server {
	if config.Registry == nil {
		config.Registry = prometheus.NewRegistry()
	}
	if config.IsReadyExceptForRestore == nil {
		config.IsReadyExceptForRestore = config.IsReady
	}
	if config.GetClusterID == nil {
		config.GetClusterID = func() string { return "" }
	}
	if config.GetFenceToken == nil {
		config.GetFenceToken = func() dcb.FenceToken { return dcb.FenceToken{} }
	}
	if config.IssueCallScope == nil {
		config.IssueCallScope = func() uint64 { return 0 }
	}
	if config.GetClusterVersion == nil {
		config.GetClusterVersion = func() protocol.ClusterVersion { return protocol.FirstClusterVersion }
	}
	if config.GetHistories == nil {
		config.GetHistories = func() (dcb.Histories, uint64, bool) { return nil, 0, config.GetClusterID() != "" }
	}
	if config.HealthMetrics == nil {
		config.HealthMetrics = prometheus.NewRegistry()
	}
	if config.Memory == nil {
		config.Memory = memory.NewPlan(memory.DefaultBytes, memory.Roles{})
	}
	s := &Server{
		config:        config,
		authenticator: newAuthenticator(config.Tokens),
		audit:         &auditLog{logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), rates: map[auditKey]*auditRate{}},
		metrics:       newMetrics(config.Registry),
		readBudget:    readbudget.New(config.Memory),
		pools:         newPools(config.Memory, len(config.Lanes)),
		mux:           http.NewServeMux(),
		grpcRights: map[string]Right{
			tagstorev1.EventStore_Append_FullMethodName:              RightAppend,
			tagstorev1.EventStore_Erase_FullMethodName:               RightAdmin,
			tagstorev1.EventStore_Status_FullMethodName:              RightMonitor,
			tagstorev1.Backup_ReadAppends_FullMethodName:             RightBackup,
			tagstorev1.Backup_GetSourceState_FullMethodName:          RightBackup,
			tagstorev1.Backup_AppendMissingTombstones_FullMethodName: RightBackup,
			tagstorev1.Monitoring_ReportBackup_FullMethodName:        RightBackup,
			tagstorev1.EventStore_Pipeline_FullMethodName:            rightConnect, // Each call is checked.
		},
	}
	s.hub = subscription.NewHub(config.Lanes, s.readBudget, config.Memory.SubscriptionTail)
	config.Registry.MustRegister(&s.subscriberLags)
	s.history.config, s.info.build = &s.config, s.buildGatewayInfo
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	s.grpcServer = grpc.NewServer(s.buildGRPCOptions()...)
	tagstorev1.RegisterEventStoreServer(s.Registrar(RightRead), &eventStoreService{server: s})
	s.registerHealthService()
	s.Registrar(RightAdmin).RegisterService(describeBackupService(), &backupService{server: s})
	reflection.Register(registrar{s, rightConnect, maxReflectionBytes})
	s.registerRoutes()
	return s
}

func (s *Server) buildGRPCOptions() []grpc.ServerOption {
	security, readBufferBytes := insecure.NewCredentials(), tagstorev1.SocketBufferBytes
	if s.config.TLS != nil {
		security, readBufferBytes = tcp.NewTLSCredentials(s.config.TLS), tlsRecordBytes
	}
	return []grpc.ServerOption{
		grpc.Creds(connectionCredentials{security}),
		grpc.ForceServerCodecV2(tagstorev1.Codec{}),
		grpc.MaxRecvMsgSize(tagstorev1.MaxCopyBytes), // A receiver applies the lower limit of all other messages.
		grpc.MaxConcurrentStreams(tagstorev1.GatewayStreamLimit),
		grpc.StaticStreamWindowSize(int32(s.config.Memory.StreamWindowBytes)),
		grpc.StaticConnWindowSize(tagstorev1.ConnectionWindowBytes),
		grpc.ConnectionTimeout(handshakeTimeout),
		grpc.MaxHeaderListSize(maxGRPCHeaderBytes),
		grpc.ReadBufferSize(readBufferBytes),
		grpc.WriteBufferSize(tagstorev1.SocketBufferBytes),
		grpc.KeepaliveParams(keepalive.ServerParameters{Time: 30 * time.Second}),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Second, PermitWithoutStream: true}),
		grpc.NumStreamWorkers(streamWorkerCount),
		grpc.InTapHandle(s.admitCall),
	}
}

// GRPCServer returns the gRPC server, for the caller to serve and stop.
// Services registered directly on it require RightAdmin.
func (s *Server) GRPCServer() *grpc.Server { return s.grpcServer }

// Close refuses new calls, ends subscriptions, and ends each Pipeline stream
// after its last result. Call it before a graceful stop of the listeners.
func (s *Server) Close() { s.endLifetime() }

func (s *Server) isReady() bool { return s.lifetime.Err() == nil && s.config.IsReady() }
