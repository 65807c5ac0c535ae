package backup

import (
	"bytes"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

// keyedLines has appends of 3, 1 and 2 events.
const keyedLines = `{"type":"A","idempotencyKey":"a","tags":["😀"]}
{"type":"A","idempotencyKey":"a","data":{"nested":{}}}
{"type":"A","idempotencyKey":"a"}
{"type":"B","idempotencyKey":"b"}
{"type":"C","idempotencyKey":"c"}
{"type":"C","idempotencyKey":"c"}
`

func exportKeyedLines(t *testing.T) string {
	store := startStore(t)
	_, err := importText(t, store, keyedLines, ImportOptions{})
	require.NoError(t, err)
	var exported bytes.Buffer
	_, err = store.ExportLines(t.Context(), &exported, 0)
	require.NoError(t, err)
	return exported.String()
}

func encodeUTF16(t *testing.T, text string) string {
	encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	return encoded
}

func TestDamagedExportNeverYieldsPartOfAnAppend(t *testing.T) {
	exported := exportKeyedLines(t)
	var damaged []string
	for _, content := range []string{exported, encodeUTF16(t, exported)} {
		for offset := range len(content) {
			damaged = append(damaged, content[:offset], content[offset:])
		}
	}
	lines := slices.Collect(strings.Lines(exported))
	for index, line := range lines {
		before, after := strings.Join(lines[:index], ""), strings.Join(lines[index+1:], "")
		damaged = append(damaged, before+after, before+line+line+after)
	}
	expectedCounts, appendCount := map[string]int{"a": 3, "b": 1, "c": 2}, 0
	for _, content := range damaged {
		// Only the appends that the parser yields matter, whether or not it fails later.
		_ = parseLines(strings.NewReader(content), ImportOptions{AllowsPartial: true}, func(stored parsedAppend) error {
			require.Len(t, stored.Events, expectedCounts[stored.IdempotencyKey], "%q", content)
			appendCount++
			return nil
		})
	}
	require.Positive(t, appendCount)

	store := startStore(t)
	_, err := store.ImportLines(t.Context(), strings.NewReader(strings.Join(lines[:5], "")), ImportOptions{})
	require.ErrorContains(t, err, "line 5: the file ends after 1 of the 2 events")
	require.Empty(t, readEvents(t, store.Client))
}

func TestExportWithoutEventCountsImports(t *testing.T) {
	exported := exportKeyedLines(t)
	earlierFormat := regexp.MustCompile(`"eventIndex":\d,"eventCount":\d,"export":{.*?},`).ReplaceAllString(exported, "")
	require.NotContains(t, earlierFormat, "eventCount")
	store := startStore(t)
	lines := slices.Collect(strings.Lines(earlierFormat))
	_, err := store.ImportLines(t.Context(), strings.NewReader(lines[0]+lines[2]), ImportOptions{ExpectedEventCount: 2})
	require.ErrorContains(t, err, "line 2: position is 3; expected 2")

	_, err = store.ImportLines(t.Context(), strings.NewReader(earlierFormat), ImportOptions{KeepsPositions: true, ExpectedEventCount: 6})
	require.NoError(t, err)
	summary, err := store.ImportLines(t.Context(), strings.NewReader(exported+earlierFormat), ImportOptions{ExpectedEventCount: 12})
	require.NoError(t, err)
	require.Equal(t, Summary{SkippedCount: 12, Position: 6}, summary)
}

func TestTruncatedExportOfAnEarlierReleaseIsRefused(t *testing.T) {
	exported, store := exportKeyedLines(t), startStore(t)
	for _, newerFields := range []string{`"export":{.*?},`, `"eventIndex":\d,"eventCount":\d,"export":{.*?},`} {
		lines := slices.Collect(strings.Lines(regexp.MustCompile(newerFields).ReplaceAllString(exported, "")))
		for lineCount := 1; lineCount <= len(lines); lineCount++ {
			_, err := store.ImportLines(t.Context(), strings.NewReader(strings.Join(lines[:lineCount], "")), ImportOptions{})
			require.Regexp(t, `pass --expected-events N|the file ends after \d of`, err)
		}
		for _, part := range [][]string{lines[:3], lines[3:]} {
			_, err := store.ImportLines(t.Context(), strings.NewReader(strings.Join(part, "")), ImportOptions{ExpectedEventCount: 6})
			require.ErrorContains(t, err, "the file has 3 events; expected 6")
		}
	}
	require.Empty(t, readEvents(t, store.Client))

	const readOutput = `{"position":4,"timestamp":"2020-01-01T00:00:00Z","type":"A"}`
	_, err := importText(t, store, readOutput, ImportOptions{})
	require.NoError(t, err)
	_, err = store.ImportLines(t.Context(), strings.NewReader(`{"idempotencyKey":"k",`+readOutput[1:]), ImportOptions{AllowsPartial: true})
	require.NoError(t, err)
	require.Len(t, readEvents(t, store.Client), 2)
}

func TestImportWritesNothingUnlessEveryLineCanCommit(t *testing.T) {
	store := startStore(t)
	_, err := importText(t, store, keyedLines, ImportOptions{})
	require.NoError(t, err)
	const first = `{"type":"New","idempotencyKey":"new"}` + "\n"
	utf16 := encodeUTF16(t, first+`{"type":"😀"}`)
	for content, expected := range map[string]string{
		first + `{"type":"B"}` + "\n" + `{"type":"C","idempotencyKey":"new"}`:              `line 3: idempotencyKey "new" belongs to another append at line 1`,
		first + `{"type":"B"}` + "\n" + `{"type":"New","idempotencyKey":"new","result":1}`: `line 3: idempotencyKey "new" belongs to another append`,
		first + `{"type":"Other","idempotencyKey":"b"}`:                                    "line 2: idempotency_key_reused",
		first + "{\"type\":\"caf\xe9\"}":                                                   "line 2: the line is neither valid UTF-8",
		first + `{"type":"\ud83d"}`:                                                        "line 2: invalid JSON",
		strings.Replace(utf16, "\x00\xde", "", 1):                                          "line 2: the line is neither valid",
		strings.Replace(utf16, "\x3d\xd8", "", 1):                                          "line 2: the line is neither valid",
		utf16 + "\n": "line 2: the line is neither valid",
	} {
		_, err := importText(t, store, content, ImportOptions{})
		require.ErrorContains(t, err, expected, "%q", content)
	}
	events := readEvents(t, store.Client)
	require.Len(t, events, 6)

	timestamp := `"timestamp":"` + events[5].Timestamp.UTC().Format("2006-01-02T15:04:05.999999Z") + `"`
	movedKey := `{"type":"New","position":7,` + timestamp + "}\n" + `{"type":"B","idempotencyKey":"b","position":8,` + timestamp + "}"
	_, err = store.ImportLines(t.Context(), strings.NewReader(movedKey), ImportOptions{KeepsPositions: true, ExpectedEventCount: 2})
	require.ErrorContains(t, err, `line 2: the store has idempotencyKey "b" at position 4; expected position 8`)

	summary, err := importText(t, store, keyedLines+first, ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 1, SkippedCount: 6, Position: 7}, summary)
}
