// Package golden compares encodings with the files that pin them. See docs/contributing.md.
package golden

import (
	"errors"
	"flag"
	"io"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// ShouldUpdate is the flag -update-golden.
var ShouldUpdate = flag.Bool("update-golden", false, "rewrite the golden files of the highest cluster version, which must be unreleased")

// RequireEqual fails unless encoded, which is in the highest version of its format, is the content of the file at path.
func RequireEqual(t *testing.T, path string, encoded []byte) {
	t.Helper()
	if *ShouldUpdate {
		require.NoError(t, os.WriteFile(path, encoded, 0o600))
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, encoded, "the encoding in %s has changed: gate the change by a new cluster version, or pass -update-golden if this one is unreleased; see docs/contributing.md", path)
}

// ReadFiles returns the path and the content of each file under directory, in a fixed order.
func ReadFiles(t *testing.T, fs vfs.FS, directory string) (content []byte) {
	names, err := fs.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fs.PathJoin(directory, name)
		info, err := fs.Stat(path)
		require.NoError(t, err)
		if info.IsDir() {
			content = append(content, ReadFiles(t, fs, path)...)
			continue
		}
		file, err := fs.Open(path)
		require.NoError(t, err)
		data, err := io.ReadAll(file)
		require.NoError(t, errors.Join(err, file.Close()))
		content = append(append(content, path...), data...)
	}
	return content
}
