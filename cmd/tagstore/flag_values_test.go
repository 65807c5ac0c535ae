package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

// parseCommandLine parses and validates arguments without running the command.
func parseCommandLine(arguments ...string) (*cobra.Command, error) {
	command, remaining, err := newRootCommand().Find(arguments)
	if err == nil {
		err = command.ParseFlags(remaining)
	}
	if err == nil {
		err = command.ValidateArgs(command.Flags().Args())
	}
	return command, err
}

// visitFlags calls visit for each flag of each command, with a function that parses values for it.
func visitFlags(command *cobra.Command, visit func(flag *pflag.Flag, parse func(values ...string) (string, error))) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		visit(flag, func(values ...string) (string, error) {
			fresh, _, _ := newRootCommand().Find(strings.Fields(command.CommandPath())[1:])
			var arguments []string
			for _, value := range values {
				arguments = append(arguments, "--"+flag.Name+"="+value)
			}
			err := fresh.ParseFlags(arguments)
			return fresh.Flags().Lookup(flag.Name).Value.String(), err
		})
	})
	for _, subcommand := range command.Commands() {
		visitFlags(subcommand, visit)
	}
}

func TestNoFlagDropsAnOccurrence(t *testing.T) {
	samples := map[string][]string{"bool": {"true", "false"}, "duration": {"1s", "2s"}, "log-level": {"warn", "debug"}}
	visitFlags(newRootCommand(), func(flag *pflag.Flag, parse func(...string) (string, error)) {
		values := slices.Concat(samples[flag.Value.Type()], samples[flag.Name])
		if values == nil {
			values = []string{"1", "2"}
		}
		switch actual, err := parse(values...); {
		case strings.HasPrefix(flag.DefValue, "[") || strings.HasPrefix(actual, "["):
			require.NoError(t, err, flag.Name)
			require.Equal(t, "[1,2]", actual, flag.Name)
		case !hasFlagRule(flag, allowRepetition):
			require.ErrorContains(t, err, "given twice", flag.Name)
			_, err = parse(values[0], values[0])
			require.NoError(t, err, flag.Name)
		}
	})
}

func TestEveryNumberIsDecimal(t *testing.T) {
	visitFlags(newRootCommand(), func(flag *pflag.Flag, parse func(...string) (string, error)) {
		refused := []string{"0x10", "0b11", "0o17", "1_000", "1,000", "NaN", "Inf", "0x1p4", ""}
		if strings.Contains(flag.Value.Type(), "int") {
			refused = append(refused, "1e3", "1.5", "99999999999999999999")
		} else if flag.Value.Type() != "float64" {
			return
		}
		actual, err := parse("010")
		require.NoError(t, err, flag.Name)
		require.Equal(t, "10", actual, flag.Name)
		for _, value := range refused {
			_, err := parse(value)
			require.Error(t, err, "--%s=%s", flag.Name, value)
		}
	})
}

func TestAmbiguousCommandLineIsRefused(t *testing.T) {
	for _, test := range []struct {
		arguments []string
		expected  string
	}{
		{[]string{"append", "--idempotency-key", ""}, "the value is empty"},
		{[]string{"append", "--metadata", "a"}, "expected KEY=VALUE"},
		{[]string{"append", "--metadata", "a=1", "--metadata", "a=2"}, `key "a" already has the value "1"`},
		{[]string{"append", "--after", "-1"}, "not negative"},
		{[]string{"read", "--endpoints", " , "}, "the list is empty"},
		{[]string{"read", "--tls-ca", ""}, "the value is empty"},
		{[]string{"read", "--limit", "0"}, "above 0"},
		{[]string{"restore", "directory", "--through", "00"}, "above 0"},
		{[]string{"export", ""}, "argument 1 is empty"},
		{[]string{"serve", "--tokens-file", ""}, "the value is empty"},
		{[]string{"serve", "--tokens-file", "a", "--tokens-file", "b"}, "given twice"},
	} {
		_, err := parseCommandLine(test.arguments...)
		require.ErrorContains(t, err, test.expected, test.arguments)
	}
}

func TestConnectionVariablesApplyOnlyWithoutFlags(t *testing.T) {
	parseConnection := func(arguments ...string) *connectionFlags {
		var connection connectionFlags
		command := &cobra.Command{}
		connection.registerFlags(command)
		addInputChecks(command)
		require.NoError(t, command.ParseFlags(arguments))
		return &connection
	}
	t.Setenv("TAGSTORE_ENDPOINTS", "a:1 b:2,\nc:3")
	t.Setenv("TAGSTORE_TOKEN", "secret")
	connection := parseConnection("--token=")
	config, err := connection.buildConfig()
	require.NoError(t, err)
	require.Equal(t, []string{"a:1", "b:2", "c:3"}, config.Endpoints)
	require.Empty(t, config.Token)
	require.False(t, connection.flags.Changed("endpoints"))

	_, err = parseConnection("--tls=false", "--tls-ca=ca.crt").buildConfig()
	require.ErrorContains(t, err, "contradicts")
	for _, variable := range []string{"TAGSTORE_TLS_CA", "TAGSTORE_ENDPOINTS"} {
		t.Setenv(variable, "")
		_, err = parseConnection().buildConfig()
		require.ErrorContains(t, err, variable)
	}
}
