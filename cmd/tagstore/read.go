package main

import (
	"bufio"
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newReadCommand() *cobra.Command {
	var request dcb.ReadRequest
	command := &cobra.Command{
		Use:     "read",
		Short:   "Print the matching events as JSON Lines",
		Long:    "Print the matching events as JSON Lines. The read position, for `append --after`, goes to standard error.",
		Example: "  tagstore read --tag show:1 --backwards --limit 10",
	}
	getGroup := registerGroupFlags(command)
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) error {
		request.Query, request.Group = query, getGroup()
		for page, err := range store.ReadPages(ctx, request) {
			if err == nil {
				err = printEvents(command.OutOrStdout(), page.Events)
			}
			if err != nil {
				return err
			}
			if !page.HasMore {
				command.PrintErrln("position", page.Position)
			}
		}
		return nil
	})
	flags := command.Flags()
	flags.Uint64Var(&request.After, "after", 0, "select events after this `position`")
	flags.Uint64Var(&request.Before, "before", 0, "select events before this `position`")
	flags.BoolVar(&request.Backwards, "backwards", false, "print the newest event first")
	flags.Uint64Var(&request.Limit, "limit", 0, "print at most this `number` of events")
	setFlagRule(flags, refuseZero, "before", "limit")
	return command
}

func printEvents(output io.Writer, events []dcb.SequencedEvent) error {
	buffered := bufio.NewWriter(output)
	for i := range events {
		if err := jsonapi.WriteLine(buffered, jsonapi.FromSequencedEvent(&events[i])); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
