package api

// This file reports requests to package connlimit, if it accepted their connection.

import (
	"context"
	"math"
	"net"
	"net/http"
	"time"

	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/tap"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// handshakeTimeout bounds the TLS and HTTP/2 handshakes, and the headers of an HTTP request.
	handshakeTimeout = 10 * time.Second
	httpIdleTimeout  = 2 * time.Minute
	// maxFrameBytes is the HTTP/2 default. A receiver allocates a frame when its header arrives.
	maxFrameBytes = 16 << 10
	// httpWindowBytes bounds the unread body of an HTTP/2 request.
	httpWindowBytes = 256 << 10
	// tlsRecordBytes is the most that one read of a TLS connection returns.
	tlsRecordBytes     = 16 << 10
	maxGRPCHeaderBytes = 64 << 10
	// streamCost and headerCost approximate the memory of an HTTP/2 stream with its goroutine, and of one header value.
	streamCost           = 16 << 10
	headerCost           = 64
	connectionRetryDelay = time.Second
	// responseStreamCost and clientStreamCost add the goroutines and buffers of a read or subscription, and of a pipeline or routing session.
	// An idle subscription has 15 KiB of heap and stacks, and a pipeline 23.
	responseStreamCost = 19 << 10
	clientStreamCost   = 40 << 10
	// expansionFactor relates the memory of a decoded request to its encoding.
	expansionFactor = 8
)

type connectionKey struct{}

// getSocket returns the connection of an HTTP request or gRPC call, or nil.
func getSocket(ctx context.Context) net.Conn {
	if client, isGRPC := peer.FromContext(ctx); isGRPC {
		return client.AuthInfo.(connectionInfo).connection
	}
	socket, _ := ctx.Value(connectionKey{}).(net.Conn)
	return socket
}

func getConnection(ctx context.Context) *connlimit.Connection { return connlimit.Find(getSocket(ctx)) }

// estimateStreamCost counts decoded headers, of which HPACK can encode each in one byte.
func estimateStreamCost(header map[string][]string) int64 {
	cost := streamCost
	for _, values := range header {
		for _, value := range values {
			cost += headerCost + len(value)
		}
	}
	return int64(cost)
}

// admitCall runs when the headers of a gRPC call arrive.
func (s *Server) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection := getConnection(ctx)
	// Counting the call first keeps its connection from being displaced as idle.
	connection.BeginRequest()
	context.AfterFunc(ctx, func() {
		connection.EndRequest()
		connection.RefundCharges()
	})
	ctx, err := s.authorizeMethod(s.metrics.trackRequest(withTraceParent(ctx, info.Header.Get(traceParentHeader)), info.FullMethodName), info)
	defer countRefusal(ctx, &err)
	if err == nil && !connection.ChargeRequest(ctx, estimateStreamCost(info.Header)) {
		err = tagstorev1.ToGRPCError(dcb.Errorf(dcb.CodeOverloaded, "too many calls without a token are open"))
	}
	return ctx, err
}

// serveHTTP2 charges for the stream of request, which no small limit of its connection bounds.
func (s *Server) serveHTTP2(handler http.Handler, writer http.ResponseWriter, request *http.Request) {
	// Closing a body discards its bytes. That, a deadline and a flush fail only on a closed stream.
	ctx, cost, controller := request.Context(), estimateStreamCost(request.Header), http.NewResponseController(writer)
	if caller, err := s.authenticator.findGrant(request.Header.Get("Authorization")); err != nil {
		if _ = request.Body.Close(); !getConnection(ctx).ChargeRequest(ctx, cost) {
			return
		}
	} else {
		// Only the route adds the caller to the request's context. The conversion makes an unknown length large.
		account, err := openAccount(context.WithValue(ctx, callerKey{}, &caller.Token), s.pools.http2Requests, int(cost)+int(min(uint64(request.ContentLength), httpWindowBytes)))
		if err != nil {
			_, _ = request.Body.Close(), controller.SetWriteDeadline(time.Now().Add(credit.StallTimeout))
			WriteError(writer, err)
			return
		}
		defer account.Close()
	}
	handler.ServeHTTP(writer, request)
	// The charge ends here, so the response must be written by then.
	_ = controller.Flush()
}

// NewHTTPServer returns a server of all HTTP routes, for the caller to serve and stop.
func (s *Server) NewHTTPServer() *http.Server {
	handler := s.HTTPHandler()
	return &http.Server{
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			connection := getConnection(request.Context())
			connection.BeginRequest()
			defer connection.EndRequest()
			// An HTTP/1 connection has one request at a time, which its own cost covers.
			if request.ProtoMajor > 1 {
				s.serveHTTP2(handler, writer, request)
			} else {
				handler.ServeHTTP(writer, request)
			}
		}),
		ConnContext: func(ctx context.Context, socket net.Conn) context.Context {
			return context.WithValue(ctx, connectionKey{}, socket)
		},
		ConnState: func(socket net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				connlimit.Find(socket).RefundCharges()
			}
		},
		TLSConfig: s.config.TLS.Clone(),
		HTTP2: &http.HTTP2Config{
			MaxReadFrameSize: maxFrameBytes, MaxConcurrentStreams: tagstorev1.GatewayStreamLimit, MaxReceiveBufferPerStream: httpWindowBytes,
			// net/http returns this window only as handlers read, so bodies that wait for memory must never fill it.
			// Its source accepts any int32, although its documentation names 4 MiB. serveHTTP2 bounds the memory instead.
			MaxReceiveBufferPerConnection: math.MaxInt32 - httpWindowBytes,
		},
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       httpIdleTimeout,
	}
}
