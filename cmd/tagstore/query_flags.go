package main

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// queryFlags builds a query from either one item's types and tags, or JSON.
type queryFlags struct {
	prefix   string
	item     dcb.QueryItem
	document *string
}

// registerFlags adds the flags prefix+"type", prefix+"tag" and prefix+"query". verb starts their help text.
func (f *queryFlags) registerFlags(command *cobra.Command, prefix, verb string) {
	f.prefix = prefix
	flags := command.Flags()
	flags.StringArrayVar(&f.item.Types, prefix+"type", nil, verb+" events of this `type` (repeat for any of several)")
	flags.StringArrayVar(&f.item.Tags, prefix+"tag", nil, verb+" events with this `tag` (repeat for all of several)")
	flags.Func(prefix+"query", verb+" events that match this `JSON` query: "+`{"items":[{"types":["T"],"tags":["a"]}]}`, func(document string) error {
		// Both would decode to the query that matches every event.
		if trimmed := strings.TrimSpace(document); trimmed == "" || trimmed == "null" {
			return errors.New("expected a JSON query")
		}
		f.document = &document
		return nil
	})
	command.MarkFlagsMutuallyExclusive(prefix+"query", prefix+"type")
	command.MarkFlagsMutuallyExclusive(prefix+"query", prefix+"tag")
}

func (f *queryFlags) isSet() bool { return f.document != nil || len(f.item.Types)+len(f.item.Tags) > 0 }

func (f *queryFlags) buildQuery() (query dcb.Query, err error) {
	if f.document != nil {
		if err := jsonapi.Decode([]byte(*f.document), &query); err != nil {
			return query, fmt.Errorf("--%squery: %w", f.prefix, err)
		}
	} else if f.isSet() {
		query.Items = []dcb.QueryItem{f.item}
	}
	return query, nil
}

// configureQueryCommand gives command the connection and query flags, and makes it call run.
func configureQueryCommand(command *cobra.Command, run func(context.Context, *client.Client, dcb.Query) error) {
	var connection connectionFlags
	var selection queryFlags
	connection.registerFlags(command)
	selection.registerFlags(command, "", "select")
	command.Args = cobra.NoArgs
	command.RunE = func(command *cobra.Command, _ []string) error {
		query, err := selection.buildQuery()
		if err != nil {
			return err
		}
		return connection.runWithClient(command.Context(), func(ctx context.Context, store *client.Client) error {
			return run(ctx, store, query)
		})
	}
}
