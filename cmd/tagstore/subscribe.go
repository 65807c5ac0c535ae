package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/cursor"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newSubscribeCommand() *cobra.Command {
	var request client.SubscribeRequest
	var includesErasures bool
	command := &cobra.Command{
		Use:   "subscribe",
		Short: "Print stored and then live events as JSON Lines, until interrupted",
		Long: "Print stored and then live events as JSON Lines, until interrupted. To resume, pass the field `cursor` of the last handled line as --after. " +
			"To handle whole appends, commit only at a line whose `endsAppend` is true.",
		Example: "  tagstore subscribe --type TicketsPurchased --from-now\n" +
			"  tagstore subscribe --group-tag-prefix show: --member-count 4 --member-index 0",
	}
	getGroup := registerGroupFlags(command)
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) error {
		query.IncludesErasures = query.IncludesErasures || includesErasures
		request.Query, request.Group = query, getGroup()
		if position, isBare := cursor.ParsePosition(request.Cursor); isBare {
			request.After, request.Cursor = position, ""
		}
		previous := request.Cursor
		for update, err := range store.Subscribe(ctx, request) {
			if err == nil {
				err = printUpdate(command.OutOrStdout(), update, cmp.Or(previous, store.NewCursor(0)), request.Group)
				previous = update.Cursor
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
			if update.CaughtUp {
				command.PrintErrln("caught up at position", update.Position)
				command.PrintErrln("cursor", update.Cursor)
			}
		}
		return nil
	})
	command.Flags().StringVar(&request.Cursor, "after", "", "start after this `cursor` or position")
	command.Flags().BoolVar(&request.FromNow, "from-now", false, "start at the current head")
	command.Flags().BoolVar(&includesErasures, "include-erasures", false, "also print the tombstones of the selected events")
	command.MarkFlagsMutuallyExclusive("after", "from-now")
	return command
}

// printUpdate adds a cursor to each event, since a consumer can stop at any line. previous is the cursor before update.
func printUpdate(output io.Writer, update dcb.Update, previous string, group *dcb.Group) error {
	before, beforeError := cursor.Parse(previous)
	reached, reachedError := cursor.Parse(update.Cursor)
	start, err := cursor.Resume(before.Marks, group)
	if err := errors.Join(beforeError, reachedError, err); err != nil {
		return err
	}
	start.Query, start.Origin = reached.Marks[0].Query, reached.Marks[0].Origin
	buffered := bufio.NewWriter(output)
	for index := range update.Events {
		event := &update.Events[index]
		line := jsonapi.AppendStreamedEvent(buffered.AvailableBuffer(), update.Events, index)
		// A cursor needs no escaping. Flush reports a failed write.
		_, _ = buffered.Write(fmt.Appendf(line[:len(line)-1], `,"cursor":"%s"}`+"\n", start.FormatCursor(event.Position, reached.ClusterID)))
	}
	return buffered.Flush()
}
