package worker

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"go.opentelemetry.io/otel/trace/noop"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/decide/driver"
	"github.com/wildgate/tagstore/internal/decide/router"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

const (
	// heartbeatInterval also bounds the age of a worker's fence token.
	heartbeatInterval = 200 * time.Millisecond
	// A session asks for the head every headInterval, and ends after headTimeout without
	// one, so that the worker leaves a gateway that is cut off from the cluster.
	headInterval = time.Second
	headTimeout  = 3 * time.Second
)

var errStorageUnreachable = dcb.Errorf(dcb.CodeUnavailable, "this node reaches too few of the running storage nodes")

// session is one registration of a worker. It lasts as long as the response to that request.
type session struct {
	id, callerIdentity string
	registration       *jsonapi.Registration
	startTime          time.Time
	folds              map[string]*decide.Fold
	states             *stateMeter
	cacheItemCount     int
	client             *client.Client
	driver             *driver.Driver

	lifetime  context.Context
	end       context.CancelCauseFunc
	isClosing atomic.Bool
	// messages has the lines for the worker. A nil element asks for a heartbeat.
	messages chan []byte
	queries  chan *query
	// replies maps the ID of each unanswered task to a *pendingTask. There are at most two.
	replies    sync.Map
	lastTaskID atomic.Uint64
}

func (h *Host) startSession(request *http.Request, id string, registration *jsonapi.Registration) (*session, error) {
	if h.config.ProbeStorage() {
		return nil, errStorageUnreachable
	}
	ctx, cancel := context.WithTimeout(request.Context(), headTimeout)
	defer cancel()
	_, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	connected, err := client.Connect(ctx, client.Config{
		// This provider passes the worker's span on, without one of its own.
		TracerProvider: noop.NewTracerProvider(),
		Endpoints:      []string{h.config.GRPCAddress}, TLS: h.config.PeerTLS, Token: strings.TrimSpace(secret), DisableDiscovery: true,
	})
	if err != nil {
		return nil, dcb.Errorf(dcb.CodeUnavailable, "connecting to this node's gRPC listener: %v", err)
	}
	head, err := connected.Head(ctx)
	if err != nil {
		_ = connected.Close() // err is the cause.
		return nil, dcb.Errorf(dcb.CodeUnavailable, "this node cannot reach the cluster: %v", err)
	}
	s := &session{
		id: id, callerIdentity: api.GetCallerIdentity(ctx), registration: registration, startTime: time.Now(), states: &h.states,
		cacheItemCount: h.config.Memory.WorkerCacheItemCount,
		client:         connected, messages: make(chan []byte, 4), queries: make(chan *query, jsonapi.MaxBatchCallCount),
	}
	s.lifetime, s.end = context.WithCancelCause(h.lifetime)
	context.AfterFunc(request.Context(), func() { s.end(dcb.Errorf(dcb.CodeUnavailable, "the worker has disconnected")) })
	s.startDriver(head, request.RemoteAddr)
	go s.watchHead(h.config.ProbeStorage)
	go s.resolveQueries()
	return s, nil
}

// startDriver gives equal code hashes only to equal registrations with a code ID. Only those can exchange commands and states.
func (s *session) startDriver(head uint64, workerAddress string) {
	identity := *s.registration
	identity.CodeID = cmp.Or(identity.CodeID, s.id)
	encoded, _ := jsonapi.Encode(identity) // It consists of strings.
	codeHash := xxhash.Sum64(encoded) | 1
	s.folds = map[string]*decide.Fold{}
	for name, fold := range identity.Folds {
		s.folds[name] = &decide.Fold{
			Types: fold.Types, Initial: "", CodeHash: xxhash.Sum64String(fmt.Sprint(codeHash, " ", name)),
			IsPortable: true, HasExactEquality: true, IsMutable: isResident, Function: name,
		}
	}
	s.driver = driver.Start(driver.Config{
		Client: s.client, Name: identity.Decider, Version: identity.Version, CodeHash: codeHash, Position: head, WorkerAddress: workerAddress,
		TrustsPeers: identity.TrustsPeers,
		Executor:    decide.Config{CodeHash: codeHash, StateCodec: s, CacheItemCount: s.cacheItemCount, MaxRunCount: maxRunCount, HasRemoteHost: true},
		Router:      router.Config{EncodeCommand: encodeCommand, EncodeResult: encodeResult},
		Decoder:     router.Decoder{DecodeCommand: s.decodeForwardedCommand, DecodeResult: decodeResult},
		Evaluate:    s.evaluateBatch, DeliverAnswer: s.deliverAnswer, FindException: findException,
	})
}

// stop fails the unanswered commands as soon as one needs the worker.
func (s *session) stop() {
	s.end(nil)
	s.driver.Close()
	_ = s.client.Close() // Nobody is left to receive an error.
}

// handleClose hands the worker's items to others while it still answers tasks.
func (s *session) handleClose(writer http.ResponseWriter, _ *http.Request) error {
	s.isClosing.Store(true)
	s.driver.Close()
	s.end(errWorkerClosed)
	api.WriteJSON(writer, struct{}{})
	return nil
}

func (s *session) watchHead(probeStorage func() (isCutOff bool)) {
	for ticks := time.Tick(headInterval); s.lifetime.Err() == nil; <-ticks {
		ctx, cancel := context.WithTimeout(s.lifetime, headTimeout)
		if head, err := s.client.Head(ctx); err == nil {
			s.driver.ObservePosition(head)
		} else {
			s.end(dcb.Errorf(dcb.CodeUnavailable, "this node cannot reach the cluster: %v", err))
		}
		cancel()
		if probeStorage() {
			s.end(errStorageUnreachable)
		}
	}
}

// streamMessages writes the response to the registration, until the session ends.
func (s *session) streamMessages(writer http.ResponseWriter) {
	// A worker that does not read must not delay the end.
	deadlineSet := make(chan struct{})
	stop := context.AfterFunc(s.lifetime, func() {
		defer close(deadlineSet)
		_ = http.NewResponseController(writer).SetWriteDeadline(time.Now().Add(heartbeatInterval)) // Fails only on a closed connection.
	})
	defer func() {
		if !stop() {
			<-deadlineSet // writer is invalid after the handler has returned.
		}
	}()
	var message []byte
	for heartbeats := time.Tick(heartbeatInterval); ; {
		if message == nil {
			message = fmt.Appendf(nil, "{\"workerId\":%q,\"fenceToken\":%q}\n", s.id, s.driver.GetFenceToken())
		}
		if api.WriteLines(writer, message) != nil {
			return
		}
		select {
		case message = <-s.messages:
		case <-heartbeats:
			message = nil
		case <-s.lifetime.Done():
			_ = jsonapi.WriteLine(writer, jsonapi.FromError(dcb.ConvertError(context.Cause(s.lifetime)))) // The worker may have disconnected.
			return
		}
	}
}
