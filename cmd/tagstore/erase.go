package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newEraseCommand() *cobra.Command {
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "erase",
		Short: "Remove the data and metadata of the matching events for good",
		Long: "Remove the data and metadata of the matching events, and the results of their appends, for good. Positions, types, tags, quantities " +
			"and idempotency keys stay. Without --yes it only reports. It requires the admin right. After a failure, run it again.",
		Example: "  tagstore erase --tag customer:42\n  tagstore erase --tag customer:42 --yes",
	}
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) error {
		if len(query.Items) == 0 {
			return errors.New("erase requires --type, --tag, or a --query with at least one item")
		}
		result, err := store.Erase(ctx, dcb.EraseRequest{Query: query, Confirm: isConfirmed})
		if err != nil {
			return err
		}
		if !isConfirmed {
			command.PrintErrf("nothing was erased; add --yes to erase %d events\n", result.EventCount)
		}
		return jsonapi.WriteLine(command.OutOrStdout(), result)
	})
	command.Flags().BoolVar(&isConfirmed, "yes", false, "erase the events; without it the command only reports")
	return command
}
