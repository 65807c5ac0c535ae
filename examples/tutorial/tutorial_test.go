// Package tutorial_test follows docs/tutorial.md.
package tutorial_test

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// listBlocks returns the contents of the tutorial's fenced blocks in language.
func listBlocks(t *testing.T, language string) (blocks []string) {
	page, err := os.ReadFile("../../docs/tutorial.md")
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("(?s)```"+language+"\n(.*?)```").FindAllStringSubmatch(string(page), -1) {
		blocks = append(blocks, match[1])
	}
	require.NotEmpty(t, blocks)
	return blocks
}

// startDevCluster runs `tagstore dev` on free ports until the test ends, and returns the gRPC address of a node.
func startDevCluster(t *testing.T, binary string) string {
	dev := exec.Command(binary, "dev", "--base-port", "0", "--", "--memory", "512MiB", "--preallocate-memory=false")
	dev.Dir, dev.Stderr = t.TempDir(), t.Output()
	output, err := dev.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.Start())
	t.Cleanup(func() {
		require.NoError(t, dev.Process.Signal(os.Interrupt))
		_, _ = io.Copy(io.Discard, output)
		require.NoError(t, dev.Wait())
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if _, address, exists := strings.Cut(lines.Text(), "gRPC "); exists {
			return address
		}
	}
	t.Fatal("tagstore dev printed no gRPC address")
	return ""
}

// In the expected output, "..." matches any part of a line.
func TestCommandsPrintTheDocumentedOutput(t *testing.T) {
	require.Equal(t, []string{"go build -o bin/tagstore ./cmd/tagstore\nbin/tagstore dev\n"}, listBlocks(t, "sh"))
	binary := clustertest.BuildBinary(t)
	address := startDevCluster(t, binary)
	for _, step := range strings.Split("\n"+strings.Join(listBlocks(t, "console"), ""), "\n$ ")[1:] {
		commandLine, expected, _ := strings.Cut(strings.TrimSpace(step), "\n")
		command := exec.CommandContext(t.Context(), "sh", "-c", strings.Replace(commandLine, "bin/tagstore", `"$0"`, 1), binary)
		command.Dir, command.Env = "../..", append(os.Environ(), "TAGSTORE_ENDPOINTS="+address)
		output, err := command.CombinedOutput()
		require.Regexp(t, "^"+strings.ReplaceAll(regexp.QuoteMeta(expected), `\.\.\.`, ".*")+"\n$", string(output), commandLine)
		require.Equal(t, strings.HasPrefix(expected, "tagstore: "), err != nil, "%s ended with %v", commandLine, err)
	}
}

func TestGoBlocksArePartsOfThePrograms(t *testing.T) {
	paths, err := filepath.Glob("*/main.go")
	require.NoError(t, err)
	var source []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		source = append(source, content...)
	}
	removeTabs := strings.NewReplacer("\t", "").Replace
	for _, block := range listBlocks(t, "go") {
		require.Contains(t, removeTabs(string(source)), removeTabs(block))
	}
}
