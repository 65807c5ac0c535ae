package lane

import (
	"fmt"
	"testing"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestSmallPageFetchesNoAppendBeyondItsReservation(t *testing.T) {
	const reservedBytes, dataBytes = 16 << 10, 100_000
	c := startCluster(t, 1, 3, Config{})
	event, request := dcb.Event{Type: "T", Tags: []string{"a", "b", "c", "d"}, Data: newRandomData(1, dataBytes)}, new(dcb.ReadRequest)
	for _, tag := range event.Tags {
		request.Query.Items = append(request.Query.Items, dcb.QueryItem{Tags: []string{tag}})
	}
	c.runAppend(&dcb.AppendRequest{Events: []dcb.Event{event, event, event, event}})
	fetchedCount := c.countFetchedEvents()
	// Both an empty page and backend.ErrNoMemory are valid answers.
	_, _ = startCall(c, c.gateways[0].backend.SubmitReads, backend.ReadCall{
		Request: request, MaxResultBytes: reservedBytes, ReserveMemory: func(frameBytes, decodedBytes int) bool { return frameBytes+decodedBytes <= reservedBytes },
	}).awaitAnswer(c)
	var checkError error
	if fetchedBytes := *fetchedCount * dataBytes; fetchedBytes > reservedBytes {
		checkError = fmt.Errorf("the replies of %d bytes exceed the reservation of %d", fetchedBytes, reservedBytes)
	}
	knownbug.Expect(t, "exceed the reservation", checkError)
}
