package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/jsonapi"
)

// appendFlags describes one event and its condition, or names a JSON request.
type appendFlags struct {
	event          dcb.Event
	data           string
	quantity       int64
	condition      queryFlags
	after          uint64
	afterClusterID string
	limits         []string
	idempotencyKey string
	file           string
}

func newAppendCommand() *cobra.Command {
	var connection connectionFlags
	var options appendFlags
	command := &cobra.Command{
		Use:   "append",
		Short: "Append one event given by flags, or a JSON request",
		Example: `  tagstore append --type SeatSold --tag show:1 --tag seat:A1 --data '{"price":30}' --fail-if-type SeatSold --fail-if-tag show:1 --fail-if-tag seat:A1
  tagstore append --type Sold --tag show:1 --quantity 2 --limit '{"item":{"types":["Sold"],"tags":["show:1"]},"maxQuantity":500}'
  tagstore append --file request.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			request, err := options.buildRequest(command)
			if err != nil {
				return err
			}
			if key := options.idempotencyKey; key != "" && request.IdempotencyKey != "" && key != request.IdempotencyKey {
				return fmt.Errorf("--idempotency-key is %q, but --file has the idempotencyKey %q", key, request.IdempotencyKey)
			}
			request.IdempotencyKey = cmp.Or(options.idempotencyKey, request.IdempotencyKey, rand.Text())
			return connection.runWithClient(command.Context(), func(ctx context.Context, store *client.Client) error {
				result, err := store.Append(ctx, *request)
				if dcb.GetCode(err) == dcb.CodeOutcomeUnknown {
					return fmt.Errorf("%w; repeat the command with --idempotency-key %q", err, request.IdempotencyKey)
				}
				if err != nil {
					return err
				}
				return jsonapi.WriteLine(command.OutOrStdout(), result)
			})
		},
	}
	connection.registerFlags(command)
	options.registerFlags(command)
	return command
}

func (f *appendFlags) registerFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&f.event.Type, "type", "", "event type")
	flags.StringArrayVar(&f.event.Tags, "tag", nil, "event `tag` (repeatable)")
	flags.StringVar(&f.data, "data", "", "event data, usually JSON")
	f.event.Metadata = map[string]string{}
	flags.Var(metadataEntries(f.event.Metadata), "metadata", "one metadata entry, as `KEY=VALUE` (repeatable)")
	flags.Int64Var(&f.quantity, "quantity", 1, "amount that limits and counts sum")
	f.condition.registerFlags(command, "fail-if-", "fail if there are")
	flags.Var(positionFlag{&f.after, &f.afterClusterID}, "after", "apply the --fail-if flags only to events after this `position`, or POSITION@CLUSTER_ID")
	flags.StringArrayVar(&f.limits, "limit", nil, "limit condition, as `JSON` (repeatable)")
	flags.StringVar(&f.idempotencyKey, "idempotency-key", "", "key that makes repeating the command safe (default random)")
	flags.StringVar(&f.file, "file", "", "read the request, in the format of POST /v1/append, from this `path` (- for standard input)")
	setFlagRule(flags, allowEmpty, "data")
	setFlagRule(flags, allowRepetition, "metadata")
	command.MarkFlagsOneRequired("type", "file")
	for _, name := range []string{"type", "tag", "data", "metadata", "quantity", "fail-if-type", "fail-if-tag", "fail-if-query", "after", "limit"} {
		command.MarkFlagsMutuallyExclusive("file", name)
	}
}

func (f *appendFlags) buildRequest(command *cobra.Command) (*dcb.AppendRequest, error) {
	if f.file != "" {
		return loadAppendRequest(f.file, command.InOrStdin())
	}
	f.event.Data = []byte(f.data)
	if command.Flags().Changed("quantity") {
		f.event.Quantity = &f.quantity
	}
	request := &dcb.AppendRequest{Events: []dcb.Event{f.event}, Limits: make([]dcb.Limit, len(f.limits))}
	for i, document := range f.limits {
		if err := jsonapi.Decode([]byte(document), &request.Limits[i]); err != nil {
			return nil, fmt.Errorf("--limit: %w", err)
		}
	}
	if f.condition.isSet() {
		query, err := f.condition.buildQuery()
		request.Condition = &dcb.AppendCondition{FailIfEventsMatch: query, After: f.after, ClusterID: f.afterClusterID}
		return request, err
	}
	if command.Flags().Changed("after") {
		return nil, errors.New("--after requires --fail-if-type, --fail-if-tag or --fail-if-query")
	}
	return request, nil
}

func loadAppendRequest(path string, standardInput io.Reader) (*dcb.AppendRequest, error) {
	var document []byte
	var err error
	if path == "-" {
		document, err = io.ReadAll(standardInput)
	} else {
		document, err = os.ReadFile(path)
	}
	if err != nil {
		return nil, fmt.Errorf("--file: %w", err)
	}
	return jsonapi.DecodeAppendRequest(document)
}
