package node

import (
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/api"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

const (
	testSecret     = "00123456789012345"
	testTokenEntry = "- name: a\n  secret: " + testSecret + "\n  rights: read,append\n"
)

func TestTokenFileFormattingDoesNotChangeTokens(t *testing.T) {
	for _, content := range []string{
		testTokenEntry,
		testTokenEntry + testTokenEntry,
		"\ufeff---\r\n" + strings.ReplaceAll(testTokenEntry, "\n", "\r\n\r\n") + "---\r\n",
		"- Name: a\n  SECRET: |\n    " + testSecret + "\n  rights: [Read, append]\n",
		"- &first {name: a, secret: '" + testSecret + "', rights: 'read, append'}\n- <<: *first\n- *first\n",
	} {
		tokens, err := loadTokens(writeFile(t, t.TempDir(), "tokens.yaml", content))
		require.NoError(t, err, content)
		require.NotEmpty(t, tokens)
		for _, token := range tokens {
			require.Equal(t, api.Token{Name: "a", Secret: testSecret, Rights: api.RightRead | api.RightAppend}, token, content)
		}
	}
}

func TestAmbiguousTokenFileIsRefused(t *testing.T) {
	replace := func(old, replacement string) string { return strings.Replace(testTokenEntry, old, replacement, 1) }
	scoped := func(fields string) string { return testTokenEntry + "  " + fields + "\n" }
	for content, expected := range map[string]string{
		testTokenEntry + replace("read,append", "admin"):            `line 4: token "a" has the same secret as token "a" at line 1`,
		testTokenEntry + replace("name: a", "name: b"):              `token "b" has the same secret`,
		testTokenEntry + "---\n" + testTokenEntry:                   "line 4: a second YAML document",
		testTokenEntry + "  Rights: admin\n":                        "the key is also defined at line 4",
		testTokenEntry + "  rights: admin\n":                        "line 4: the key is also defined at line 3",
		testTokenEntry + "-\n":                                      "line 4: expected entries",
		testSecret:                                                  "line 1: expected a list",
		"[]":                                                        "lists no token",
		replace("read,append", ""):                                  `line 3: field "rights": a right is unknown`,
		replace("  rights: read,append\n", ""):                      "needs a name, rights",
		replace(testSecret, "${APPLICATION_SECRET}"):                "not expanded",
		replace(testSecret, "!prefix "+testSecret):                  "YAML tags",
		replace(testSecret, `"                 "`):                  "secret of at least 16",
		replace(testSecret, "парольда"):                             "secret of at least 16",
		replace(testSecret, "*"+testSecret):                         "line 2: a value starts with an asterisk",
		scoped("read:\n  append: all"):                              `field "read": expected types or tag-prefixes`,
		scoped("read: {}\n  append: all"):                           `field "read": expected types or tag-prefixes`,
		scoped("read: everything\n  append: all"):                   "or the value all",
		scoped("read: {types: []}\n  append: all"):                  `"types" at line 4: the list is empty`,
		scoped("read: {types: [A], tag-prefixes: }\n  append: all"): "a value has 0 bytes",
		scoped("read: {tag-prefixes: ['a:', '']}\n  append: all"):   "a value has 0 bytes",
		scoped("read: {types: [A], tag-prefix: a}\n  append: all"):  `the key at line 4 is unknown; expected types or tag-prefixes`,
		scoped("read: {tag-prefixes: [show: ]}\n  append: all"):     "quote a value that ends with a colon",
		scoped("read: {tag-prefixes: 'show:*'}\n  append: all"):     "wildcards are not supported",
		scoped("read: {types: 'A,B'}\n  append: all"):               "write a list as",
		scoped("read: {types: [A]}"):                                "the right append has no scope",
		scoped("append: {types: [A]}"):                              "the right read has no scope",
		scoped("types: [A]"):                                        "belong under read or append",
		scoped("namespace:"):                                        `field "namespace": expected 1 to 32`,
		scoped("namespace: a/b"):                                    `field "namespace": expected 1 to 32`,
		testTokenEntry + scoped("namespace: a"):                     "has the same secret",
		replace("read,append", "read\n  read: all\n  append: all"):  `field "append" is set, but rights lacks append`,
		replace("read,append", "admin\n  namespace: a"):             "cover the whole store",
		replace("read,append", "backup\n  read: {types: [A]}"):      "cover the whole store",
		replace(testSecret, `"a\n`+testSecret+`"`):                  "line break",
	} {
		_, err := loadTokens(writeFile(t, t.TempDir(), "tokens.yaml", content))
		require.ErrorContains(t, err, expected, content)
		require.NotContains(t, err.Error(), testSecret[:7])
	}
}

// Each edit inserts or deletes one character, or moves the secret to another position of the file.
func TestNoTypoInTheTokenFileRevealsASecret(t *testing.T) {
	const secret = "Xk29fLq8ZpR4vTn7Bw"
	path, refusedCount := filepath.Join(t.TempDir(), "tokens.yaml"), 0
	for _, valid := range []string{
		"- name: a\n  rights: read\n  secret: " + secret + "\n  namespace: b\n  read:\n    types: [A]\n",
		"- {name: a, rights: admin, secret: " + secret + "}\n",
	} {
		for index := range len(valid) {
			contents := []string{valid[:index] + valid[index+1:]}
			for _, inserted := range append(strings.Split("*&!|>%@`\"'{}[],:#?- \n\t", ""), "!!int ", "!!binary ", "? ", "<<: ") {
				contents = append(contents, valid[:index]+inserted+valid[index:])
			}
			for _, moved := range []string{secret, "*" + secret, " " + secret, "," + secret, secret + ": 1, " + secret + ": 2, ", "\n  " + secret + ": 1\n"} {
				contents = append(contents, strings.Replace(valid[:index], secret, "", 1)+moved+strings.Replace(valid[index:], secret, "", 1))
			}
			for _, content := range contents {
				require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
				if _, err := loadTokens(path); err != nil {
					refusedCount++
					require.NotRegexp(t, "(?i)"+secret[1:7]+"|"+secret[11:17], err.Error(), content)
				}
			}
		}
	}
	require.Greater(t, refusedCount, 1000)
}

func TestScopeNamesKeepTheirWhitespace(t *testing.T) {
	content := testTokenEntry + "  append: all\n  read:\n    types:\n      - ' A'\n      - B\u00a0\n      - |\n        C\n    tag-prefixes: [\"tenant 1 \"]\n"
	tokens, err := loadTokens(writeFile(t, t.TempDir(), "tokens.yaml", content))
	require.NoError(t, err)
	require.Equal(t, api.Filter{Types: []string{" A", "B\u00a0", "C"}, TagPrefixes: []string{"tenant 1 "}}, tokens[0].Scope.Read)
}

func TestSecretKeepsItsNamespaceAcrossRestartsAndRemovals(t *testing.T) {
	config := NewStandaloneConfig(t.TempDir())
	ports.ReserveForTest(t, &config.PeerAddress)
	directory := t.TempDir()
	restartWith := func(tokens string) error {
		config.TokensFile = writeFile(t, directory, "tokens.yaml", tokens)
		started, err := Start(config)
		if err == nil {
			err = started.Stop()
		}
		return err
	}
	namespaced := testTokenEntry + "  namespace: shop\n"
	require.NoError(t, restartWith(testTokenEntry))
	require.ErrorContains(t, restartWith(namespaced), `token "a" changes the namespace of its secret`)
	require.NoError(t, restartWith(strings.Replace(namespaced, testSecret, "other-"+testSecret, 1)))
	require.ErrorContains(t, restartWith(namespaced), "give it a new secret")
	require.NoError(t, restartWith(testTokenEntry))
	stored, err := os.ReadFile(filepath.Join(config.DataDirectory, tokenNamespacesName))
	require.NoError(t, err)
	require.NotContains(t, string(stored), testSecret)
}

func TestNewNodeCannotGiveASecretAnotherNamespace(t *testing.T) {
	t.Parallel()
	namespaced := testTokenEntry + "  namespace: shop\n"
	config := NewStandaloneConfig(t.TempDir())
	config.TokensFile = writeFile(t, t.TempDir(), "tokens.yaml", namespaced)
	first, err := StartStandalone(t.Context(), config)
	require.NoError(t, err)
	defer func() { require.NoError(t, first.Stop()) }()
	sendAppend := func(target *Node) string {
		body := strings.NewReader(`{"events":[{"type":"Sold"}],"idempotencyKey":"order-1"}`)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+target.Info().HTTPAddress+"/v1/append", body)
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+testSecret)
		request.Close = true
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, err)
		defer response.Body.Close()
		answer, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		return string(answer)
	}
	waitForAnswer := func(target *Node, expected string) {
		require.Eventually(t, func() bool { return strings.Contains(sendAppend(target), expected) }, time.Minute, standalonePollInterval)
	}
	startGateway := func(tokensFile string) *Node {
		config.DataDirectory, config.Roles, config.Seeds, config.TokensFile = t.TempDir(), []string{"gateway"}, []string{string(first.Info().ID)}, tokensFile
		started, err := Start(config)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, started.Stop()) })
		require.Contains(t, sendAppend(started), dcb.CodeUnavailable)
		waitForAnswer(started, `but \"shop\" in the cluster`)
		return started
	}
	waitForAnswer(first, `"firstPosition":1,`)
	startGateway("")
	directory := t.TempDir()
	second := startGateway(writeFile(t, directory, "tokens.yaml", testTokenEntry))
	require.False(t, second.IsReady())
	require.Contains(t, second.listTokenFaults()[0].Description, `token "a" changes the namespace of its secret`)

	// The node's own file has the wrong namespace, and must not refuse the correction.
	writeFile(t, directory, "tokens.yaml", namespaced)
	second.ReloadCredentials()
	require.Eventually(t, second.IsReady, time.Minute, standalonePollInterval)
	waitForAnswer(second, `"firstPosition":1,`)
	writeFile(t, directory, "tokens.yaml", testTokenEntry)
	second.ReloadCredentials()
	require.Contains(t, second.credentials.listProblems()[0].Description, "changes the namespace of its secret")
}

func TestStoredNamespacesAreOfferedToTheMap(t *testing.T) {
	path := filepath.Join(t.TempDir(), tokenNamespacesName)
	require.NoError(t, openTokenNamespaces(path, slog.Default()).bindTokens([]api.Token{{Secret: testSecret, Scope: &api.Scope{Namespace: "shop"}}}))
	offered := openTokenNamespaces(path, slog.Default()).listBindings([]api.Token{{Secret: testSecret}})
	require.Equal(t, protocol.TokenBindings{{Digest: api.HashSecret(testSecret), Namespace: "shop"}}, offered)
}
