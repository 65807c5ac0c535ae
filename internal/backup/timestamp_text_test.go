package backup

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

func TestExportedTimestampsHaveAFixedLengthAndKeepTheirDigest(t *testing.T) {
	stored := &storedAppend{Position: 1, TimestampUnixMicros: 1709294410_160000, Events: []*tagstorev1.Event{{Type: "T"}}}
	exported, err := appendLines(nil, stored, exportRange{Through: 1})
	require.NoError(t, err)
	require.Contains(t, string(exported), `"timestamp":"2024-03-01T12:00:10.160000Z"`)
	const readLine = `{"position":1,"type":"T","timestamp":"2024-03-01T12:00:10.160000Z"`
	for file, expected := range map[string]string{
		string(exported): "2024-03-01T12:00:10.16Z",
		readLine + `,"nextPosition":1}` + "\n" + readLine + "}": "2024-03-01T12:00:10.16Z",
		readLine + "}": "2024-03-01T12:00:10.160000Z",
	} {
		require.NoError(t, parseLines(strings.NewReader(file), ImportOptions{AllowsPartial: true}, func(parsed parsedAppend) error {
			require.Contains(t, string(encodeOrigin(parsed)), expected)
			return nil
		}))
	}
}
