package node

import (
	"bufio"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// manualWorker is a registered worker whose replies the test sends.
type manualWorker struct {
	*secureCluster
	messages *json.Decoder
	received struct {
		WorkerID string
		TaskID   int
		Error    struct{ Code dcb.Code }
	}
}

// startManualWorker returns a worker of node 0 that has received the query task of a command.
func (c *secureCluster) startManualWorker() *manualWorker {
	response := c.openPost(0, workerSecret, "/v1/workers", `{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`)
	c.t.Cleanup(func() { _ = response.Close() })
	w := &manualWorker{secureCluster: c, messages: json.NewDecoder(response)}
	require.NoError(c.t, w.messages.Decode(&w.received))
	go c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"valid"}`)
	w.receiveTask()
	return w
}

func (w *manualWorker) receiveTask() {
	for previousID := w.received.TaskID; w.received.TaskID == previousID; {
		require.NoError(w.t, w.messages.Decode(&w.received))
	}
}

func (w *manualWorker) getTaskPath() string {
	return fmt.Sprintf("/v1/workers/%s/tasks/%d", w.received.WorkerID, w.received.TaskID)
}

// sendPartialReply sends the first byte of a reply, and waits until the node reads the body.
// truncateReply ends the send and returns the response body.
func (w *manualWorker) sendPartialReply() (truncateReply func() string) {
	roots := w.client.Transport.(*http.Transport).TLSClientConfig.RootCAs
	connection, err := tls.Dial("tcp", w.nodes[0].Info().HTTPAddress, &tls.Config{RootCAs: roots})
	require.NoError(w.t, err)
	w.t.Cleanup(func() { _ = connection.Close() })
	responses := bufio.NewReader(connection)
	readResponse := func(expectedStatus int) string {
		response, err := http.ReadResponse(responses, nil)
		require.NoError(w.t, err)
		defer response.Body.Close()
		require.Equal(w.t, expectedStatus, response.StatusCode)
		body, err := io.ReadAll(response.Body)
		require.NoError(w.t, err)
		return string(body)
	}
	_, err = fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\nExpect: 100-continue\r\n\r\n{",
		w.getTaskPath(), workerSecret)
	require.NoError(w.t, err)
	readResponse(http.StatusContinue)
	return func() string {
		require.NoError(w.t, connection.CloseWrite())
		return readResponse(http.StatusServiceUnavailable)
	}
}

// Without a resend, the task times out. See journal/bug-truncated-task-reply-fails-commands.md.
func TestTruncatedTaskReplyEndsSessionWithTransientError(t *testing.T) {
	w := startSecureNodes(t, 1).startManualWorker()
	truncateReply := w.sendPartialReply()
	truncateReply()
	for w.received.Error.Code == "" {
		require.NoError(t, w.messages.Decode(&w.received))
	}
	require.Equal(t, dcb.CodeUnavailable, w.received.Error.Code)
}

const validQueryReply = `{"items":[{"fold":"counter","tags":["a"]}]}`

// See journal/bug-truncated-task-reply-ends-session.md.
func TestTruncatedTaskReplyCanBeResent(t *testing.T) {
	w := startSecureNodes(t, 1).startManualWorker()
	for range 2 {
		truncateReply := w.sendPartialReply()
		require.Contains(t, truncateReply(), "is incomplete")
	}
	require.JSONEq(t, `{}`, w.sendPost(0, workerSecret, w.getTaskPath(), validQueryReply))
	require.Contains(t, w.sendPost(0, workerSecret, w.getTaskPath(), validQueryReply), `"code":"invalid_argument"`)
	w.receiveTask()
}

func TestResendDuringAnIncompleteTaskReplyGetsTransientError(t *testing.T) {
	w := startSecureNodes(t, 1).startManualWorker()
	truncateReply := w.sendPartialReply()
	require.Contains(t, w.sendPost(0, workerSecret, w.getTaskPath(), validQueryReply), `"code":"unavailable"`)
	truncateReply()
	require.JSONEq(t, `{}`, w.sendPost(0, workerSecret, w.getTaskPath(), validQueryReply))
	w.receiveTask()
}
