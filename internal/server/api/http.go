package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"strconv"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	"github.com/wildgate/tagstore/internal/server/readbudget"
)

var httpStatuses = map[dcb.Code]int{
	dcb.CodeConflict:             http.StatusConflict,
	dcb.CodeLimitExceeded:        http.StatusConflict,
	dcb.CodeFenced:               http.StatusConflict,
	dcb.CodeDependencyFailed:     http.StatusConflict,
	dcb.CodeIdempotencyKeyReused: http.StatusUnprocessableEntity,
	jsonapi.CodeDeciderFailed:    http.StatusUnprocessableEntity,
	dcb.CodeClusterChanged:       http.StatusPreconditionFailed,
	dcb.CodeReadOnly:             http.StatusPreconditionFailed,
	dcb.CodeInvalidArgument:      http.StatusBadRequest,
	dcb.CodeOverloaded:           http.StatusTooManyRequests,
	dcb.CodeUnavailable:          http.StatusServiceUnavailable,
	dcb.CodeUnauthenticated:      http.StatusUnauthorized,
	dcb.CodePermissionDenied:     http.StatusForbidden,
	dcb.CodeOutcomeUnknown:       http.StatusGatewayTimeout,
}

func (s *Server) registerRoutes() {
	s.Handle("POST /v1/append", RightAppend, s.limitBody(s.handleAppend))
	s.Handle("POST /v1/check", RightRead, s.limitBody(newJSONHandler(jsonapi.DecodeCheckRequest, s.runCheckAsJSON)))
	s.Handle("POST /v1/count", RightRead, s.limitBody(newJSONHandler(jsonapi.DecodeCountRequest, s.countEvents)))
	s.Handle("POST /v1/key", RightRead, s.limitBody(newJSONHandler(jsonapi.DecodeKeyRequest, s.lookupKeyAsJSON)))
	s.Handle("POST /v1/erase", RightAdmin, s.limitBody(newJSONHandler(jsonapi.DecodeEraseRequest, s.eraseEvents)))
	s.Handle("POST /v1/read", RightRead, s.limitBody(s.handleRead))
	s.Handle("POST /v1/range", RightRead, s.limitBody(s.handleRange))
	s.HandleBody("POST /v1/batch", rightConnect, s.handleBatch) // Each call is checked.
	s.Handle("GET /v1/head", RightRead, FallibleHandler(s.handleHead))
	s.Handle("GET /v1/subscribe", RightRead, FallibleHandler(s.handleSubscribe))
	s.Handle("POST /v1/subscribe", RightRead, FallibleHandler(s.handleSubscribe))
	s.Handle("GET /v1/status", RightMonitor, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		WriteJSON(writer, s.getVisibleStatus(request.Context()))
	}))
	s.Handle("GET /metrics", RightMonitor, promhttp.HandlerFor(prometheus.Gatherers{s.config.HealthMetrics, s.config.Registry}, promhttp.HandlerOpts{}))
	s.Handle("GET /healthz", RightNone, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		WriteJSON(writer, map[string]bool{"alive": true})
	}))
	s.Handle("GET /readyz", RightNone, FallibleHandler(s.handleReadiness))
}

// HTTPHandler returns the handler of all HTTP routes.
func (s *Server) HTTPHandler() http.Handler {
	return FallibleHandler(func(writer http.ResponseWriter, request *http.Request) error {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		if err := errors.Join(s.checkHost(request), checkOrigin(request)); err != nil {
			return err
		}
		if _, pattern := s.mux.Handler(request); pattern == "" {
			writer = routingErrorWriter{writer, request}
		}
		s.mux.ServeHTTP(writer, request)
		return nil
	})
}

// routingErrorWriter replaces the plain text errors of http.ServeMux with JSON.
type routingErrorWriter struct {
	http.ResponseWriter
	request *http.Request
}

func (w routingErrorWriter) WriteHeader(status int) {
	path := w.request.URL.Path
	failure := dcb.Errorf(dcb.CodeInvalidArgument, "path %.200q does not exist", path)
	if status == http.StatusMethodNotAllowed {
		failure.Message = fmt.Sprintf("method is %.20s; path %.200q expects %s", w.request.Method, path, w.Header().Get("Allow"))
	}
	writeResponse(w.ResponseWriter, status, jsonapi.FromError(failure))
}

func (routingErrorWriter) Write(text []byte) (int, error) { return len(text), nil }

// Handle adds a route, in the syntax of http.ServeMux, that requires right. It refuses scoped tokens unless scopeRules lists pattern.
func (s *Server) Handle(pattern string, right Right, handler http.Handler) {
	s.routes = append(s.routes, pattern)
	s.mux.Handle(pattern, FallibleHandler(func(writer http.ResponseWriter, request *http.Request) (err error) {
		ctx := s.metrics.trackRequest(withTraceParent(request.Context(), request.Header[traceParentHeader]), pattern)
		defer countRefusal(ctx, &err)
		ctx, err = s.authorizeCaller(ctx, pattern, request.Header.Get("Authorization"), right)
		if err == nil && right != RightNone {
			ctx, err = s.history.exchangeClusterID(ctx, writer, request)
		}
		if err != nil {
			return err
		}
		if fallible, isFallible := handler.(FallibleHandler); isFallible {
			return fallible(writer, request.WithContext(ctx))
		}
		handler.ServeHTTP(writer, request.WithContext(ctx))
		return nil
	}))
}

// FallibleHandler is a handler that either writes a response or returns an error.
type FallibleHandler func(http.ResponseWriter, *http.Request) error

func (h FallibleHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := h(writer, request); err != nil {
		WriteError(writer, err)
	}
}

// WriteJSON writes a successful response with value as its body.
func WriteJSON(writer http.ResponseWriter, value any) { writeResponse(writer, http.StatusOK, value) }

// WriteError writes the status and the JSON body that correspond to err.
func WriteError(writer http.ResponseWriter, err error) {
	failure := dcb.ConvertError(err)
	status := cmp.Or(httpStatuses[failure.Code], http.StatusInternalServerError)
	switch {
	case failure.TooLarge:
		status = http.StatusRequestEntityTooLarge
	case failure.Code == dcb.CodeOverloaded:
		writer.Header().Set("Retry-After", strconv.Itoa(max(1, int(math.Ceil(failure.RetryAfter.Seconds())))))
	case failure.Code == dcb.CodeUnauthenticated:
		writer.Header().Set("WWW-Authenticate", "Bearer")
	}
	writeResponse(writer, status, jsonapi.FromError(failure))
}

func writeResponse(writer http.ResponseWriter, status int, value any) {
	writer.Header().Set("Content-Type", "application/json")
	writer.WriteHeader(status)
	_ = jsonapi.WriteLine(writer, value) // Fails only if the client has disconnected.
}

func newJSONHandler[Request, Result any](
	decode func([]byte) (*Request, error), execute func(context.Context, *Request) (Result, error),
) FallibleHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		decoded, err := decodeBody(writer, request, decode)
		if err != nil {
			return err
		}
		result, err := execute(request.Context(), decoded)
		if err == nil {
			WriteJSON(writer, result)
		}
		return err
	}
}

// handleAppend keeps the credit of missed events until the conflict that has them is written.
func (s *Server) handleAppend(writer http.ResponseWriter, request *http.Request) error {
	decoded, err := decodeBody(writer, request, jsonapi.DecodeAppendRequest)
	if err != nil {
		return err
	}
	var account *readbudget.Account
	result, err := s.appendEvents(request.Context(), decoded, func() *readbudget.Account {
		account = s.openResponseAccount(request.Context(), writer)
		return account
	})
	if account != nil {
		defer account.Close()
		return account.Send(func() error {
			WriteError(writer, err)
			return nil
		})
	}
	if err == nil {
		WriteJSON(writer, result)
	}
	return err
}

func (s *Server) handleHead(writer http.ResponseWriter, request *http.Request) error {
	result, err := s.countEvents(request.Context(), &dcb.CountRequest{})
	if err == nil {
		WriteJSON(writer, map[string]uint64{"position": result.Position})
	}
	return err
}

func (s *Server) handleReadiness(writer http.ResponseWriter, request *http.Request) error {
	isReady := s.config.IsReady
	if request.URL.Query().Get("exclude") == "restore" {
		isReady = s.config.IsReadyExceptForRestore
	}
	if s.lifetime.Err() != nil || !isReady() {
		return dcb.Errorf(dcb.CodeUnavailable, "this node is not ready; /v1/status lists the problems")
	}
	WriteJSON(writer, map[string]bool{"ready": true})
	return nil
}

// handleRead streams one JSON document page by page. A failure after the first
// write aborts the connection, so a partial read is never a valid response.
func (s *Server) handleRead(writer http.ResponseWriter, request *http.Request) error {
	decoded, err := decodeBody(writer, request, jsonapi.DecodeReadRequest)
	if err != nil {
		return err
	}
	writer.Header().Set("Content-Type", "application/json")
	var firstPosition uint64
	hasWritten := false
	err = s.readEvents(request.Context(), s.openResponseAccount(request.Context(), writer), decoded, func(page dcb.ReadPage) error {
		if !hasWritten {
			hasWritten = true
			_, _ = io.WriteString(writer, `{"events":[`) // The next write repeats an error.
		}
		if firstPosition == 0 && len(page.Events) > 0 {
			firstPosition = page.Events[0].Position
		}
		trailer := ""
		if !page.HasMore {
			trailer = string(jsonapi.AppendReadEnd(nil, &page)) + "\n"
		}
		return writeEvents(writer, len(page.Events), page.HasMore, func(buffer []byte, index int) []byte {
			if page.Events[index].Position != firstPosition {
				buffer = append(buffer, ',')
			}
			return jsonapi.AppendEvent(buffer, &page.Events[index])
		}, trailer)
	})
	if err != nil && hasWritten {
		panic(http.ErrAbortHandler)
	}
	return err
}
