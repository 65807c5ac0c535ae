package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/server/api/apitest"
)

func TestClientCommands(t *testing.T) {
	server := apitest.StartServer(t, new(apitest.Store).NewLane(), api.Config{
		Tokens: []api.Token{{Name: "test", Secret: "secret", Rights: api.RightAdmin}},
		GetStatus: func() dcb.Status {
			return dcb.Status{
				Partitions: []dcb.PartitionStatus{{Replicas: []string{"a", "b", "c"}, AliveCount: 1, Health: dcb.HealthUnavailable}},
				Problems:   []dcb.Problem{{Description: "node b is down", Action: "restart node b"}},
			}
		},
	})
	t.Setenv("TAGSTORE_TOKEN", "secret\n")
	steps := []struct{ arguments, input, output, failure string }{
		{arguments: `append --type T --tag a,b --data {"x":1} --quantity 3 --fail-if-tag a,b`, output: `"firstPosition":1`},
		{arguments: "append --type T --fail-if-tag a,b", failure: "conflict"},
		{arguments: "append --type T --fail-if-tag a,b --after 1", output: `"firstPosition":2`},
		{arguments: "append --type T --after 1", failure: "--after requires"},
		{arguments: "append --type T --fail-if-query=", failure: "the value is empty"},
		{arguments: "append --type T --fail-if-query null", failure: "expected a JSON query"},
		{arguments: "append --file - --idempotency-key a", input: `{"events":[{"type":"U"}],"idempotencyKey":"b"}`, failure: `--file has the idempotencyKey "b"`},
		{arguments: "append --file -", input: `{"events":[{"type":"U"},{"type":"V"}]}`, output: `"lastPosition":4`},
		{arguments: "read --tag a,b", output: `{"position":1,"type":"T","tags":["a,b"],"data":{"x":1},"quantity":3,`},
		{arguments: "read --backwards --limit 1", output: `"type":"V"`},
		{arguments: `read --query {"tags":["a"]}`, failure: `unknown field "tags"`},
		{arguments: "key unused", output: `{"committed":false}`},
		{arguments: "count --type T", output: `{"totals":[{"count":2,"quantity":4}],"position":4}`},
		{arguments: "read --group-tag-prefix a --member-count 2 --member-index 0 --limit 1", output: `"position":2`},
		{arguments: "read --group-tag-prefix a --member-count 2 --member-index 1", output: `"position":1`},
		{arguments: "subscribe --group-tag-prefix a --member-count 2 --member-index 2", failure: "group.memberIndex is 2; expected 0 to 1"},
		{arguments: "subscribe --group-tag-prefix a --member-count 2", failure: "missing [member-index]"},
		{arguments: "subscribe --after 5", failure: "beyond the head 4"},
		{arguments: `append --type M --quantity 010 --metadata a=1,b="2" --metadata c= --metadata d="e"`, output: `"firstPosition":5`},
		{arguments: "read --type M", output: `"metadata":{"a":"1,b=\"2\"","c":"","d":"\"e\""},"quantity":10`},
		{arguments: "status", output: "1 without a quorum"},
		{arguments: "status", output: "Problem: node b is down\nAction:  restart node b"},
		{arguments: "status --json", output: `"action":"restart node b"`},
	}
	for _, step := range steps {
		var output strings.Builder
		command := newRootCommand()
		command.SetArgs(append(strings.Fields(step.arguments), "--endpoints", server.GRPCAddress))
		command.SetIn(strings.NewReader(step.input))
		command.SetOut(&output)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); step.failure == "" {
			require.NoError(t, err, step.arguments)
			require.Contains(t, output.String(), step.output, step.arguments)
		} else {
			require.ErrorContains(t, err, step.failure, step.arguments)
		}
	}
}
