package yamlfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEverySyntaxErrorNamesItsLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "settings.yaml")
	for content, expected := range map[string]string{"```yaml\na: 1\n```\n": "line 1:", "a: 1\n```\n": "line 2:", "a: 1\nb: 2\nc: \x01\nd: 4\n": "line 3:", "a: 1\nb: \xff": "line 2:"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		_, err := Read(path)
		require.ErrorContains(t, err, expected, "%q", content)
	}
}
