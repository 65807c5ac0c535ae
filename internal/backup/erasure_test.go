package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	"github.com/wildgate/tagstore/internal/testing/residue"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// appendPerson returns an append whose first event and result have the secret.
func appendPerson(t *testing.T, store *Store, tag string) (request dcb.AppendRequest, secret string) {
	secret = residue.NewSecret()
	request = dcb.AppendRequest{IdempotencyKey: tag, Receipt: dcb.Receipt{Result: []byte(secret), CommandHash: 7}, Events: []dcb.Event{
		{Type: "Audited", Data: []byte("kept")}, {Type: "Registered", Tags: []string{tag}, Data: []byte(secret), Metadata: map[string]string{"name": secret}},
	}}
	_, err := store.Client.Append(t.Context(), request)
	require.NoError(t, err)
	return request, secret
}

func eraseTag(t *testing.T, store *Store, tag string) {
	result, err := store.Client.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{tag}}}}, Confirm: true})
	require.NoError(t, err)
	require.EqualValues(t, 1, result.EventCount)
}

func TestNextBackupErasesAndRestoreKeepsTheErasure(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	first, firstSecret := appendPerson(t, source, "person:1")
	_, keptSecret := appendPerson(t, source, "person:2")
	populateStore(t, source.Client, 1, 500)
	// The next run compares the last append with the store's.
	_, lastSecret := appendPerson(t, source, "person:3")
	d := writeTestBackup(t, source, path)
	original, err := os.ReadFile(d.getSegmentPath(d.Segments[0]))
	require.NoError(t, err)
	eraseTag(t, source, "person:1")
	eraseTag(t, source, "person:3")

	// The second run finds the file that a crash during the first would have left.
	for range 2 {
		require.NoError(t, os.WriteFile(d.getSegmentPath(d.Segments[0]), original, 0o600))
		writeTestBackup(t, source, path)
		paths, err := residue.FindSecrets(path)
		require.NoError(t, err)
		require.Contains(t, paths, keptSecret)
		require.NotContains(t, paths, firstSecret)
		require.NotContains(t, paths, lastSecret)
	}

	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	requireSameEvents(t, source.Client, target.Client)
	repeated, err := target.Client.Append(t.Context(), first)
	require.NoError(t, err)
	require.Equal(t, dcb.AppendResult{FirstPosition: 1, LastPosition: 2, Duplicate: true}, repeated)

	for name, changeEvents := range map[string]func(events []dcb.Event){
		"type of the erased event":     func(events []dcb.Event) { events[1].Type = "Refunded" },
		"tags of the erased event":     func(events []dcb.Event) { events[1].Tags = nil },
		"quantity of the erased event": func(events []dcb.Event) { events[1].Quantity = new(int64(-4)) },
		"data of the kept event":       func(events []dcb.Event) { events[0].Data = []byte("other") },
	} {
		changed := first
		changed.Events = slices.Clone(first.Events)
		changeEvents(changed.Events)
		_, err = target.Client.Append(t.Context(), changed)
		require.Error(t, err, name)
		require.Equal(t, dcb.CodeIdempotencyKeyReused, dcb.ConvertError(err).Code, name)
	}
}

func TestRestoreAppliesTheTombstonesOfAnInterruptedBackup(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	appendPerson(t, source, "person:1")
	writeTestBackup(t, source, path)
	eraseTag(t, source, "person:1")
	d, err := source.beginBackup(t.Context(), path)
	require.NoError(t, err)
	require.NoError(t, source.copySegments(t.Context(), d))

	_, err = target.RestoreBackup(t.Context(), path, RestoreOptions{Through: 2})
	require.NoError(t, err)
	require.True(t, readEvents(t, target.Client)[1].Erased)
}

func TestContinuedRestoreKeepsNoErasedData(t *testing.T) {
	source, prepared, successor, path, successorPath := startStore(t), startRestartableNode(t), startStore(t), t.TempDir(), t.TempDir()
	appendPerson(t, source, "person:1")
	appendSale := func() {
		_, err := source.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Sold"}}})
		require.NoError(t, err)
	}
	appendSale()
	writeTestBackup(t, source, path)
	restoreTestBackup(t, prepared.Store, path, RestoreOptions{StaysOffline: true})
	appendSale()
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	// The successor continues although the tombstone is beyond Through, since it has never had the data.
	restoreTestBackup(t, successor, path, RestoreOptions{Through: 3, StaysOffline: true})
	restoreTestBackup(t, successor, path, RestoreOptions{Through: 4})
	writeTestBackup(t, successor, successorPath)

	for _, backupPath := range []string{path, successorPath} {
		_, err := prepared.RestoreBackup(t.Context(), backupPath, RestoreOptions{Through: 4})
		require.ErrorContains(t, err, "the store has the data of position 2, which the backup has erased")
	}
	restoreTestBackup(t, prepared.Store, path, RestoreOptions{})
	require.True(t, readEvents(t, prepared.Client)[1].Erased)
}

func TestBackupErasesWhatARestoredStoreHasErasedWithoutATombstone(t *testing.T) {
	source, successor, target, earlierPath, laterPath := startStore(t), startStore(t), startStore(t), t.TempDir(), t.TempDir()
	_, secret := appendPerson(t, source, "person:1")
	appendShowEvents(t, source, 1)
	writeTestBackup(t, source, earlierPath)
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, laterPath)
	restoreTestBackup(t, successor, laterPath, RestoreOptions{Through: 3})

	writeTestBackup(t, successor, earlierPath)
	paths, err := residue.FindSecrets(earlierPath)
	require.NoError(t, err)
	require.NotContains(t, paths, secret)
	restoreTestBackup(t, target, earlierPath, RestoreOptions{})
	require.Equal(t, readEvents(t, successor.Client), readEvents(t, target.Client))
}

func TestImportErasesOnlyWhereItKeepsPositions(t *testing.T) {
	source := startStore(t)
	_, secret := appendPerson(t, source, "person:1")
	var lines bytes.Buffer
	_, err := source.ExportLines(t.Context(), &lines, 0)
	require.NoError(t, err)
	eraseTag(t, source, "person:1")
	_, err = source.ExportLines(t.Context(), &lines, 2)
	require.NoError(t, err)

	fresh := filepath.Join(t.TempDir(), "export.jsonl")
	_, err = source.ExportFile(t.Context(), fresh, 0)
	require.NoError(t, err)
	freshLines, err := os.ReadFile(fresh)
	require.NoError(t, err)
	require.NotContains(t, string(freshLines), secret)

	for index, file := range [][]byte{lines.Bytes(), freshLines} {
		for _, keepsPositions := range []bool{false, true} {
			t.Run(fmt.Sprint(index, keepsPositions), func(t *testing.T) {
				target := startStore(t)
				_, err := target.ImportLines(t.Context(), bytes.NewReader(file), ImportOptions{KeepsPositions: keepsPositions})
				require.NoError(t, err)
				require.Equal(t, dcb.Event{Type: "Registered", Tags: []string{"person:1"}, Erased: true}, readEvents(t, target.Client)[1].Event)
			})
		}
	}

	// The earlier lines bring nothing back into their source.
	summary, err := source.ImportLines(t.Context(), bytes.NewReader(lines.Bytes()), ImportOptions{KeepsPositions: true})
	require.NoError(t, err)
	require.Zero(t, summary.EventCount)

	other := startStore(t)
	appendPerson(t, other, "person:2")
	_, err = other.ImportLines(t.Context(), bytes.NewReader(freshLines), ImportOptions{})
	require.ErrorContains(t, err, "has a tombstone")
}

const personLine = `{"type":"Registered","tags":["person:1"],"data":"Ada"}`

func TestRepeatedImportAddsNothingAfterAnErasure(t *testing.T) {
	source, restored, path := startStore(t), startStore(t), t.TempDir()
	requireImport(t, source, personLine, ImportOptions{}, Summary{EventCount: 1, Position: 1})
	eraseTag(t, source, "person:1")
	writeTestBackup(t, source, path)
	_, err := restored.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	for _, action := range []string{"", SkipEqualEvents, AppendEqualEvents} {
		requireImport(t, source, personLine, ImportOptions{EqualEvents: action}, Summary{SkippedCount: 1, Position: 2})
		// The restored store cannot tell the erased line from a new one.
		requireRefusedImport(t, restored, personLine, ImportOptions{EqualEvents: action}, erasedLineError)
	}
}

const erasedLineError = "the store has an erased event"

func TestRepeatedSkipDoesNotBringAClientsErasedEventBack(t *testing.T) {
	store := startStore(t)
	_, err := store.Client.Append(t.Context(), dcb.AppendRequest{Events: []dcb.Event{{Type: "Registered", Tags: []string{"person:1"}, Data: []byte(`"Ada"`)}}})
	require.NoError(t, err)
	requireImport(t, store, personLine, skipEqual, Summary{SkippedCount: 1, Position: 1})
	eraseTag(t, store, "person:1")
	requireRefusedImport(t, store, personLine, skipEqual, erasedLineError)
}

func TestFileOfTheFifthReleaseAddsNothingAfterItsFirstLineIsErased(t *testing.T) {
	store, lines := startStore(t), personLine+"\n"+sharedLine
	importAsFifthRelease(t, store, lines)
	eraseTag(t, store, "person:1")
	for _, action := range []string{"", SkipEqualEvents, AppendEqualEvents} {
		requireImport(t, store, lines, ImportOptions{EqualEvents: action}, Summary{SkippedCount: 2, Position: 3})
	}
}

func TestDerivedKeyConfirmsNoGuessOfErasedData(t *testing.T) {
	const lines = `{"type":"Registered","tags":["person:1"],"data":%[1]q,"metadata":{"name":%[1]q},"result":%[1]q}` + "\n" + `{"type":"Sold"}`
	store := startStore(t)
	listKeys := func(name string) (keys []string) {
		file, err := validateFile(t.Context(), strings.NewReader(markEnd(fmt.Sprintf(lines, name))), ImportOptions{}, store.reportProgress)
		require.NoError(t, err)
		plan, err := store.planImport(t.Context(), file, &tagstorev1.RestoreState{})
		require.NoError(t, err)
		require.NoError(t, plan.visitNewAppends(func(parsed parsedAppend) error {
			keys = append(keys, fmt.Sprint(parsed.IdempotencyKey, parsed.CommandHash))
			return nil
		}))
		return keys
	}
	require.Len(t, listKeys("Ada"), 2)
	require.Equal(t, listKeys("Ada"), listKeys("Eve"))
}

func TestReleasedDerivedKeyConfirmsNoGuessOfErasedData(t *testing.T) {
	store := startStore(t)
	importAsFifthRelease(t, store, personLine)
	original, err := store.readAppendAt(t.Context(), 1)
	require.NoError(t, err)
	eraseTag(t, store, "person:1")
	if strings.Contains(exportText(t, store, 0), original.IdempotencyKey) {
		err = errors.New("the export has the key that a guess derives")
	}
	knownbug.Expect(t, "the export has the key", err)
}

func TestEditedFileDoesNotBringAnErasedLineBack(t *testing.T) {
	store, sameShape := startStore(t), strings.Replace(personLine, "Ada", "Eve", 1)
	requireImport(t, store, personLine, ImportOptions{}, Summary{EventCount: 1, Position: 1})
	eraseTag(t, store, "person:1")
	for _, options := range []ImportOptions{{}, skipEqual} {
		requireRefusedImport(t, store, sharedLine+personLine, options, "line 2: "+erasedLineError)
		requireRefusedImport(t, store, sameShape, options, "line 1: "+erasedLineError)
	}
	requireImport(t, store, sameShape, ImportOptions{EqualEvents: AppendEqualEvents}, Summary{EventCount: 1, Position: 3})
	requireImport(t, store, sameShape, ImportOptions{}, Summary{SkippedCount: 1, Position: 3})
}

// Data formats 1 to 5 admit any type.
func TestOrdinaryEventOfTheErasureTypeErasesNothing(t *testing.T) {
	source, target, path := startStore(t), startStore(t), t.TempDir()
	lines := personLine + `
{"type":"tagstore:Erasure","data":{"position":1,"type":"Registered"}}
{"type":"tagstore:Erasure","data":"text","quantity":0}`
	requireImport(t, source, lines, ImportOptions{}, Summary{EventCount: 3, Position: 3})
	writeTestBackup(t, source, path)
	_, err := target.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	require.Equal(t, readEvents(t, source.Client), readEvents(t, target.Client))
	require.False(t, readEvents(t, target.Client)[0].Erased)
}

func TestLaterEventOfAnAppendIsComparedWithErasedOnes(t *testing.T) {
	source, restored, path := startStore(t), startStore(t), t.TempDir()
	text := formatAppend(`{"type":"Audited"}`, personLine)
	requireImport(t, source, text, ImportOptions{}, Summary{EventCount: 2, Position: 2})
	eraseTag(t, source, "person:1")
	requireRefusedImport(t, source, formatAppend(`{"type":"Other"}`, personLine), ImportOptions{}, erasedLineError)
	writeTestBackup(t, source, path)
	_, err := restored.RestoreBackup(t.Context(), path, RestoreOptions{})
	require.NoError(t, err)
	requireRefusedImport(t, restored, strings.Replace(text, "Ada", "Eve", 1), ImportOptions{EqualEvents: AppendEqualEvents}, erasedLineError)
}

// Without keys each line is an append, so the erased event is no longer the second of its own.
func TestImportedTombstoneErasesAnEventOfAnotherGrouping(t *testing.T) {
	const prefix = `"timestamp":"2026-01-01T00:00:00Z","historyId":"0123456789abcdef",`
	const tombstone = `{` + prefix + `"position":3,"type":"tagstore:Erasure","tags":["person:1"],"quantity":0,"data":{"position":%d,"type":"Registered","indexInAppend":%d}}`
	secret, keepPositions := residue.NewSecret(), ImportOptions{KeepsPositions: true}
	first, second := `{`+prefix+`"position":1,"type":"Audited","result":1}`, `{`+prefix+`"position":2,"type":"Registered","tags":["person:1"],"data":"`+secret+`"}`
	single, grouped := first+"\n"+second+"\n", formatAppend(first, second)
	for name, test := range map[string]struct {
		files         []string
		options       ImportOptions
		expectedIndex uint32
	}{
		"Split":            {[]string{single + fmt.Sprintf(tombstone, 2, 1)}, keepPositions, 0},
		"Joined":           {[]string{grouped + fmt.Sprintf(tombstone, 2, 0)}, keepPositions, 1},
		"SplitInTheStore":  {[]string{single, fmt.Sprintf(tombstone, 2, 1)}, keepPositions, 0},
		"JoinedInTheStore": {[]string{grouped, fmt.Sprintf(tombstone, 2, 0)}, keepPositions, 1},
		"WithoutTheFlag":   {[]string{single + fmt.Sprintf(tombstone, 2, 1)}, ImportOptions{}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			store := startStore(t)
			for _, text := range slices.Repeat(test.files, 2) {
				_, err := importText(t, store, text, test.options)
				require.NoError(t, err)
			}
			events := readEvents(t, store.Client)
			require.Len(t, events, 3)
			erasure, _ := events[2].GetErasure()
			require.Equal(t, dcb.Erasure{Position: 2, Type: "Registered", IndexInAppend: test.expectedIndex}, erasure)
			require.Equal(t, erasure.IndexInAppend, events[1].IndexInAppend)
			require.True(t, events[1].Erased)
			require.Equal(t, test.expectedIndex == 0, len(listAppends(t, store)[0].Result) > 0, "only the append of the erased event loses its result")
		})
	}
	requireRefusedImport(t, startStore(t), single+fmt.Sprintf(tombstone, 4, 0), keepPositions, "line 3: the append has a tombstone for position 4")
}

func TestResumedExportHasNoErasedData(t *testing.T) {
	source := startStore(t)
	source.checkpointBytes = 1
	appendPerson(t, source, "person:1")
	eraseTag(t, source, "person:1")
	_, secret := appendPerson(t, source, "person:2")
	populateStore(t, source.Client, 1, 200)
	appendPerson(t, source, "person:3")
	// The first page has person 2. Neither the earlier tombstone nor that of person 3 concerns its lines.
	for _, tag := range []string{"person:3", "person:2"} {
		path := filepath.Join(t.TempDir(), "events.jsonl")
		_, err := source.ExportFile(cancelAtProgress(t, source, 1), path, 0)
		require.ErrorIs(t, err, context.Canceled)
		eraseTag(t, source, tag)
		summary, err := source.ExportFile(t.Context(), path, 0)
		require.NoError(t, err)
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, tag == "person:3", bytes.Contains(content, []byte(secret)))
		require.Equal(t, tag == "person:3", summary.SkippedCount > 0)
	}
}
