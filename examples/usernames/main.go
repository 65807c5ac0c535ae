// Command usernames keeps usernames unique without reading. A claim has
// quantity 1 and a release -1, and the store keeps their sums within limits.
package main

import (
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/examples/internal/example"
)

var ownershipTypes = []string{"UsernameClaimed", "UsernameReleased"}

// formatUsernameTag normalizes username, because tags are compared byte for byte.
func formatUsernameTag(username string) string { return "username:" + strings.ToLower(username) }

// claimUsername succeeds if no account holds username.
func claimUsername(ctx context.Context, store *client.Client, account, username string) (bool, error) {
	usernameTag := formatUsernameTag(username)
	return appendWithinLimit(ctx, store,
		dcb.Event{Type: "UsernameClaimed", Tags: []string{usernameTag, "account:" + account}},
		dcb.Limit{Item: dcb.QueryItem{Types: ownershipTypes, Tags: []string{usernameTag}}, MaxQuantity: new(int64(1))})
}

// releaseUsername succeeds if account holds username.
func releaseUsername(ctx context.Context, store *client.Client, account, username string) (bool, error) {
	tags := []string{formatUsernameTag(username), "account:" + account}
	return appendWithinLimit(ctx, store,
		dcb.Event{Type: "UsernameReleased", Tags: tags, Quantity: new(int64(-1))},
		dcb.Limit{Item: dcb.QueryItem{Types: ownershipTypes, Tags: tags}, MinQuantity: new(int64(0))})
}

func appendWithinLimit(ctx context.Context, store *client.Client, event dcb.Event, limit dcb.Limit) (bool, error) {
	_, err := store.Append(ctx, dcb.AppendRequest{Events: []dcb.Event{event}, Limits: []dcb.Limit{limit}})
	if dcb.GetCode(err) == dcb.CodeLimitExceeded {
		return false, nil
	}
	return err == nil, err
}

func runRegistrations(ctx context.Context, store *client.Client, output io.Writer) error {
	for _, step := range []struct{ account, action, username string }{
		{"1", "claims", "ada"}, {"2", "claims", "Ada"}, {"2", "releases", "ada"},
		{"1", "releases", "ada"}, {"2", "claims", "Ada"}, {"2", "releases", "Ada"},
	} {
		execute := claimUsername
		if step.action == "releases" {
			execute = releaseUsername
		}
		succeeded, err := execute(ctx, store, step.account, step.username)
		if err != nil {
			return err
		}
		fmt.Fprintf(output, "account %s %s %s: %t\n", step.account, step.action, step.username, succeeded)
	}
	return nil
}

func main() { example.RunMain(runRegistrations) }
