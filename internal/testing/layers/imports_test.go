package layers

import (
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	moduleDirectory = "../../.."
	importPrefix    = "github.com/wildgate/tagstore/"
)

// allowedImports has the other layers that each layer may import. A layer is a directory without the layers inside it.
// Commands, examples and test tools are in no layer: they may import any, and none imports them.
var allowedImports = map[string][]string{
	"internal/backup":   {"internal/server", "client/projection", "client", "internal/cluster", "internal/storage", "internal/contract", "internal/runtime", "proto", "dcb"},
	"internal/server":   {"internal/decide", "client", "internal/cluster", "internal/storage", "internal/contract", "internal/runtime", "proto", "dcb"},
	"client/decide":     {"internal/decide", "client", "internal/contract", "internal/runtime", "proto", "dcb"},
	"client/projection": {"client", "internal/contract", "internal/runtime", "proto", "dcb"},
	"client":            {"internal/contract", "internal/runtime", "proto", "dcb"},
	"internal/decide":   {"internal/contract", "internal/runtime", "proto", "dcb"},
	"internal/cluster":  {"internal/storage", "internal/contract", "internal/runtime", "proto", "dcb"},
	"internal/storage":  {"internal/runtime", "dcb"},
	"internal/contract": {"internal/runtime", "dcb"},
	"internal/runtime":  {"dcb"},
	"proto":             {"dcb"},
	"dcb":               {},
}

// findLayer returns the innermost layer that contains the package at path, or "".
func findLayer(path string) (found string) {
	for layer := range allowedImports {
		if strings.HasPrefix(path+"/", layer+"/") && len(layer) > len(found) {
			found = layer
		}
	}
	return found
}

// readImports returns the packages of this module that the files in directory import, except those of tests.
func readImports(t *testing.T, directory string) (paths []string) {
	parsed, err := build.ImportDir(filepath.Join(moduleDirectory, directory), 0)
	if _, isEmpty := errors.AsType[*build.NoGoError](err); !isEmpty {
		require.NoError(t, err)
	}
	for _, imported := range parsed.Imports {
		if path, isOwn := strings.CutPrefix(imported, importPrefix); isOwn {
			paths = append(paths, path)
		}
	}
	return paths
}

func TestPackagesImportOnlyLowerLayers(t *testing.T) {
	importCount := 0
	for _, root := range []string{"internal", "client", "proto", "dcb"} {
		require.NoError(t, fs.WalkDir(os.DirFS(moduleDirectory), root, func(directory string, entry fs.DirEntry, err error) error {
			if err != nil || !entry.IsDir() {
				return err
			}
			if directory == "internal/testing" || entry.Name() == "testdata" {
				return fs.SkipDir
			}
			layer := findLayer(directory)
			for _, imported := range readImports(t, directory) {
				// This test tool is inside a layer.
				if directory == "internal/server/api/apitest" && imported == "internal/testing/ports" {
					continue
				}
				importCount++
				target := findLayer(imported)
				assert.True(t, layer != "" && (target == layer || slices.Contains(allowedImports[layer], target)),
					"%s imports %s; expected only packages of its layer %q and of %v", directory, imported, layer, allowedImports[layer])
			}
			return nil
		}))
	}
	require.Positive(t, importCount)
}
