package main

import (
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
	"github.com/wildgate/tagstore/tagstoretest"
)

var (
	// With -z, strace prints a call once it has succeeded. It breaks the line if another thread's call has begun meanwhile.
	lineBreakPattern  = regexp.MustCompile(` <unfinished \.\.\.>\n(\d+ +<\.\.\. \w+ resumed>)?`)
	tracedCallPattern = regexp.MustCompile(`(?m)^\d+ +(\w+)\((.*)\) += `)
	quotedPathPattern = regexp.MustCompile(`"([^"]*)"`)
	// With -y, a descriptor is followed by its path.
	descriptorPathPattern = regexp.MustCompile(`^\d+<([^>]*)>`)
)

// findUnsyncedPaths replays trace. It returns the paths under root whose name or content a power loss could undo, and the number of new names.
func findUnsyncedPaths(trace, root string) (paths []string, nameCount int) {
	unsyncedNames, unsyncedContents := map[string]bool{}, map[string]bool{}
	for _, call := range tracedCallPattern.FindAllStringSubmatch(lineBreakPattern.ReplaceAllString(trace, ""), -1) {
		name, arguments := call[1], call[2]
		var path string
		if descriptor := descriptorPathPattern.FindStringSubmatch(arguments); descriptor != nil {
			path = descriptor[1]
		} else if quoted := quotedPathPattern.FindAllStringSubmatch(arguments, -1); quoted != nil {
			path = filepath.Clean(quoted[len(quoted)-1][1])
			if strings.HasPrefix(name, "rename") && unsyncedContents[quoted[0][1]] {
				unsyncedContents[path] = true
			}
		}
		switch {
		case !strings.HasPrefix(path, root):
		case name == "fsync":
			delete(unsyncedContents, path)
			maps.DeleteFunc(unsyncedNames, func(entry string, _ bool) bool { return filepath.Dir(entry) == path })
		case name == "write":
			unsyncedContents[path] = true
		case name != "openat" || strings.Contains(arguments, "O_CREAT"):
			unsyncedNames[path] = true
			nameCount++
		}
	}
	maps.Copy(unsyncedNames, unsyncedContents)
	return slices.Sorted(maps.Keys(unsyncedNames)), nameCount
}

func TestCommandsSyncEverythingThatTheyCreate(t *testing.T) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("strace is not installed")
	}
	root, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	store, tracePath := tagstoretest.Start(t).Client, filepath.Join(t.TempDir(), "trace")
	_, err = store.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold"}}})
	require.NoError(t, err)
	outputDirectory, endpoints := "--output-dir="+root+"/new/nested/certs", "--endpoints="+store.Gateways()[0]
	for _, arguments := range [][]string{
		{"certs", outputDirectory, "first"},
		{"certs", outputDirectory, "second"},
		{"certs", outputDirectory, "--rotate-authority"},
		{"certs", outputDirectory, "--renew"},
		{"certs", outputDirectory, "--retire-authority"},
		{"backup", endpoints, root + "/other/nested/backup/"},
		{"export", endpoints, root + "/events.jsonl"},
	} {
		straceArguments := []string{"-fyz", "-o", tracePath, "-e", "trace=/^(openat|mkdirat|renameat2?|write|fsync)$", clustertest.BuildBinary(t)}
		output, err := exec.CommandContext(t.Context(), "strace", append(straceArguments, arguments...)...).CombinedOutput()
		require.NoError(t, err, "%s", output)
		trace, err := os.ReadFile(tracePath)
		require.NoError(t, err)
		paths, nameCount := findUnsyncedPaths(string(trace), root)
		require.Positive(t, nameCount, arguments)
		require.Empty(t, paths, "%s:\n%s", arguments, trace)
	}
}
