package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newCountCommand() *cobra.Command {
	var request dcb.CountRequest
	command := &cobra.Command{
		Use:     "count",
		Short:   "Print the event count and total quantity of each query item",
		Example: "  tagstore count --type Sold --type Refunded --tag show:1",
	}
	configureQueryCommand(command, func(ctx context.Context, store *client.Client, query dcb.Query) error {
		if len(query.Items) == 0 {
			return errors.New("count requires --type, --tag, or a --query with at least one item")
		}
		request.Items = query.Items
		result, err := store.Count(ctx, request)
		if err != nil {
			return err
		}
		return jsonapi.WriteLine(command.OutOrStdout(), result)
	})
	command.Flags().Var(positionFlag{&request.After, &request.ClusterID}, "after", "count events after this `position`, or POSITION@CLUSTER_ID")
	return command
}
