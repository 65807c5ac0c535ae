package main

import (
	"bufio"
	"context"
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newReadCommand() *cobra.Command {
	var request dcb.ReadRequest
	var since, until string
	command := &cobra.Command{
		Use:   "read",
		Short: "Print the matching events as JSON Lines",
		Long: "Print the matching events as JSON Lines. The last line has `isLast` and the others `nextPosition`, so that `import` refuses an incomplete output. " +
			"The read position, for `append --after`, goes to standard error.",
		Example: "  tagstore read --tag show:1 --backwards --limit 10",
	}
	getGroup := registerGroupFlags(command)
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) (err error) {
		if request.Times, err = dcb.ParseTimeRange(since, until); err != nil {
			return err
		}
		request.Query, request.Group = query, getGroup()
		printer := eventPrinter{output: bufio.NewWriter(command.OutOrStdout())}
		for page, err := range store.ReadPages(ctx, request) {
			if err == nil {
				err = printer.printPage(page)
			}
			if err != nil {
				return err
			}
			if !page.HasMore {
				command.PrintErrln("position", formatReadPosition(ctx, store, page.Position))
			}
			if page.PartialEventCount > 0 {
				command.PrintErrf("--limit may have cut the append of the last %d events\n", page.PartialEventCount)
			}
		}
		return nil
	})
	flags := command.Flags()
	flags.Var(positionFlag{&request.After, &request.ClusterID}, "after", "select events after this `position`, or POSITION@CLUSTER_ID, whose ID also applies to --before")
	flags.Uint64Var(&request.Before, "before", 0, "select events before this `position`")
	flags.StringVar(&since, "since", "", "select events from this RFC 3339 `time` on")
	flags.StringVar(&until, "until", "", "select events before this RFC 3339 `time`")
	flags.BoolVar(&request.Backwards, "backwards", false, "print the newest event first")
	flags.Uint64Var(&request.Limit, "limit", 0, "print at most this `number` of events")
	setFlagRule(flags, refuseZero, "before", "limit")
	return command
}

// formatReadPosition adds the cluster ID unless the cluster accepts the bare position, which a restored or recovered one does not.
func formatReadPosition(ctx context.Context, store *client.Client, position uint64) string {
	if _, err := store.Count(ctx, dcb.CountRequest{After: position}); err != nil {
		return fmt.Sprintf("%d@%s", position, store.ClusterID())
	}
	return strconv.FormatUint(position, 10)
}

// readLine is one line of the output. Any prefix of the output ends with a NextPosition, or within a line.
type readLine struct {
	*jsonapi.SequencedEvent
	NextPosition uint64 `json:"nextPosition,omitzero"`
	// NextHistoryID is set before a fork, where another output could otherwise continue an interrupted one unnoticed.
	NextHistoryID string `json:"nextHistoryId,omitzero"`
	IsLast        bool   `json:"isLast,omitzero"`
}

// eventPrinter holds back each event until it knows whether another follows.
type eventPrinter struct {
	output  *bufio.Writer
	pending *jsonapi.SequencedEvent
}

// printPending takes the following event, or nil at the end of the output.
func (p *eventPrinter) printPending(next *dcb.SequencedEvent) error {
	if p.pending == nil {
		return nil
	}
	line := readLine{SequencedEvent: p.pending, IsLast: next == nil}
	if next != nil {
		if line.NextPosition = next.Position; next.HistoryID != p.pending.HistoryID {
			line.NextHistoryID = next.HistoryID
		}
	}
	return jsonapi.WriteLine(p.output, line)
}

func (p *eventPrinter) printPage(page dcb.ReadPage) error {
	for i := range page.Events {
		if err := p.printPending(&page.Events[i]); err != nil {
			return err
		}
		p.pending = jsonapi.FromSequencedEvent(&page.Events[i])
	}
	if !page.HasMore {
		if err := p.printPending(nil); err != nil {
			return err
		}
	}
	return p.output.Flush()
}
