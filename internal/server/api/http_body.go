package api

import (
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
	b.readBytes += int64(count)
	if b.totalBytes.Add(int64(count)) > maxTotalBodyBytes && b.readBytes > smallBodyBytes {
		return count, errTooManyBodyBytes
	}
	return count, err
}

// limitBody applies the limits above to a handler that calls decodeBody.
func (s *Server) limitBody(handler fallibleHandler) fallibleHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		body := &meteredBody{ReadCloser: http.MaxBytesReader(writer, request.Body, maxBodyBytes), totalBytes: &s.totalBodyBytes}
		defer func() { s.totalBodyBytes.Add(-body.readBytes) }()
		request.Body = body
		return handler(writer, request)
	}
}

// decodeBody ignores Content-Type, so that plain `curl -d` works. checkOrigin
// refuses the cross-origin form posts that this would otherwise allow.
func decodeBody[Request any](writer http.ResponseWriter, request *http.Request, decode func([]byte) (*Request, error)) (*Request, error) {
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
	return decode(body)
}
