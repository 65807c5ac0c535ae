package node

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/server/api"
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
		testTokenEntry + "  Rights: admin\n":                        `key "rights" is also defined at line 4`,
		testTokenEntry + "  rights: admin\n":                        `"rights" already defined`,
		testTokenEntry + "-\n":                                      "line 4: expected entries",
		testSecret:                                                  "line 1: expected a list",
		"[]":                                                        "lists no token",
		replace("read,append", ""):                                  `line 3: field "rights": unknown right ""`,
		replace("  rights: read,append\n", ""):                      "needs a name, rights",
		replace(testSecret, "${APPLICATION_SECRET}"):                "not expanded",
		replace(testSecret, "!prefix "+testSecret):                  "YAML tags",
		replace(testSecret, `"                 "`):                  "secret of at least 16",
		scoped("read:\n  append: all"):                              `field "read": expected types or tag-prefixes`,
		scoped("read: {}\n  append: all"):                           `field "read": expected types or tag-prefixes`,
		scoped("read: everything\n  append: all"):                   "or the value all",
		scoped("read: {types: []}\n  append: all"):                  `"types" at line 4: the list is empty`,
		scoped("read: {types: [A], tag-prefixes: }\n  append: all"): "a value has 0 bytes",
		scoped("read: {tag-prefixes: ['a:', '']}\n  append: all"):   "a value has 0 bytes",
		scoped("read: {types: [A], tag-prefix: a}\n  append: all"):  `"tag-prefix" at line 4: expected types or tag-prefixes`,
		scoped("read: {tag-prefixes: [show: ]}\n  append: all"):     "quote a value that ends with a colon",
		scoped("read: {tag-prefixes: 'show:*'}\n  append: all"):     "wildcards are not supported",
		scoped("read: {types: 'A,B'}\n  append: all"):               "write a list as",
		scoped("read: {types: [A]}"):                                "the right append has no scope",
		scoped("append: {types: [A]}"):                              "the right read has no scope",
		scoped("types: [A]"):                                        "belong under read or append",
		scoped("namespace:"):                                        `the namespace is ""`,
		scoped("namespace: a/b"):                                    `the namespace is "a/b"`,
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
