package decide_test

import (
	"errors"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// lastEvent keeps every reference that it is given.
var lastEvent = decide.NewFold(func(_ dcb.Event, event *dcb.Event) dcb.Event { return *event })

func newFullEvent() dcb.Event {
	return dcb.Event{Type: "Set", Tags: []string{"item", "owner"}, Data: []byte("data"), Metadata: map[string]string{"a": "b"}, Quantity: new(int64(5))}
}

func overwriteEvent(event dcb.Event) {
	event.Tags[1], event.Data[0], event.Metadata["a"], *event.Quantity = "other", 'X', "c", 6
}

func TestStateAliasesNeitherEventsNorResults(t *testing.T) {
	type reply struct{ state dcb.Event }
	buffer := newFullEvent()
	handle := registerRule(t, tagstoretest.Start(t).Client, lastEvent, func(writes bool, state dcb.Event) ([]dcb.Event, reply) {
		if writes {
			return []dcb.Event{buffer}, reply{}
		}
		return nil, reply{state}
	})
	// An item that has one event and was used once is not cached.
	for range 2 {
		_, err := handle.Decide(t.Context(), true)
		require.NoError(t, err)
	}
	overwriteEvent(buffer)
	for range 2 {
		outcome, err := handle.Decide(t.Context(), false)
		require.NoError(t, err)
		require.Equal(t, newFullEvent(), outcome.Result.state)
		overwriteEvent(outcome.Result.state)
	}
}

func TestCommandMayBeReusedAfterDecideAsync(t *testing.T) {
	type command struct {
		Events []dcb.Event
		Cause  error
	}
	c, overwritten := tagstoretest.Start(t).Client, make(chan struct{})
	handle := registerRule(t, c, lastEvent, func(received *command, _ dcb.Event) ([]dcb.Event, bool) {
		<-overwritten
		return received.Events, errors.Is(received.Cause, io.EOF)
	})
	sent, keepsError := &command{Events: []dcb.Event{newFullEvent()}, Cause: io.EOF}, make(chan bool)
	handle.DecideAsync(t.Context(), "key", sent, func(outcome decide.Outcome[bool], _ error) { keepsError <- outcome.Result })
	overwriteEvent(sent.Events[0])
	close(overwritten)
	require.True(t, <-keepsError)
	page, err := c.Read(t.Context(), dcb.ReadRequest{})
	require.NoError(t, err)
	require.Equal(t, newFullEvent(), page.Events[0].Event)
}
