package main

import (
	"bufio"
	"io"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestOnlyTheCompleteOutputOfReadImports(t *testing.T) {
	source, target := tagstoretest.Start(t), &backup.Store{Client: tagstoretest.Start(t).Client}
	// Three such events need more than one page.
	large := dcb.Event{Type: "Sold", Data: []byte(`"` + strings.Repeat("x", 1000<<10) + `"`)}
	_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{large, {Type: "Other"}, large, large, large}})
	require.NoError(t, err)
	importText := func(text string, options backup.ImportOptions) (eventCount uint64, err error) {
		options.EqualEvents = backup.AppendEqualEvents
		summary, err := target.ImportLines(t.Context(), strings.NewReader(text), options)
		return summary.EventCount + summary.SkippedCount, err
	}
	for _, direction := range []string{"--backwards=false", "--backwards"} {
		var output strings.Builder
		command := newRootCommand()
		command.SetArgs([]string{"read", "--type", "Sold", direction, "--endpoints", source.Client.Gateways()[0]})
		command.SetOut(&output)
		command.SetErr(io.Discard)
		require.NoError(t, command.ExecuteContext(t.Context()))
		complete := output.String()
		lines := strings.SplitAfter(complete, "\n")
		for lineCount := 1; lineCount < 4; lineCount++ {
			_, err := importText(strings.Join(lines[:lineCount], ""), backup.ImportOptions{})
			require.ErrorContains(t, err, "the file is truncated")
		}
		require.NotContains(t, lines[2], "isLast")
		require.Contains(t, lines[3], `"isLast":true`)
		_, err := importText(lines[0]+complete, backup.ImportOptions{})
		require.ErrorContains(t, err, "the nextPosition of the previous line")

		eventCount, err := importText(lines[0], backup.ImportOptions{AllowsPartial: true})
		require.NoError(t, err)
		require.EqualValues(t, 1, eventCount)
		for _, text := range []string{complete, regexp.MustCompile(`"position":\d+,`).ReplaceAllString(complete, "")} {
			eventCount, err = importText(text, backup.ImportOptions{})
			require.NoError(t, err)
			require.EqualValues(t, 4, eventCount)
		}
	}
}

func TestReadAnnouncesOnlyAChangeOfHistory(t *testing.T) {
	var output strings.Builder
	printer := eventPrinter{output: bufio.NewWriter(&output)}
	require.NoError(t, printer.printPage(dcb.ReadPage{Events: []dcb.SequencedEvent{
		{Position: 1, HistoryID: "source"}, {Position: 2, HistoryID: "source"}, {Position: 3, HistoryID: "restored"},
	}}))
	require.Equal(t, 1, strings.Count(output.String(), "nextHistoryId"))
	require.Contains(t, strings.Split(output.String(), "\n")[1], `"nextHistoryId":"restored"`)
}
