package tagstoretest_test

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/tagstoretest"
)

// These tests show two limits of the fault model. See journal/impossibility-proofs.md.

// sendAppend returns the status of the response.
func sendAppend(t *testing.T, address string, body io.Reader) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+address+"/v1/append", body)
	if !assert.NoError(t, err) {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if !assert.NoError(t, err) {
		return 0
	}
	defer response.Body.Close()
	return response.StatusCode
}

func TestKnownBugDelayedSendWithoutAFenceTokenCommitsAfterARefusal(t *testing.T) {
	store := tagstoretest.Start(t)
	const sale = `{"events":[{"type":"Sold","tags":["show:1"]}],"limits":[{"item":{"tags":["show:1"]},"maxQuantity":0}],"idempotencyKey":"order"}`
	delayed, err := new(net.Dialer).DialContext(t.Context(), "tcp", store.HTTPAddress)
	require.NoError(t, err)
	defer delayed.Close()
	_, err = fmt.Fprintf(delayed, "POST /v1/append HTTP/1.1\r\nHost: %s\r\nContent-Length: %d\r\n", store.HTTPAddress, len(sale))
	require.NoError(t, err)

	require.Equal(t, http.StatusConflict, sendAppend(t, store.HTTPAddress, strings.NewReader(sale)))
	_, err = store.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Refunded", Tags: []string{"show:1"}, Quantity: new(int64(-1))}}})
	require.NoError(t, err)

	_, err = io.WriteString(delayed, "\r\n"+sale)
	require.NoError(t, err)
	response, checkError := http.ReadResponse(bufio.NewReader(delayed), nil)
	require.NoError(t, checkError)
	defer response.Body.Close()
	if response.StatusCode == http.StatusOK {
		checkError = errors.New("the earlier send has committed after the refusal")
	}
	knownbug.Expect(t, "committed after the refusal", checkError)
}

func TestKnownBugDefiniteErrorHidesACommitBehindAProxyThatResends(t *testing.T) {
	store := tagstoretest.Start(t)
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		body, err := io.ReadAll(request.Body)
		assert.NoError(t, err)
		sendAppend(t, store.HTTPAddress, bytes.NewReader(body))
		writer.WriteHeader(sendAppend(t, store.HTTPAddress, bytes.NewReader(body)))
	}))
	defer proxy.Close()
	const sale = `{"events":[{"type":"Sold"}],"condition":{"failIfEventsMatch":{"items":[{"types":["Sold"]}]}}}`
	status := sendAppend(t, proxy.Listener.Addr().String(), strings.NewReader(sale))
	head, checkError := store.Client.Head(t.Context())
	if status == http.StatusConflict && head > 0 {
		checkError = errors.New("the append got a conflict, but has committed")
	}
	knownbug.Expect(t, "got a conflict, but has committed", checkError)
}
