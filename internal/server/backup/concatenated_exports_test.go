package backup

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConcatenatedExportsMustNotSkipOrReorderEvents(t *testing.T) {
	source, target := startStore(t), startStore(t)
	var exports [3]string
	for index := range exports {
		appendShowEvents(t, source, 1)
		exports[index] = exportText(t, source, uint64(index))
	}
	for _, lines := range []string{exports[0] + exports[2], exports[1] + exports[0]} {
		_, err := importText(t, target, lines, ImportOptions{})
		require.ErrorContains(t, err, "does not continue the earlier exports of its cluster")
	}
	requireImport(t, target, exports[0]+exports[1]+exports[0]+exports[2], ImportOptions{}, Summary{EventCount: 3, SkippedCount: 1, Position: 3})
	requireImport(t, startStore(t), exports[0]+exports[2], ImportOptions{AllowsPartial: true}, Summary{EventCount: 2, Position: 2})
}
