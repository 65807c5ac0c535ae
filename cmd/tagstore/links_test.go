package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	fencedBlock = regexp.MustCompile("(?s)```.*?```")
	codeSpan    = regexp.MustCompile("`[^`\n]*`")
	// relativeLink captures a path and an anchor. The colon of a URL excludes it.
	relativeLink      = regexp.MustCompile(`\]\(([\w./-]*)(?:#([^\s)]*))?\)`)
	headingLine       = regexp.MustCompile(`(?m)^#+ (.*)$`)
	anchorPunctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return fencedBlock.ReplaceAllString(string(content), "")
}

// listAnchors returns the anchors that GitHub gives to the headings of a Markdown file.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, match := range headingLine.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(anchors, strings.ReplaceAll(anchorPunctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestMarkdownLinksHaveTargets(t *testing.T) {
	const root, journalDirectory = "../..", "../../journal"
	linkCount := 0
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if name := entry.Name(); entry.IsDir() && path != root && (name[0] == '.' || name == "node_modules" || name == "bin" || name == "dist") {
			return filepath.SkipDir
		}
		// npm pack copies a page of the manual to the TypeScript client.
		if filepath.Ext(path) != ".md" || path == root+"/clients/typescript/README.md" {
			return nil
		}
		for _, match := range relativeLink.FindAllStringSubmatch(codeSpan.ReplaceAllString(readProse(t, path), ""), -1) {
			linkCount++
			target, anchor := path, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if _, err := os.Stat(target); assert.NoError(t, err, path) && anchor != "" {
				assert.Contains(t, listAnchors(t, target), anchor, "%s links to %s", path, target)
			}
			if !strings.HasPrefix(path, journalDirectory) {
				assert.False(t, strings.HasPrefix(target, journalDirectory), "%s links to %s, but the release archive has no journal", path, target)
			}
		}
		return nil
	}))
	require.Greater(t, linkCount, 100)
}
