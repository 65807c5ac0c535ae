package main

import (
	"cmp"
	"embed"
	"strings"

	"github.com/spf13/cobra"
)

// helpFiles has the reference that the manual omits. help/commands/bench.storm.txt continues the description of
// `tagstore bench storm`. help/topics/tokens.txt is `tagstore help tokens`, and its first line is its summary.
//
//go:embed help
var helpFiles embed.FS

// addHelpTexts adds helpFiles to the commands below root, and the topics to root.
func addHelpTexts(root *cobra.Command) {
	for name, text := range readHelpTexts("help/commands") {
		command, _, _ := root.Find(strings.Split(name, ".")) // TestEveryHelpTextIsShown finds a name without a command.
		command.Long = cmp.Or(command.Long, command.Short+".") + "\n\n" + text
	}
	for name, text := range readHelpTexts("help/topics") {
		summary, _, _ := strings.Cut(text, "\n")
		root.AddCommand(&cobra.Command{Use: name, Short: summary, Long: text})
	}
}

// readHelpTexts returns the files of one directory of helpFiles, by their names without the extension.
func readHelpTexts(directory string) map[string]string {
	entries, _ := helpFiles.ReadDir(directory) // Reads of embedded files do not fail.
	texts := make(map[string]string)
	for _, entry := range entries {
		content, _ := helpFiles.ReadFile(directory + "/" + entry.Name())
		texts[strings.TrimSuffix(entry.Name(), ".txt")] = string(content)
	}
	return texts
}
