package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

func parseServeFlags(t *testing.T, fileContent string, arguments ...string) *pflag.FlagSet {
	path := filepath.Join(t.TempDir(), "node.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	flags := newServeCommand().Flags()
	addFlagChecks(flags)
	require.NoError(t, flags.Parse(append(arguments, "--config", path)))
	return flags
}

func TestFlagOverridesEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("TAGSTORE_ZONE", "environment")
	t.Setenv("TAGSTORE_DATA_DIR", "environment")
	flags := parseServeFlags(t, "\ufeffzone: file\r\n\r\ndata-dir: file\r\nMemory: 4gib\r\nlog_level: Warn\r\njoin: [a:1, b:2]\r\n", "--zone", "flag")
	require.NoError(t, applySettings(flags))
	for name, expected := range map[string]string{"zone": "flag", "data-dir": "environment", "memory": "4.0 GiB", "log-level": "WARN", "join": "[a:1,b:2]"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String())
	}
}

func TestSettingErrorsNameTheirSource(t *testing.T) {
	for content, expected := range map[string]string{
		"zone: a\nmemry: 1GiB":           `node.yaml: line 2: setting "memry": unknown setting`,
		"memory: plenty":                 `line 1: setting "memory": invalid argument "plenty"`,
		"memory: 1,5GB":                  "a comma may separate",
		"zone: [a, b]":                   `setting "zone": expected a single value`,
		"zone: a\nzone: b":               "line 2: the key is also defined at line 1",
		"tokens-file: a\nTokens_File: b": "also defined at line 2",
		"zone: a\n---\ntokens-file: a":   "line 2: a second YAML document",
		"zone: a\n...\ntokens-file: a":   "document start",
		"# tokens-file: a\n":             "has no settings",
		"tokens-file:":                   "the value is empty",
		"tokens-file: null":              "the value is empty",
		"tls-ca: ''":                     "the value is empty",
		"roles: []":                      "the value is empty",
		"tokens-file=a":                  "expected entries of the form",
		"zone: ${ZONE}":                  "not expanded",
		"data-dir: ~/data":               "not expanded",
		"zone: |\n  a\n  tokens-file: b": "line break",
		"gateway-lanes: 0x10":            "decimal digits",
		"dead-timeout: 0":                "above 0",
	} {
		require.ErrorContains(t, applySettings(parseServeFlags(t, content)), expected)
	}
	for variable, value := range map[string]string{
		"TAGSTORE_GATEWAY_LANES": "many", "TAGSTORE_TOKENS_FILE": " ", "TAGSTORE_TLS_KEY": "", "TAGSTORE_TOKEN_FILE": "a", "TAGSTORE_CONFIG_FILE": "a",
	} {
		t.Run(variable, func(t *testing.T) {
			t.Setenv(variable, value)
			require.ErrorContains(t, applySettings(parseServeFlags(t, "{}")), variable)
		})
	}
}

func TestSettingsTakeEffectAsWritten(t *testing.T) {
	t.Setenv("TAGSTORE_JOIN", "a:1, b:2\r\nc:3,")
	t.Setenv("TAGSTORE_ZONE", "")
	t.Setenv("TAGSTORE_TOKEN", "for-clients")
	flags := parseServeFlags(t, "---\ngateway-lanes: 010\nzone: &name 010\nmachine: *name\nroles:\n- storage, gateway\n---\n")
	require.NoError(t, applySettings(flags))
	for name, expected := range map[string]string{"join": "[a:1,b:2,c:3]", "gateway-lanes": "10", "zone": "010", "machine": "010", "roles": "[storage,gateway]"} {
		require.Equal(t, expected, flags.Lookup(name).Value.String())
	}
}

func TestNodeMemoryFollowsServeArgumentsAndEnvironment(t *testing.T) {
	t.Setenv("TAGSTORE_MEMORY", "8GiB")
	for expected, arguments := range map[int64][]string{8 << 30: nil, 32 << 30: {"--pprof", "--memory", "32GiB"}} {
		memoryBytes, err := getNodeMemoryBytes(arguments)
		require.NoError(t, err)
		require.Equal(t, expected, memoryBytes)
	}
}

func TestExampleConfigurationIsValid(t *testing.T) {
	content, err := os.ReadFile("../../deploy/tagstore.yaml")
	require.NoError(t, err)
	require.NoError(t, applySettings(parseServeFlags(t, string(content))))
}
