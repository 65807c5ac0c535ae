package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestEveryHelpTextIsShown(t *testing.T) {
	for _, directory := range []string{"help/commands", "help/topics"} {
		texts := readHelpTexts(directory)
		require.NotEmpty(t, texts, directory)
		for name, text := range texts {
			root, path := newRootCommand(), strings.Split(name, ".")
			command, _, err := root.Find(path)
			require.NoError(t, err, name)
			require.Equal(t, "tagstore "+strings.Join(path, " "), command.CommandPath())
			var output strings.Builder
			root.SetOut(&output)
			root.SetArgs(append([]string{"help"}, path...))
			require.NoError(t, root.Execute(), name)
			require.Contains(t, output.String(), text, name)
		}
	}
}

func listFlagNames(command *cobra.Command) (names []string) {
	command.Flags().VisitAll(func(flag *pflag.Flag) { names = append(names, "--"+flag.Name) })
	for _, subcommand := range command.Commands() {
		names = append(names, listFlagNames(subcommand)...)
	}
	return names
}

func TestHelpTextsNameOnlyExistingFlags(t *testing.T) {
	names := append(listFlagNames(newRootCommand()), "--help")
	flagName := regexp.MustCompile(`--[a-z][a-z-]*`)
	for _, directory := range []string{"help/commands", "help/topics"} {
		for name, text := range readHelpTexts(directory) {
			assert.Subset(t, names, flagName.FindAllString(text, -1), name)
		}
	}
}
