// Package worker runs deciders for applications in other languages; see docs/openapi.yaml.
//
// For each registered worker, the gateway runs what a Go process runs: a driver with an executor
// and a router, on a client of this node that has the worker's token. Only the rules are
// remote (task.go). So all safety logic stays in package decide, a worker can do nothing
// that its token cannot, and a lost worker or gateway is, to the others, a lost Go process.
package worker

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	// maxSessionCount bounds the workers of one token on a node.
	maxSessionCount = 512
	// commandTimeout bounds a request to /v1/deciders, whose response has no heartbeats.
	commandTimeout = 15 * time.Second
	// workerRights are required because a decision reads and appends.
	workerRights = api.RightRead | api.RightAppend
	// idSeparator joins the parts of a worker ID: its gateway's ID and a random text.
	idSeparator = "-"
)

// Config configures a Host.
type Config struct {
	// GatewayID identifies this node in worker IDs. It has only letters and digits.
	GatewayID string
	// GRPCAddress is where this process can dial its own gRPC listener.
	GRPCAddress string
	// GetGateways returns the HTTP addresses of the live gateways by ID, which must not be modified. It is safe for concurrent use.
	GetGateways func() map[string]string
	// ProbeStorage reports whether this node is cut off from most running replicas of every partition. It is safe for concurrent use.
	ProbeStorage func() (isCutOff bool)
	// Memory has the bounds of states and caches. The default is that of a gateway with memory.DefaultBytes.
	Memory *memory.Plan
	// PeerTLS, if not nil, is used to dial this node and the others.
	PeerTLS *tls.Config
	// UsesTokens is false if the node accepts any Authorization header.
	UsesTokens bool
}

// Host serves the worker protocol. It is safe for concurrent use.
type Host struct {
	config   Config
	server   *api.Server
	peers    *peers
	states   stateMeter
	lifetime context.Context
	cancel   context.CancelCauseFunc

	// mutex guards the fields below.
	mutex    sync.Mutex
	sessions map[string]*session
	// quota is keyed by the name of the token, and includes the workers that are still registering.
	quota credit.TokenQuota[string]
}

// NewHost returns a host without workers. The caller must Close it.
func NewHost(config Config) *Host {
	if config.Memory == nil {
		config.Memory = memory.NewPlan(memory.DefaultBytes, memory.Roles{})
	}
	h := &Host{config: config, peers: newPeers(config), sessions: map[string]*session{}, states: stateMeter{share: config.Memory.WorkerStates}}
	h.quota = credit.NewTokenQuota[string](maxSessionCount)
	h.lifetime, h.cancel = context.WithCancelCause(context.Background())
	return h
}

// Register adds the routes of the worker protocol to server.
func (h *Host) Register(server *api.Server) {
	h.server = server
	server.HandleBody("POST /v1/workers", workerRights, h.handleRegistration)
	server.HandleBody("POST /v1/workers/{id}/commands", workerRights, h.routeToSession(h.handleCommands))
	server.HandleBody("DELETE /v1/workers/{id}", workerRights, h.routeToSession((*session).handleClose))
	// A reply must not wait for the memory that the commands which depend on it hold.
	server.Handle("POST /v1/workers/{id}/tasks/{task}", workerRights, api.FallibleHandler(h.routeToSession((*session).handleReply)))
	server.HandleBody("POST /v1/deciders/{name}", workerRights, h.handleCommand)
	server.HandleBody("GET /v1/deciders/{name}", workerRights, h.handleDecider)
}

// Close ends all sessions. Their workers register at another gateway.
func (h *Host) Close() {
	h.cancel(dcb.Errorf(dcb.CodeUnavailable, "this node is shutting down"))
	h.peers.closeIdleConnections()
}

func (h *Host) handleRegistration(writer http.ResponseWriter, request *http.Request) error {
	body, err := api.ReadBody(writer, request)
	if err != nil {
		return err
	}
	registration, err := jsonapi.DecodeRegistration(body)
	if err != nil {
		return err
	}
	if _, isGateway := h.config.GetGateways()[h.config.GatewayID]; !isGateway {
		return dcb.Errorf(dcb.CodeUnavailable, "this node is not a live gateway of a cluster")
	}
	id := h.config.GatewayID + idSeparator + rand.Text()
	tokenName := api.GetCallerName(request.Context())
	if !h.acquireSlot(tokenName) {
		return &dcb.Error{Code: dcb.CodeOverloaded, RetryAfter: time.Second, Message: "this node has its maximum number of workers for this token"}
	}
	defer h.releaseSlot(tokenName)
	defer h.removeSession(id)
	s, err := h.startSession(request, id, registration)
	if err != nil {
		return err
	}
	defer s.stop()
	h.storeSession(id, s)
	h.peers.announceWorker(s.lifetime, request, registration.Decider)
	s.streamMessages(writer)
	return nil
}

func (h *Host) acquireSlot(tokenName string) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.quota.TryAcquire(tokenName)
}

func (h *Host) releaseSlot(tokenName string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.quota.Release(tokenName)
}

func (h *Host) storeSession(id string, s *session) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.sessions[id] = s
}

func (h *Host) removeSession(id string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	delete(h.sessions, id)
}

// routeToSession forwards a request that a load balancer has sent to another node than the worker's.
func (h *Host) routeToSession(handle func(*session, http.ResponseWriter, *http.Request) error) func(http.ResponseWriter, *http.Request) error {
	return func(writer http.ResponseWriter, request *http.Request) error {
		id := request.PathValue("id")
		h.mutex.Lock()
		s := h.sessions[id]
		h.mutex.Unlock()
		if s != nil && s.callerIdentity == api.GetCallerIdentity(request.Context()) {
			return handle(s, writer, request)
		}
		if gatewayID, _, _ := strings.Cut(id, idSeparator); gatewayID != h.config.GatewayID && !isForwarded(request) {
			if address, exists := h.config.GetGateways()[gatewayID]; exists {
				return h.peers.forwardRequest(writer, request, address)
			}
		}
		return dcb.Errorf(dcb.CodeUnavailable, "worker %.60q is not registered", id)
	}
}

// findWorker returns the newest session of this node for the decider and the token of request, or nil.
func (h *Host) findWorker(request *http.Request) (newest *session) {
	name, callerIdentity := request.PathValue("name"), api.GetCallerIdentity(request.Context())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, s := range h.sessions {
		if s != nil && s.registration.Decider == name && s.callerIdentity == callerIdentity && s.lifetime.Err() == nil && !s.isClosing.Load() &&
			(newest == nil || s.startTime.After(newest.startTime)) {
			newest = s
		}
	}
	return newest
}

func (h *Host) handleCommand(writer http.ResponseWriter, request *http.Request) error {
	body, err := api.ReadBody(writer, request)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(request.Context(), commandTimeout)
	defer cancel()
	for s := h.findWorker(request); s != nil; s = h.findWorker(request) {
		// Another code means that the command may have committed.
		if err := s.handleCommand(writer, request.WithContext(ctx), body); !errors.Is(err, errWorkerClosed) || dcb.GetCode(err) != dcb.CodeUnavailable {
			return err
		}
	}
	return h.peers.forwardToDecider(writer, request, body)
}

func (h *Host) handleDecider(writer http.ResponseWriter, request *http.Request) error {
	if gatewayID := request.Header.Get(workerGatewayHeader); gatewayID != "" {
		if _, exists := h.config.GetGateways()[gatewayID]; !exists {
			return dcb.Errorf(dcb.CodeUnavailable, "gateway %.60q of header %s is not live", gatewayID, workerGatewayHeader)
		}
		h.peers.directory.recordAnnouncement(getDeciderKey(request), gatewayID)
		return nil
	}
	s := h.findWorker(request)
	if s == nil {
		return h.peers.forwardToDecider(writer, request, nil)
	}
	api.WriteJSON(writer, s.registration)
	return nil
}
