package backup

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// writeEarlierBackup returns a backup of the fifth release. Its second event looks like the tombstone of the first.
func writeEarlierBackup(t *testing.T) *directory {
	registered, ordinary := newStoredAppend(1, "key-1", "Registered"), newStoredAppend(2, "key-2", dcb.ErasureType)
	registered.Events[0].Data, registered.Events[0].Tags = []byte(`"Ada"`), []string{"person:1"}
	ordinary.Events[0].Data, ordinary.Events[0].Quantity, ordinary.Events[0].Tags = []byte(`{"position":1,"type":"Registered"}`), new(int64), []string{"person:1"}
	d, err := openBackup(writeBackupOf(t, []*storedAppend{registered, ordinary}), 0)
	require.NoError(t, err)
	d.Segments[0].LastTombstone = 0
	require.NoError(t, d.writeManifest())
	return d
}

// requireNoErasure checks each kind of read that a storage node answers in its own way.
func requireNoErasure(t *testing.T, store *Store) {
	t.Helper()
	byTag := dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"person:1"}}}}
	for _, request := range []dcb.ReadRequest{{}, {Limit: 2}, {Query: byTag}, {Group: &dcb.Group{TagPrefix: "person:", MemberCount: 1}}} {
		page, err := store.Client.Read(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, page.Events, 2)
		require.Equal(t, `"Ada"`, string(page.Events[0].Data))
		require.True(t, page.Events[1].Ordinary && byTag.Matches(&page.Events[1].Event), "request %+v", request)
	}
}

func TestEarlierEventOfTheErasureTypeErasesNothingInAnyCopy(t *testing.T) {
	store, path := startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{}), t.TempDir()
	requireNoErasure(t, store)
	require.Zero(t, writeTestBackup(t, store, path).Segments[0].LastTombstone)
	requireNoErasure(t, startRestoredStore(t, path, RestoreOptions{}))

	// The tombstones of both events are no ordinary events, and the erased one stays one.
	_, err := store.Client.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"person:1"}}}}, Confirm: true})
	require.NoError(t, err)
	writeTestBackup(t, store, path)
	for _, checked := range []*Store{store, startRestoredStore(t, path, RestoreOptions{})} {
		page, err := checked.Client.Read(t.Context(), dcb.ReadRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"person:1"}}}, IncludesErasures: true}})
		require.NoError(t, err)
		var states []string
		for _, event := range page.Events {
			states = append(states, fmt.Sprint(event.Erased, event.Ordinary, event.IsTombstone()))
		}
		require.Equal(t, []string{"true false false", "true true false", "false false true", "false false true"}, states)
	}
}

// The sixth release lists the event as a tombstone when it replaces the segment for another erasure.
func TestRestoreErasesNothingThatTheBackupHasKeptBesideItsTombstone(t *testing.T) {
	d := writeEarlierBackup(t)
	d.Segments[0].LastTombstone, d.ErasedThrough = 2, 2
	require.NoError(t, d.writeManifest())
	requireNoErasure(t, startRestoredStore(t, d.path, RestoreOptions{}))
	continued := startRestoredStore(t, d.path, RestoreOptions{Through: 1, StaysOffline: true})
	restoreTestBackup(t, continued, d.path, RestoreOptions{})
	requireNoErasure(t, continued)
}

func TestNextBackupBringsBackWhatTheSixthReleaseHasErasedByMistake(t *testing.T) {
	store := startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{})
	appends := listAppends(t, store)
	erasePositions(appends[0], []uint64{1})
	appends[1].Events[0].Ordinary = false
	d, err := openBackup(writeBackupOf(t, appends), 0)
	require.NoError(t, err)
	d.ErasedThrough = 2
	require.NoError(t, d.writeManifest())

	repaired := writeTestBackup(t, store, d.path)
	requireNoErasure(t, startRestoredStore(t, d.path, RestoreOptions{}))
	require.Equal(t, repaired.Segments, writeTestBackup(t, store, d.path).Segments)
}

func TestNextBackupBringsBackAMistakenErasureWhoseOrdinaryEventIsErased(t *testing.T) {
	// The store has erased the ordinary event, or only the backup has, as for one that names itself.
	for _, isErasedInStore := range []bool{true, false} {
		earlier := writeEarlierBackup(t)
		appends := listAppends(t, startRestoredStore(t, earlier.path, RestoreOptions{}))
		appends[1].Events[0].Tags = []string{"note"}
		store := startRestoredStore(t, writeBackupOf(t, appends), RestoreOptions{})
		if isErasedInStore {
			_, err := store.Client.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Tags: []string{"note"}}}}, Confirm: true})
			require.NoError(t, err)
		}
		appends = listAppends(t, store)
		for _, stored := range appends {
			erasePositions(stored, []uint64{1, 2})
			stored.Events[0].Ordinary = false
		}
		d := writeTestBackup(t, store, t.TempDir())
		writer, err := d.createSegment(segment{Revision: 2})
		require.NoError(t, errors.Join(err, writer.writeAppends(appends), writer.finishFile()))
		d.Segments, d.ErasedThrough, d.ConfirmedThrough = []segment{writer.segment}, d.Position, 0
		require.NoError(t, d.writeManifest())

		repaired := writeTestBackup(t, store, d.path)
		events := readEvents(t, startRestoredStore(t, d.path, RestoreOptions{}).Client)
		require.Equal(t, `"Ada"`, string(events[0].Data))
		require.Equal(t, isErasedInStore, events[1].Erased)
		require.Equal(t, repaired.Segments, writeTestBackup(t, store, d.path).Segments)
	}
}

func TestImportTakesAnExportedEventThatNamesNoTypeForAnOrdinaryOne(t *testing.T) {
	exported := exportText(t, startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{}), 0)
	text, store := strings.NewReplacer(`,"ordinary":true`, "", `"position":1,"type":"Registered"}`, `"position":1}`).Replace(exported), startStore(t)
	require.Contains(t, text, `"data":{"position":1}`)
	_, err := store.ImportLines(t.Context(), strings.NewReader(text), ImportOptions{KeepsPositions: true})
	require.NoError(t, err)
	requireNoErasure(t, store)
}

func TestImportOfAnyReleasesOutputErasesNothing(t *testing.T) {
	source := startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{})
	removeMark := strings.NewReplacer(`,"ordinary":true`, "").Replace
	whole, second := exportText(t, source, 0), exportText(t, source, 1)
	first, _, _ := strings.Cut(whole, "\n")
	exportPattern := regexp.MustCompile(`"export":\{.*?\},"type"`)
	replaceExport := func(text, fields string) string {
		return exportPattern.ReplaceAllString(removeMark(text), fields+`"type"`)
	}
	for name, files := range map[string][]string{
		"Current": {whole},
		"Sixth":   {removeMark(whole)},
		"Fifth":   {replaceExport(first, `"export":{"after":0,"through":1,"version":2,"firstHash":"1"},`), replaceExport(second, `"export":{"after":1,"through":2,"version":2,"firstHash":"1"},`)},
		"Fourth":  {replaceExport(first, `"export":{"after":0,"through":1},`), replaceExport(second, `"export":{"after":1,"through":2},`)},
	} {
		t.Run(name, func(t *testing.T) {
			store := startStore(t)
			for _, text := range append(files, files...) {
				_, err := store.ImportLines(t.Context(), strings.NewReader(text), ImportOptions{KeepsPositions: true, AllowsPartial: true})
				require.NoError(t, err)
			}
			requireNoErasure(t, store)
		})
	}
	// A real tombstone gives the same lines in an edited export, and in a read that was continued after the erasure.
	for name, files := range map[string][]string{
		"Third":        {replaceExport(first, ""), replaceExport(second, "")},
		"EditedExport": {"", replaceExport(first, "") + "\n" + replaceExport(second, "")},
		"Read":         {"", replaceExport(first, `"historyId":"0123456789abcdef","nextPosition":2,`) + "\n" + replaceExport(second, `"historyId":"0123456789abcdef",`)},
	} {
		for _, isOrdinary := range []bool{true, false} {
			t.Run(fmt.Sprint(name, "/", isOrdinary), func(t *testing.T) {
				store := startStore(t)
				importText := func(text string) error {
					_, err := store.ImportLines(t.Context(), strings.NewReader(text), ImportOptions{KeepsPositions: true, AllowsPartial: true})
					return err
				}
				require.NoError(t, importText(files[0]))
				require.ErrorContains(t, importText(files[1]), `add "ordinary":false`)
				typeField := fmt.Sprintf(`"type":%q`, dcb.ErasureType)
				for range 2 {
					require.NoError(t, importText(strings.Replace(files[1], typeField, fmt.Sprintf(`"ordinary":%v,%s`, isOrdinary, typeField), 1)))
				}
				if isOrdinary {
					requireNoErasure(t, store)
				} else {
					require.True(t, readEvents(t, store.Client)[0].Erased)
				}
			})
		}
	}
}

func TestRestoreKeepsAnOrdinaryEventWhoseNamedEventIsErased(t *testing.T) {
	appends := listAppends(t, startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{}))
	erasePositions(appends[0], []uint64{1})
	appends[1].Events[0].Ordinary = false
	d, err := openBackup(writeBackupOf(t, appends), 0)
	require.NoError(t, err)
	d.Segments[0].LastTombstone = 0
	require.NoError(t, d.writeManifest())
	require.True(t, readEvents(t, startRestoredStore(t, d.path, RestoreOptions{}).Client)[1].Ordinary)
}

// The sixth release has imported tombstones with the index of another append. One that precedes its event is as ineffective, and never masks it.
func TestBackupKeepsAnErasureWhoseTombstoneTheStoreHasNotApplied(t *testing.T) {
	appends := []*storedAppend{newStoredAppend(1, "key-1", dcb.ErasureType), newStoredAppend(2, "key-2", "Registered")}
	appends[0].Events[0].Data, appends[0].Events[0].Quantity = []byte(`{"position":2,"type":"Registered"}`), new(int64)
	appends[1].Events[0].Data = []byte(`"Ada"`)
	d, err := openBackup(writeBackupOf(t, appends), 0)
	require.NoError(t, err)
	store := startStore(t)
	write, err := store.newExclusiveWrite(t.Context())
	require.NoError(t, err)
	require.NoError(t, store.beginRestore(t.Context(), write, d, 2))
	_, err = store.writeAppends(t.Context(), writeFence{restoreVersion: write.state.Version}, 2, func(emit func(*storedAppend) error) error {
		return errors.Join(emit(appends[0]), emit(appends[1]))
	})
	require.NoError(t, errors.Join(err, write.endWrite(t.Context(), nil)))
	stored := readEvents(t, store.Client)
	require.True(t, stored[0].IsTombstone() && !stored[1].Erased)

	erasePositions(appends[1], []uint64{2})
	path := writeBackupOf(t, appends)
	writeTestBackup(t, store, path)
	require.True(t, readEvents(t, startRestoredStore(t, path, RestoreOptions{}).Client)[1].Erased)
}

// The file equals the export of a real tombstone.
func TestKnownBugLaterPartOfAnExportOfTheSixthReleaseErasesAnEvent(t *testing.T) {
	d := writeEarlierBackup(t)
	source, store := startRestoredStore(t, d.path, RestoreOptions{}), startRestoredStore(t, d.path, RestoreOptions{Through: 1})
	text := strings.Replace(exportText(t, source, 1), `,"ordinary":true`, "", 1)
	_, err := store.ImportLines(t.Context(), strings.NewReader(text), ImportOptions{KeepsPositions: true, AllowsPartial: true})
	require.NoError(t, err)
	var checkError error
	if readEvents(t, store.Client)[0].Erased {
		checkError = errors.New("the import has erased position 1")
	}
	knownbug.Expect(t, "has erased position 1", checkError)
}

func TestOrdinaryEventNeedsAClusterWhoseGatewaysKeepItsMark(t *testing.T) {
	marked := listAppends(t, startRestoredStore(t, writeEarlierBackup(t).path, RestoreOptions{}))[1]
	require.ErrorContains(t, checkOrdinaryEvents(marked, 6), "raise-version 7")
	require.ErrorContains(t, (&dcb.AppendRequest{Events: []dcb.Event{{Type: "T", Ordinary: true}}}).ValidateCopy(), "ordinary is true")
}
