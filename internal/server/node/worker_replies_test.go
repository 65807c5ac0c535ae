package node

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

// See journal/bug-truncated-task-reply-fails-commands.md.
func TestTruncatedTaskReplyEndsSessionWithTransientError(t *testing.T) {
	c := startSecureNodes(t, 1)
	response := c.openPost(0, workerSecret, "/v1/workers", `{"decider":"count","folds":{"counter":{"types":["Counted"]}}}`)
	defer response.Close()
	messages := json.NewDecoder(response)
	var received struct {
		WorkerID string
		TaskID   int
		Error    struct{ Code dcb.Code }
	}
	require.NoError(t, messages.Decode(&received))
	go c.sendPost(0, workerSecret, "/v1/deciders/count", `{"command":"valid"}`)
	for received.TaskID == 0 {
		require.NoError(t, messages.Decode(&received))
	}

	roots := c.client.Transport.(*http.Transport).TLSClientConfig.RootCAs
	connection, err := tls.Dial("tcp", c.nodes[0].Info().HTTPAddress, &tls.Config{RootCAs: roots})
	require.NoError(t, err)
	defer connection.Close()
	_, err = fmt.Fprintf(connection, "POST /v1/workers/%s/tasks/%d HTTP/1.1\r\nHost: gateway\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{",
		received.WorkerID, received.TaskID, workerSecret)
	require.NoError(t, err)
	require.NoError(t, connection.CloseWrite())
	for received.Error.Code == "" {
		require.NoError(t, messages.Decode(&received))
	}
	require.Equal(t, dcb.CodeUnavailable, received.Error.Code)
}
