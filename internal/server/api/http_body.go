package api

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxBodyBytes allows the largest append with its data in base64.
	maxBodyBytes = tagstorev1.MaxMessageBytes
	// maxTotalBodyBytes bounds the bodies of a node's unanswered HTTP requests.
	maxTotalBodyBytes = 4 * maxBodyBytes
	// smallBodyBytes is about the size of a connection's own buffers. Such a body
	// is never refused, so large requests cannot starve small ones.
	smallBodyBytes = 8 << 10
	// bodyTimeout bounds the time for which an incomplete body holds memory.
	bodyTimeout = time.Minute
)

var errTooManyBodyBytes = &dcb.Error{
	Code: dcb.CodeOverloaded, RetryAfter: 100 * time.Millisecond,
	Message: fmt.Sprintf("the bodies of this node's unanswered HTTP requests exceed %d bytes", maxTotalBodyBytes),
}

// meteredBody counts bytes as they arrive, so Content-Length alone reserves nothing.
type meteredBody struct {
	io.ReadCloser
	totalBytes *atomic.Int64
	readBytes  int64
}

func (b *meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	return count, cmp.Or(b.chargeBytes(count), err)
}

func (b *meteredBody) chargeBytes(count int) error {
	b.readBytes += int64(count)
	if b.totalBytes.Add(int64(count)) > maxTotalBodyBytes && b.readBytes > smallBodyBytes {
		return errTooManyBodyBytes
	}
	return nil
}

// HandleBody is Handle for a handler that calls ReadBody or ReadBatch, and either writes a response or returns an error.
func (s *Server) HandleBody(pattern string, right Right, handler func(http.ResponseWriter, *http.Request) error) {
	s.Handle(pattern, right, s.limitBody(handler))
}

// limitBody applies the limits above to a handler that calls ReadBody.
func (s *Server) limitBody(handler FallibleHandler) FallibleHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		body := &meteredBody{ReadCloser: http.MaxBytesReader(writer, request.Body, maxBodyBytes), totalBytes: &s.totalBodyBytes}
		defer func() { s.totalBodyBytes.Add(-body.readBytes) }()
		request.Body = body
		return handler(writer, request)
	}
}

func decodeBody[Request any](writer http.ResponseWriter, request *http.Request, decode func([]byte) (*Request, error)) (*Request, error) {
	body, err := ReadBody(writer, request)
	if err != nil {
		return nil, err
	}
	return decode(body)
}

// ReadBody ignores Content-Type, so that plain `curl -d` works. checkOrigin
// refuses the cross-origin form posts that this would otherwise allow.
func ReadBody(writer http.ResponseWriter, request *http.Request) ([]byte, error) {
	// Setting a deadline fails only on a closed connection, which the read reports.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	body, err := io.ReadAll(request.Body)
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, &dcb.Error{Code: dcb.CodeInvalidArgument, TooLarge: true, Message: fmt.Sprintf("the request body exceeds %d bytes", maxBodyBytes)}
	case errors.Is(err, errTooManyBodyBytes):
		return nil, err
	case err != nil:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "reading the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}
