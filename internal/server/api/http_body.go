package api

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// maxBodyBytes allows the largest append with its data in base64.
	maxBodyBytes = tagstorev1.MaxMessageBytes
	// bodyTimeout bounds the time for which an incomplete body holds memory.
	bodyTimeout = time.Minute
	// timeoutHeader has the milliseconds after which the caller stops waiting.
	timeoutHeader = "Tagstore-Timeout-Ms"
)

// meteredBody has the memory of a request. Only readAll reserves any, since a proxied body is never held as a whole.
type meteredBody struct {
	io.ReadCloser
	account *credit.Account
	message *upload
	// isComplete is set once readAll has read the whole body.
	isComplete atomic.Bool
}

// readAll takes a negative size if that is unknown.
func (b *meteredBody) readAll(size int64) ([]byte, error) {
	if err := b.message.reserveBytes(min(size, maxBodyBytes), true); err != nil {
		return nil, err
	}
	body, err := io.ReadAll(&uploadReader{upload: b.message, source: b})
	if err != nil {
		return nil, err
	}
	b.isComplete.Store(true)
	b.message.finishUpload(len(body))
	// Counting the colons is much cheaper than counting the entries.
	if bytes.Count(body, []byte(":")) >= minReservedMapEntries {
		if err := b.message.reserveMaps(jsonapi.CountMetadataEntries(body)); err != nil {
			return nil, err
		}
	}
	return body, b.account.Charge(expansionFactor * min(int64(len(body)), smallMessageBytes))
}

// abortRequest ends a request whose memory another one needs. A complete one holds that memory until its write fails.
// An incomplete one releases it before its refusal is written, so that write needs no short timeout.
func (b *meteredBody) abortRequest(controller *http.ResponseController) {
	writeTimeout := bodyTimeout
	if b.isComplete.Load() {
		writeTimeout = time.Second
	}
	// Both fail only on a closed connection.
	_, _ = controller.SetReadDeadline(time.Now()), controller.SetWriteDeadline(time.Now().Add(writeTimeout))
}

// HandleBody is Handle for a handler that calls ReadBody or ReadBatch, and either writes a response or returns an error.
func (s *Server) HandleBody(pattern string, right Right, handler func(http.ResponseWriter, *http.Request) error) {
	s.Handle(pattern, right, s.limitBody(handler))
}

// limitBody applies the limits above, the credit of a call and its timeout to a handler that calls ReadBody.
func (s *Server) limitBody(handler FallibleHandler) FallibleHandler {
	return func(writer http.ResponseWriter, request *http.Request) error {
		if text := request.Header.Get(timeoutHeader); text != "" {
			milliseconds, err := strconv.ParseUint(text, 10, 32)
			if err != nil || milliseconds == 0 {
				return dcb.Errorf(dcb.CodeInvalidArgument, "header %s is %.40q; expected a positive 32-bit integer", timeoutHeader, text)
			}
			ctx, cancel := context.WithTimeout(request.Context(), time.Duration(milliseconds)*time.Millisecond)
			defer cancel()
			request = request.WithContext(ctx)
		}
		account, err := openAccount(request.Context(), s.pools.calls, streamCost)
		if err != nil {
			return err
		}
		defer account.Close()
		body := &meteredBody{ReadCloser: http.MaxBytesReader(writer, request.Body, maxBodyBytes), account: account}
		body.message = s.newUpload(request.Context(), func() { body.abortRequest(http.NewResponseController(writer)) })
		defer body.message.releaseCredit()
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
func ReadBody(writer http.ResponseWriter, request *http.Request) (body []byte, err error) {
	// Setting a deadline fails only on a closed connection, which the read reports.
	controller := http.NewResponseController(writer)
	_ = controller.SetReadDeadline(time.Now().Add(bodyTimeout))
	if metered, isMetered := request.Body.(*meteredBody); isMetered {
		body, err = metered.readAll(request.ContentLength)
	} else {
		body, err = io.ReadAll(request.Body)
	}
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		return nil, &dcb.Error{Code: dcb.CodeInvalidArgument, TooLarge: true, Message: fmt.Sprintf("the request body exceeds %d bytes", maxBodyBytes)}
	case isRefusal(err):
		// Many clients read no response until they have sent the whole body.
		_, _ = io.Copy(io.Discard, request.Body)
		return nil, err
	case err != nil:
		return nil, dcb.Errorf(dcb.CodeInvalidArgument, "reading the request body: %v", err)
	}
	_ = controller.SetReadDeadline(time.Time{})
	return body, nil
}
