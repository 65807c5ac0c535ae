package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
)

func newSubscribeCommand() *cobra.Command {
	var request client.SubscribeRequest
	command := &cobra.Command{
		Use:   "subscribe",
		Short: "Print stored and then live events as JSON Lines, until interrupted",
		Example: "  tagstore subscribe --type TicketsPurchased --from-now\n" +
			"  tagstore subscribe --group-tag-prefix show: --member-count 4 --member-index 0",
	}
	getGroup := registerGroupFlags(command)
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) error {
		request.Query, request.Group = query, getGroup()
		for update, err := range store.Subscribe(ctx, request) {
			if err == nil {
				err = printEvents(command.OutOrStdout(), update.Events)
			}
			if err != nil && ctx.Err() == nil {
				return err
			}
			if update.CaughtUp {
				command.PrintErrln("caught up at position", update.Position)
			}
		}
		return nil
	})
	command.Flags().Uint64Var(&request.After, "after", 0, "start after this `position`")
	command.Flags().BoolVar(&request.FromNow, "from-now", false, "start at the current head")
	command.MarkFlagsMutuallyExclusive("after", "from-now")
	return command
}
