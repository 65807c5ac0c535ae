package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

func newKeyCommand() *cobra.Command {
	var connection connectionFlags
	command := &cobra.Command{
		Use:     "key IDEMPOTENCY_KEY",
		Short:   "Print whether an idempotency key has committed, its positions and its stored result",
		Example: `  tagstore key order-1041`,
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return connection.runWithClient(command.Context(), func(ctx context.Context, store *client.Client) error {
				status, err := store.LookupKey(ctx, dcb.KeyRequest{IdempotencyKey: arguments[0]})
				if err != nil {
					return err
				}
				return jsonapi.WriteLine(command.OutOrStdout(), jsonapi.FromKeyStatus(status))
			})
		},
	}
	connection.registerFlags(command)
	return command
}
