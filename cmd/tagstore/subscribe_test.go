package main

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// cancelingWriter ends a context at the first write.
type cancelingWriter context.CancelFunc

func (w cancelingWriter) Write(text []byte) (int, error) {
	w()
	return len(text), nil
}

func TestSubscribeResumesAResizedGroupAfterAnyLine(t *testing.T) {
	type line struct {
		Position uint64
		Cursor   string
	}
	store := tagstoretest.Start(t)
	subscribeUntilCaughtUp := func(flags string) (lines []line) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		var output strings.Builder
		command := newRootCommand()
		command.SetArgs(strings.Fields("subscribe --endpoints " + store.GRPCAddress + " " + flags))
		command.SetOut(&output)
		command.SetErr(cancelingWriter(cancel))
		require.NoError(t, command.ExecuteContext(ctx))
		for text := range strings.Lines(output.String()) {
			lines = append(lines, line{})
			require.NoError(t, json.Unmarshal([]byte(text), &lines[len(lines)-1]))
		}
		return lines
	}
	events := make([]dcb.Event, 20)
	for index := range events {
		events[index] = dcb.Event{Type: "T", Tags: []string{fmt.Sprint("a", index)}}
	}
	_, err := store.Client.Append(t.Context(), dcb.AppendRequest{Events: events})
	require.NoError(t, err)
	lagging := subscribeUntilCaughtUp("--group-tag-prefix a --member-count 2 --member-index 0")
	leading := subscribeUntilCaughtUp("--group-tag-prefix a --member-count 2 --member-index 1")
	require.Greater(t, len(lagging), 2)

	cursor := lagging[0].Cursor + "," + leading[len(leading)-1].Cursor
	for remaining := lagging[1:]; len(remaining) > 0; remaining = remaining[1:] {
		lines := subscribeUntilCaughtUp("--after " + cursor)
		require.Len(t, lines, len(remaining))
		require.Equal(t, remaining[0].Position, lines[0].Position)
		cursor = lines[0].Cursor
	}
}
