// Package examples_test runs the Go code of the manual.
package examples_test

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"text/template"

	"github.com/stretchr/testify/require"
)

var goBlock = regexp.MustCompile("(?s)```go\n(.*?)```")

// findSnippet returns the first Go block of a page of the manual that contains marker.
func findSnippet(page, marker string) (string, error) {
	content, err := os.ReadFile(filepath.Join("..", "docs", page))
	if err != nil {
		return "", err
	}
	for _, match := range goBlock.FindAllStringSubmatch(string(content), -1) {
		if strings.Contains(match[1], marker) {
			return strings.ReplaceAll(match[1], `"127.0.0.1:7401"`, "address"), nil
		}
	}
	return "", fmt.Errorf("%s has no Go block that contains %q", page, marker)
}

func TestDocumentedSnippetsWork(t *testing.T) {
	const templateName = "snippets_test.go.tmpl"
	parsed, err := template.New(templateName).Delims("«", "»").Funcs(template.FuncMap{"snippet": findSnippet}).ParseFiles("testdata/" + templateName)
	require.NoError(t, err)
	var source strings.Builder
	require.NoError(t, parsed.Execute(&source, nil))

	directory := t.TempDir()
	sourcePath, overlayPath := filepath.Join(directory, "snippets_test.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{"documentation_test.go": sourcePath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(sourcePath, []byte(source.String()), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	// The overlay substitutes the generated tests for this file.
	output, err := exec.CommandContext(t.Context(), "go", "test", "-count=1", "-v", "-run=^TestSnippet|^TestPurchase$", "-overlay", overlayPath, ".").CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "--- PASS: TestSnippet")
}
