package backup

import (
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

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

func TestOnlineImportComparesTheEventsOfAConcurrentOne(t *testing.T) {
	const receiptLine = `{"type":"Sold","result":%d}`
	for name, test := range map[string]struct {
		first, second, action string
		expected              Summary
		expectedError         string
	}{
		"Refuse":       {firstFile, secondFile, "", Summary{Position: 3}, "line 1: an import of another file"},
		"Skip":         {firstFile, secondFile, SkipEqualEvents, Summary{EventCount: 1, SkippedCount: 2, Position: 4}, ""},
		"Append":       {firstFile, secondFile, AppendEqualEvents, Summary{EventCount: 3, Position: 6}, ""},
		"SameFile":     {firstFile, firstFile, "", Summary{SkippedCount: 3, Position: 3}, ""},
		"OtherEvents":  {firstFile, `{"type":"Second"}`, "", Summary{EventCount: 1, Position: 4}, ""},
		"OtherData":    {`{"type":"Sold","data":1}`, `{"type":"Sold","data":2}`, "", Summary{EventCount: 1, Position: 2}, ""},
		"OtherReceipt": {formatLines(receiptLine, 1, 1), formatLines(receiptLine, 2, 2), AppendEqualEvents, Summary{EventCount: 1, Position: 2}, ""},
	} {
		for _, isOnline := range []bool{true, false} {
			t.Run(fmt.Sprint(name, isOnline), func(t *testing.T) {
				store := startStore(t)
				// The first import runs after the second has read the store, when that one starts its plan.
				input := &interruptedInput{ReadSeeker: strings.NewReader(markEnd(test.second)), passNumber: 2, interrupt: func() {
					_, err := importText(t, &Store{Client: store.Client}, test.first, ImportOptions{IsOnline: isOnline, EqualEvents: test.action})
					require.NoError(t, err)
				}}
				summary, err := store.ImportLines(t.Context(), input, ImportOptions{IsOnline: true, EqualEvents: test.action})
				if test.expectedError == "" {
					require.NoError(t, err)
					require.Equal(t, test.expected, summary)
				} else {
					require.ErrorContains(t, err, test.expectedError)
				}
				require.Len(t, readEvents(t, store.Client), int(test.expected.Position))
			})
		}
	}
}

func TestOnlineImportComparesTheEventsOfAnOfflineOneThatEndsDuringItsPlan(t *testing.T) {
	store, isPaused, resume := startStore(t), make(chan struct{}), make(chan struct{})
	offlineResult := make(chan error, 1)
	// The third pass of the offline import writes, after it has closed the store.
	offlineInput := &interruptedInput{ReadSeeker: strings.NewReader(markEnd(firstFile)), passNumber: 3, interrupt: func() {
		close(isPaused)
		<-resume
	}}
	go func() {
		_, err := (&Store{Client: store.Client}).ImportLines(t.Context(), offlineInput, ImportOptions{})
		offlineResult <- err
	}()
	<-isPaused
	state, err := store.GetRestoreState(t.Context())
	require.NoError(t, err)
	require.NotZero(t, state.SourceId)
	input := &interruptedInput{ReadSeeker: strings.NewReader(markEnd(secondFile)), passNumber: 2, interrupt: func() {
		close(resume)
		require.NoError(t, <-offlineResult)
	}}
	summary, err := store.ImportLines(t.Context(), input, ImportOptions{IsOnline: true, EqualEvents: SkipEqualEvents})
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 1, SkippedCount: 2, Position: 4}, summary)
}

func TestSkipMatchesAStoredEventWithOnlyOneLine(t *testing.T) {
	const line = `{"type":"Sold","data":%d}`
	store, options := startStore(t), ImportOptions{EqualEvents: SkipEqualEvents}
	for _, step := range []struct {
		data         []int
		expectedHead uint64
	}{{[]int{1}, 1}, {[]int{1, 2}, 2}, {[]int{2, 2}, 3}, {[]int{2, 2}, 3}} {
		var lines []string
		for _, data := range step.data {
			lines = append(lines, fmt.Sprintf(line, data))
		}
		summary, err := importText(t, store, strings.Join(lines, "\n"), options)
		require.NoError(t, err)
		require.Equal(t, step.expectedHead, summary.Position, "data %v", step.data)
	}
}

func TestImportResumesAfterAnErasedLine(t *testing.T) {
	store := startStore(t)
	lines := markEnd(`{"type":"Sold","erased":true}` + "\n" + `{"type":"Sold","data":1}`)
	// The store then has what an interrupted import leaves: the first line, under the key that the file derives.
	complete := startStore(t)
	_, err := complete.ImportLines(t.Context(), strings.NewReader(lines), ImportOptions{})
	require.NoError(t, err)
	first, err := complete.readAppendAt(t.Context(), 1)
	require.NoError(t, err)
	first.Position, first.TimestampUnixMicros = 0, 0
	_, err = store.writeAppends(t.Context(), writeFence{}, 1, func(emit func(*storedAppend) error) error { return emit(first) })
	require.NoError(t, err)

	summary, err := store.ImportLines(t.Context(), strings.NewReader(lines), ImportOptions{})
	require.NoError(t, err)
	require.Equal(t, Summary{EventCount: 1, SkippedCount: 1, Position: 2}, summary)
}

// interruptedInput calls interrupt before the pass with passNumber, from 1.
type interruptedInput struct {
	io.ReadSeeker
	passNumber int
	interrupt  func()
}

func (i *interruptedInput) Seek(offset int64, whence int) (int64, error) {
	if whence == io.SeekStart {
		if i.passNumber--; i.passNumber == 0 {
			i.interrupt()
		}
	}
	return i.ReadSeeker.Seek(offset, whence)
}

func TestConcurrentOnlineImportsStoreEachEventOnce(t *testing.T) {
	const line, importCount, lineCount = `{"type":"Sold","data":%d}`, 4, 2000
	store := startStore(t)
	var imports errgroup.Group
	for number := range importCount {
		imports.Go(func() error {
			first := 1 + number*lineCount/2
			_, err := importText(t, &Store{Client: store.Client}, formatLines(line, first, first+lineCount-1), ImportOptions{IsOnline: true, EqualEvents: SkipEqualEvents})
			return err
		})
	}
	require.NoError(t, imports.Wait())
	events, isStored := readEvents(t, store.Client), map[string]bool{}
	for _, event := range events {
		isStored[string(event.Data)] = true
	}
	require.Equal(t, [2]int{(importCount + 1) * lineCount / 2, len(events)}, [2]int{len(isStored), len(isStored)})
}

func TestPlanIsFencedAfterTheLeaderHasChanged(t *testing.T) {
	store := startRestartableNode(t)
	plan := planOnEmptyStore(t, store.Store, secondFile, onlineImport)
	requireImport(t, store.Store, firstFile, onlineImport, Summary{EventCount: 3, Position: 3})
	require.NoError(t, store.running.Stop())
	store.startNode()
	_, err := store.writeOnline(t.Context(), plan)
	require.ErrorIs(t, err, errOutdatedPlan)
}

func TestFilesOfOneShapeAreDistinct(t *testing.T) {
	const line = `{"type":"Sold","data":%d}`
	store, appendEqual := startStore(t), ImportOptions{EqualEvents: AppendEqualEvents}
	first, second := formatLines(line, 1, 2), formatLines(line, 1, 1)+formatLines(line, 3, 3)
	concurrentPlan := planOnEmptyStore(t, store, second, onlineImport)
	requireImport(t, store, first, ImportOptions{}, Summary{EventCount: 2, Position: 2})
	_, err := store.writeLines(t.Context(), concurrentPlan, writeFence{})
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
	_, err := store.writeLines(t.Context(), plan, writeFence{})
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
	_, err := store.writeLines(t.Context(), plan, writeFence{})
	require.NoError(t, err)
	requireImport(t, store, formatLines(line, 1, 1), options, Summary{SkippedCount: 1, Position: 1})
	requireImport(t, store, formatLines(line, 2, 2), options, Summary{EventCount: 1, Position: 2})
	requireImport(t, store, `{"type":"Deposited"}`, options, Summary{EventCount: 1, Position: 3})
}
