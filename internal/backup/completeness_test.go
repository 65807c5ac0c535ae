package backup

import (
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func validateText(t *testing.T, text string, options ImportOptions) error {
	_, err := validateFile(t.Context(), strings.NewReader(text), options, func(uint64, uint64) {})
	return err
}

func TestFileThatIsCutAtALineEndIsRefused(t *testing.T) {
	const (
		exportLine = `{"type":"Sold","position":%d,"export":{"after":0,"through":3}}`
		readLines  = `{"type":"Sold","position":1,"nextPosition":4}` + "\n" + `{"type":"Sold","position":4,"nextPosition":5}` + "\n" + `{"type":"Sold","position":5}` + "\n"
	)
	exported := formatLines(exportLine, 1, 3)
	for _, complete := range []string{
		markEnd(formatLines(`{"type":"Sold","data":%d}`, 1, 3)), markEnd(formatLines(keyedLine, 1, 3)), markEnd(formatLines(timedLine, 1, 3)), readLines, exported,
	} {
		require.NoError(t, validateText(t, complete, ImportOptions{}))
		lines := slices.Collect(strings.Lines(complete))
		for lineCount := 1; lineCount < len(lines); lineCount++ {
			truncated := strings.Join(lines[:lineCount], "")
			require.ErrorContains(t, validateText(t, truncated, ImportOptions{}), "truncated")
			require.Error(t, validateText(t, truncated, ImportOptions{ExpectedEventCount: 3}), truncated)
			require.NoError(t, validateText(t, truncated, ImportOptions{AllowsPartial: true}))
			// Another part does not hide the missing end.
			for _, joined := range []string{truncated + exported, truncated + readLines, readLines + truncated} {
				require.Error(t, validateText(t, joined, ImportOptions{}), joined)
			}
		}
	}
}

func TestFileWithoutAnEndImportsAsItsErrorAdvises(t *testing.T) {
	store, lines := startStore(t), formatLines(`{"type":"Sold","data":%d}`, 1, 2)
	_, err := store.ImportLines(t.Context(), strings.NewReader(lines), ImportOptions{})
	for _, expected := range []string{`"isLast":true`, "--expected-events", "--allow-partial", "nothing was imported"} {
		require.ErrorContains(t, err, expected)
	}
	for _, options := range []ImportOptions{{ExpectedEventCount: 2}, {AllowsPartial: true}} {
		summary, err := store.ImportLines(t.Context(), strings.NewReader(lines), options)
		require.NoError(t, err)
		require.EqualValues(t, 2, summary.Position)
	}
	requireImport(t, store, markEnd(lines), ImportOptions{}, Summary{SkippedCount: 2, Position: 2})
}
