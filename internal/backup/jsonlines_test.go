package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

func TestInterruptedExportResumesAndImportsExactly(t *testing.T) {
	source, target, path := startStore(t), startStore(t), filepath.Join(t.TempDir(), "events.jsonl")
	appends := populateStore(t, source.Client, 1, 10_000)
	_, err := source.ExportFile(cancelAtProgress(t, source, 2000), path, 0)
	require.ErrorIs(t, err, context.Canceled)
	require.NoFileExists(t, path)
	partial, err := os.ReadFile(path + ".partial")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".partial", append(partial, `{"torn`...), 0o600))

	summary, err := source.ExportFile(t.Context(), path, 0)
	require.NoError(t, err)
	require.GreaterOrEqual(t, summary.SkippedCount, uint64(2000))
	remaining, err := filepath.Glob(path + "*")
	require.NoError(t, err)
	require.Equal(t, []string{path}, remaining)
	_, err = source.ExportFile(t.Context(), path, 0)
	require.ErrorContains(t, err, "already exists")

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = target.ImportLines(t.Context(), bytes.NewReader(content), ImportOptions{KeepsPositions: true})
	require.NoError(t, err)
	requireSameEvents(t, source.Client, target.Client)
	requireSameKeys(t, target.Client, appends)
}

func TestExportRestartsIfThePartialFileIsDamaged(t *testing.T) {
	source, path := startStore(t), filepath.Join(t.TempDir(), "events.jsonl")
	populateStore(t, source.Client, 1, 10_000)
	_, err := source.ExportFile(cancelAtProgress(t, source, 2000), path, 0)
	require.ErrorIs(t, err, context.Canceled)
	partial, err := os.ReadFile(path + ".partial")
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path+".partial", bytes.Replace(partial, []byte("Type"), []byte("Typo"), 1), 0o600))

	_, err = source.ExportFile(t.Context(), path, 0)
	require.NoError(t, err)
	var expected bytes.Buffer
	_, err = source.ExportLines(t.Context(), &expected, 0)
	require.NoError(t, err)
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected.Bytes(), actual))
}

func TestInterruptedImportResumesInOrder(t *testing.T) {
	const lineCount = 30_000
	store := startStore(t)
	var content []byte
	for index := range lineCount {
		content = fmt.Appendf(content, "{\"type\":\"T\",\"data\":%d}\n", index/2)
	}
	_, err := store.ImportLines(cancelAtProgress(t, store, 1), bytes.NewReader(content), ImportOptions{ExpectedEventCount: lineCount})
	require.ErrorIs(t, err, context.Canceled)
	summary, err := store.ImportLines(t.Context(), bytes.NewReader(content), ImportOptions{ExpectedEventCount: lineCount})
	require.NoError(t, err)
	require.Positive(t, summary.SkippedCount)
	events := readEvents(t, store.Client)
	require.Equal(t, lineCount, len(events))
	for index, event := range events {
		require.Equal(t, fmt.Sprint(index/2), string(event.Data))
	}
}

func TestImportIgnoresFileFormatting(t *testing.T) {
	const clean = "{\"type\":\"A\",\"tags\":[\"é😀\ufffd\"]}\n{\"type\":\"B\",\"data\":1,\"isLast\":true}\n"
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	bigEndian, err := unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String(clean)
	require.NoError(t, err)
	store := startStore(t)
	for _, variant := range []string{
		clean, utf16, bigEndian, "\ufeff" + clean, "\ufeff\r\n" + clean, strings.TrimSpace(clean),
		strings.ReplaceAll(clean, "\n", "\r\n"), strings.ReplaceAll(clean, "\n", " \n\n\t\n"),
	} {
		summary, err := store.ImportLines(t.Context(), strings.NewReader(variant), ImportOptions{})
		require.NoError(t, err, "%q", variant)
		require.EqualValues(t, 2, summary.EventCount+summary.SkippedCount, "%q", variant)
		require.EqualValues(t, 2, summary.Position, "%q", variant)
	}
}

func TestImportErrorsNameTheLine(t *testing.T) {
	const firstLines = `{"type":"A","position":1,"timestamp":"2020-01-02T00:00:00Z","idempotencyKey":"k"}` + "\r\n\r\n"
	store := startStore(t)
	for _, test := range []struct{ line, expected string }{
		{`{"type":"A"`, "invalid JSON"},
		{`[{"type":"A"}]`, "found a JSON array"},
		{`{"type":"A","tag":["a"]}`, `unknown field "tag"`},
		{`{"tags":["a"]}`, `type is ""`},
		{`{"type":"A","data":1,"dataBase64":"AA=="}`, "both data and dataBase64"},
		{strings.Repeat(" ", maxLineBytes), "the line exceeds"},
		{`{"type":"A"}`, "position is missing"},
		{`{"type":"A","position":3}`, "position is 3; expected 2"},
		{`{"type":"A","position":2,"timestamp":"2999-01-01T00:00:00Z"}`, `timestamp is "2999`},
		{`{"type":"A","position":2,"timestamp":"2020-01-01T00:00:00Z"}`, `timestamp "2020-01-01T00:00:00Z" precedes`},
		{`{"type":"A","position":2,"timestamp":"2020-01-03T00:00:00Z","idempotencyKey":"k"}`, `timestamp "2020-01-03T00:00:00Z" differs`},
	} {
		_, err := store.ImportLines(t.Context(), strings.NewReader(firstLines+test.line), ImportOptions{KeepsPositions: true, ExpectedEventCount: 2})
		require.ErrorContains(t, err, "line 3: "+test.expected)
	}
	require.Empty(t, readEvents(t, store.Client))
}

func TestExportRefusesToSplitAnAppend(t *testing.T) {
	store := startStore(t)
	content := strings.Repeat(`{"type":"A","idempotencyKey":"k"}`+"\n", 2) + `{"type":"B"}`
	_, err := importText(t, store, content, ImportOptions{})
	require.NoError(t, err)
	_, err = store.ExportLines(t.Context(), io.Discard, 1)
	require.ErrorContains(t, err, "no append starts at position 2")
	summary, err := store.ExportLines(t.Context(), io.Discard, 2)
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 1, Position: 3}, summary)
}
