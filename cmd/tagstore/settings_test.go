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
		"zone: a\nmemry: 1GiB": `node.yaml:2: unknown setting "memry"`,
		"memory: plenty":       `node.yaml:1: invalid argument "plenty" for "--memory"`,
		"zone: [a, b]":         `setting "zone" takes a single value`,
		"zone: a\nzone: b":     `"zone" already defined`,
	} {
		require.ErrorContains(t, applySettings(parseServeFlags(t, content)), expected)
	}
	t.Setenv("TAGSTORE_GATEWAY_LANES", "many")
	require.ErrorContains(t, applySettings(parseServeFlags(t, "")), "TAGSTORE_GATEWAY_LANES")
}

func TestExampleConfigurationIsValid(t *testing.T) {
	content, err := os.ReadFile("../../deploy/tagstore.yaml")
	require.NoError(t, err)
	require.NoError(t, applySettings(parseServeFlags(t, string(content))))
}
