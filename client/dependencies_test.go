package client_test

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientPackagesImportNoServerPackage(t *testing.T) {
	const allowedImports = `^(github\.com/wildgate/tagstore/(client|dcb|proto|internal/(contract|decide)|internal/runtime/(compression|cputime|memory|credit|peerhealth|prefetch|tcp))|` +
		`go\.opentelemetry\.io/otel/(attribute|baggage|codes|internal|propagation|semconv|trace)|` +
		`google\.golang\.org|golang\.org/x|github\.com/(planetscale/vtprotobuf|cespare/xxhash|dchest/siphash|klauspost/compress))(/|$)`
	output, err := exec.Command("go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}", "./...").Output()
	require.NoError(t, err)
	importPaths := strings.Fields(string(output))
	require.Contains(t, importPaths, "github.com/wildgate/tagstore/client/decide")
	for _, importPath := range importPaths {
		require.Regexp(t, allowedImports, importPath, "every application would compile this package")
	}
}
