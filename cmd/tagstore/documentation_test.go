package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

var (
	// commandExample matches an indented or fenced command up to a comment or a shell operator.
	commandExample = regexp.MustCompile(`(?m)^(?: {2,4}|bin/)?tagstore ((?:[a-z-]+)(?: (?:'[^']*'|\\\n *|[\w./:,=-]+))*)(?:$| +[#>&[$])`)
	requestExample = regexp.MustCompile(`curl \S+(/v1/\w+) -d '([^']*)'`)
	bodyExample    = regexp.MustCompile("```json\n(\\{\"events\"[^`]*)```")
)

// readDocumentation returns the manual and the examples that the commands print.
func readDocumentation(t *testing.T) string {
	paths, err := filepath.Glob("../../docs/*.md")
	require.NoError(t, err)
	root := newRootCommand()
	texts := []string{root.Example, devExample}
	for _, command := range root.Commands() {
		texts = append(texts, command.Example, command.Long)
	}
	for _, path := range append(paths, "../../README.md") {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		texts = append(texts, string(content))
	}
	return strings.Join(texts, "\n")
}

// appendUnrelatedEvents tags events of another type like the examples' events. A
// condition or a limit without types mistakes them for sales.
func appendUnrelatedEvents(t *testing.T, store *client.Client) {
	event := dcb.Event{Type: "PriceChanged", Tags: []string{"show:1", "seat:A1", "seat:A2"}, Quantity: new(int64(1000))}
	_, err := store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{event}})
	require.NoError(t, err)
}

func TestDocumentedCommandsWork(t *testing.T) {
	matches := commandExample.FindAllStringSubmatch(readDocumentation(t), -1)
	require.Greater(t, len(matches), 30)
	for _, match := range matches {
		words, err := exec.CommandContext(t.Context(), "sh", "-c", `printf '%s\n' `+match[1]).Output()
		require.NoError(t, err, match[0])
		arguments := strings.Split(strings.TrimSpace(string(words)), "\n")
		command, err := parseCommandLine(arguments...)
		if arguments[0] == "--help" {
			continue
		}
		require.NoError(t, err, match[0])
		require.NoError(t, command.ValidateFlagGroups(), match[0])
		if command.Name() != "append" || command.Flags().Changed("file") {
			continue
		}
		t.Run(match[1], func(t *testing.T) {
			store := tagstoretest.Start(t)
			appendUnrelatedEvents(t, store.Client)
			arguments = append(arguments, "--endpoints", store.GRPCAddress)
			require.NoError(t, runOperatorCommand(t, arguments...))
			if strings.Contains(match[1], "--fail-if") {
				require.Equal(t, dcb.CodeConflict, dcb.GetCode(runOperatorCommand(t, arguments...)))
			}
		})
	}
}

func TestDocumentedRequestsWork(t *testing.T) {
	documentation := readDocumentation(t)
	matches := requestExample.FindAllStringSubmatch(documentation, -1)
	for _, match := range bodyExample.FindAllStringSubmatch(documentation, -1) {
		matches = append(matches, []string{match[0], "/v1/append", match[1]})
	}
	require.Greater(t, len(matches), 5)
	for index, match := range matches {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			store := tagstoretest.Start(t)
			appendUnrelatedEvents(t, store.Client)
			response, err := http.Post("http://"+store.HTTPAddress+match[1], "application/json", strings.NewReader(match[2]))
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.StatusCode, "%s\n%s", match[0], body)
			require.NotContains(t, string(body), "PriceChanged", match[0])
		})
	}
}
