package api

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcurrentBodiesAreBounded(t *testing.T) {
	handler := New(Config{}).HTTPHandler()
	postBody := func(body io.Reader) (status int) {
		recorder := httptest.NewRecorder()
		handler.ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, "http://localhost/v1/append", body))
		return recorder.Code
	}
	// An admitted body of spaces is refused as an append without events.
	postSpaces := func(size int) int { return postBody(strings.NewReader(strings.Repeat(" ", size))) }

	var requests sync.WaitGroup
	var uploads []*io.PipeWriter
	for range maxTotalBodyBytes / maxBodyBytes {
		reader, upload := io.Pipe()
		requests.Go(func() { postBody(reader) })
		_, err := upload.Write(make([]byte, maxBodyBytes))
		require.NoError(t, err)
		// The next Read, which this waits for, follows the counting of the previous one.
		_, err = upload.Write(nil)
		require.NoError(t, err)
		uploads = append(uploads, upload)
	}
	require.Equal(t, http.StatusTooManyRequests, postSpaces(smallBodyBytes+1))
	require.Equal(t, http.StatusBadRequest, postSpaces(smallBodyBytes))

	for _, upload := range uploads {
		require.NoError(t, upload.CloseWithError(io.ErrUnexpectedEOF))
	}
	requests.Wait()
	require.Equal(t, http.StatusBadRequest, postSpaces(maxBodyBytes))
}
