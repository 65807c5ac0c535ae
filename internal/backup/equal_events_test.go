package backup

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

const sharedLine = `{"type":"Sold"}` + "\n"

// Each file has two events that equal the other's, and one of its own.
var (
	firstFile  = strings.Repeat(sharedLine, 2) + `{"type":"First"}`
	secondFile = strings.Repeat(sharedLine, 2) + `{"type":"Second"}`
)

func TestMergedExportKeepsEqualEventsOfAnotherFile(t *testing.T) {
	first, second, third := startStore(t), startStore(t), startStore(t)
	requireImport(t, first, firstFile, ImportOptions{}, Summary{EventCount: 3, Position: 3})
	requireImport(t, second, secondFile, ImportOptions{}, Summary{EventCount: 3, Position: 3})
	exported := exportText(t, second, 0)
	requireRefusedImport(t, first, exported, ImportOptions{}, "line 1: an import of another file")
	requireImport(t, first, exported, ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 3, Position: 6})
	for _, same := range []string{exported, secondFile} {
		requireImport(t, first, same, ImportOptions{}, Summary{SkippedCount: 3, Position: 6})
	}
	merged := exportText(t, first, 0)
	requireImport(t, third, merged, ImportOptions{}, Summary{EventCount: 6, Position: 6})
	requireImport(t, second, merged, ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 3, SkippedCount: 3, Position: 6})
}

func planOnEmptyStore(t *testing.T, store *Store, text string, options ImportOptions) *importPlan {
	file, err := validateFile(t.Context(), strings.NewReader(markEnd(text)), options, store.reportProgress)
	require.NoError(t, err)
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	plan, err := store.planImport(t.Context(), file, state)
	require.NoError(t, err)
	return plan
}

func TestOnlineImportDoesNotSkipEqualEventsOfAConcurrentOne(t *testing.T) {
	for _, action := range []string{"", AppendEqualEvents} {
		store, options := startStore(t), ImportOptions{IsOnline: true, EqualEvents: action}
		otherPlan, samePlan := planOnEmptyStore(t, store, secondFile, options), planOnEmptyStore(t, store, firstFile, options)
		requireImport(t, store, firstFile, options, Summary{EventCount: 3, Position: 3})
		for plan, expected := range map[*importPlan]Summary{otherPlan: {EventCount: 3}, samePlan: {SkippedCount: 3}} {
			summary, err := store.writeLines(t.Context(), plan, 0)
			require.NoError(t, err)
			require.Equal(t, expected, summary)
		}
	}
}

func TestFilesOfOneShapeAreDistinct(t *testing.T) {
	const line = `{"type":"Sold","data":%d}`
	store, appendEqual := startStore(t), ImportOptions{EqualEvents: AppendEqualEvents}
	first, second := formatLines(line, 1, 2), formatLines(line, 1, 1)+formatLines(line, 3, 3)
	concurrentPlan := planOnEmptyStore(t, store, second, onlineImport)
	requireImport(t, store, first, ImportOptions{}, Summary{EventCount: 2, Position: 2})
	_, err := store.writeLines(t.Context(), concurrentPlan, 0)
	require.ErrorIs(t, err, errOtherFile)
	requireRefusedImport(t, store, second, ImportOptions{}, "line 1: an import of another file")
	requireImport(t, store, second, appendEqual, Summary{EventCount: 2, Position: 4})
	requireImport(t, store, formatLines(line, 4, 5), ImportOptions{}, Summary{EventCount: 2, Position: 6})
	for _, same := range []string{first, second, formatLines(line, 4, 5)} {
		requireImport(t, store, same, appendEqual, Summary{SkippedCount: 2, Position: 6})
	}
}

func TestFileDoesNotAdoptTheKeysOfOneThatSkippedLines(t *testing.T) {
	formatPair := func(first, second int) string {
		return formatLines(`{"type":"Sold","data":%d}`, first, first) + formatLines(`{"type":"Sold","data":%d}`, second, second)
	}
	store := startStore(t)
	requireImport(t, store, formatPair(1, 2), ImportOptions{}, Summary{EventCount: 2, Position: 2})
	requireImport(t, store, formatPair(1, 3), skipEqual, Summary{EventCount: 1, SkippedCount: 1, Position: 3})
	requireRefusedImport(t, store, formatPair(4, 3), ImportOptions{}, "line 2: an import of another file")
	requireImport(t, store, formatPair(4, 3), ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 2, Position: 5})
}

func importAsFifthRelease(t *testing.T, store *Store, text string) {
	plan := planOnEmptyStore(t, store, text, onlineImport)
	plan.keyScheme = keyScheme{newAssigner: plan.file.newContentKeyAssigner}
	_, err := store.writeLines(t.Context(), plan, 0)
	require.NoError(t, err)
}

func TestContentKeysOfTheFifthReleaseAreRecognized(t *testing.T) {
	first, second := startStore(t), startStore(t)
	importAsFifthRelease(t, first, firstFile)
	importAsFifthRelease(t, second, secondFile)
	exported := exportText(t, second, 0)
	requireImport(t, first, firstFile, ImportOptions{}, Summary{SkippedCount: 3, Position: 3})
	for _, other := range []string{secondFile, exported} {
		requireRefusedImport(t, first, other, ImportOptions{}, "line 1: an import of another file")
	}
	requireImport(t, first, exported, ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 3, Position: 6})
	for _, same := range []string{exported, secondFile} {
		requireImport(t, first, same, ImportOptions{}, Summary{SkippedCount: 3, Position: 6})
	}
}

func TestLineWithAReceiptLeavesTheOthersCompared(t *testing.T) {
	store := startStore(t)
	requireImport(t, store, firstFile, ImportOptions{}, Summary{EventCount: 3, Position: 3})
	grown, options := `{"type":"New","result":1}`+"\n"+firstFile, ImportOptions{EqualEvents: SkipEqualEvents}
	requireImport(t, store, grown, options, Summary{EventCount: 1, SkippedCount: 3, Position: 4})
	requireImport(t, store, grown, options, Summary{SkippedCount: 4, Position: 4})
}

var skipEqual = ImportOptions{EqualEvents: SkipEqualEvents}

func TestSkipCountsEveryEqualEventOfTheStore(t *testing.T) {
	for name, addTwoEvents := range map[string]func(*testing.T, *Store){
		"Client": func(t *testing.T, store *Store) {
			_, err := store.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold"}, {Type: "Sold"}}})
			require.NoError(t, err)
		},
		"Append": func(t *testing.T, store *Store) {
			requireImport(t, store, sharedLine, ImportOptions{}, Summary{EventCount: 1, Position: 1})
			requireImport(t, store, `{"type":"Sold","position":7}`, ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 1, Position: 2})
		},
		"OnlineAppend": func(t *testing.T, store *Store) {
			requireImport(t, store, sharedLine+sharedLine, ImportOptions{EqualEvents: AppendEqualEvents, IsOnline: true}, Summary{EventCount: 2, Position: 2})
		},
		"LaterContentKeys": func(t *testing.T, store *Store) {
			source := startStore(t)
			requireImport(t, source, strings.Repeat(sharedLine, 4), ImportOptions{}, Summary{EventCount: 4, Position: 4})
			requireImport(t, store, exportText(t, source, 2), ImportOptions{}, Summary{EventCount: 2, Position: 2})
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, lines := startStore(t), strings.Repeat(sharedLine, 3)
			addTwoEvents(t, store)
			requireImport(t, store, lines, skipEqual, Summary{EventCount: 1, SkippedCount: 2, Position: 3})
			requireImport(t, store, lines, skipEqual, Summary{SkippedCount: 3, Position: 3})
		})
	}
}

// The store is as after an interruption of the second import.
func TestSkipMatchesNoLineWithTheEventOfAKeyedOne(t *testing.T) {
	store, keyed := startStore(t), formatLines(keyedLine, 1, 1)
	requireImport(t, store, keyed, skipEqual, Summary{EventCount: 1, Position: 1})
	requireImport(t, store, keyed+sharedLine, skipEqual, Summary{EventCount: 1, SkippedCount: 1, Position: 2})
}

// formatAppend groups lines without a key.
func formatAppend(lines ...string) (text string) {
	for index, line := range lines {
		text += strings.Replace(line, "{", fmt.Sprintf(`{"eventIndex":%d,"eventCount":%d,`, index, len(lines)), 1) + "\n"
	}
	return text
}

func TestEveryEventOfAnAppendWithoutAKeyIsCompared(t *testing.T) {
	const stored, other = `{"type":"Stored"}`, `{"type":"Other"}`
	store := startStore(t)
	requireImport(t, store, stored, ImportOptions{}, Summary{EventCount: 1, Position: 1})
	for _, text := range []string{formatAppend(stored, other), formatAppend(other, stored), formatAppend(stored, stored)} {
		requireRefusedImport(t, store, text, ImportOptions{}, "line 1: an import of another file")
		requireRefusedImport(t, store, text, skipEqual, "line 1: the store has equal events for only 1 of the 2 lines")
	}
	requireImport(t, store, other, ImportOptions{}, Summary{EventCount: 1, Position: 2})
	text := formatAppend(other, stored) + formatAppend(stored, other)
	requireImport(t, store, text, skipEqual, Summary{EventCount: 2, SkippedCount: 2, Position: 4})
	requireImport(t, store, text, skipEqual, Summary{SkippedCount: 4, Position: 4})
}

func TestFilesThatDifferInOneFieldAreDistinct(t *testing.T) {
	store, position := startStore(t), uint64(0)
	for _, field := range []string{
		`"result":1`, `"result":2`, `"result":2,"commandHash":"1"`, `"commandHash":"1"`, `"commandHash":"2"`, `"tags":[]`,
		`"data":1`, `"metadata":{"a":"b"}`, `"quantity":2`, `"tags":["a"]`,
	} {
		text, options := sharedLine+`{"type":"Deposited",`+field+`}`, ImportOptions{EqualEvents: AppendEqualEvents}
		if position > 0 {
			requireRefusedImport(t, store, text, ImportOptions{}, "line 1: an import of another file")
		}
		position += 2
		requireImport(t, store, text, options, Summary{EventCount: 2, Position: position})
		requireImport(t, store, text, options, Summary{SkippedCount: 2, Position: position})
	}
}

func TestFileOfTheFourthReleaseIsDistinctFromOneWithOtherReceipts(t *testing.T) {
	const line = `{"type":"Deposited","result":%d}`
	store, options := startStore(t), ImportOptions{EqualEvents: AppendEqualEvents}
	plan := planOnEmptyStore(t, store, formatLines(line, 1, 1), onlineImport)
	plan.keyScheme = newIndexScheme(plan.file.formatFourthReleaseName())
	_, err := store.writeLines(t.Context(), plan, 0)
	require.NoError(t, err)
	requireImport(t, store, formatLines(line, 1, 1), options, Summary{SkippedCount: 1, Position: 1})
	requireImport(t, store, formatLines(line, 2, 2), options, Summary{EventCount: 1, Position: 2})
	requireImport(t, store, `{"type":"Deposited"}`, options, Summary{EventCount: 1, Position: 3})
}
