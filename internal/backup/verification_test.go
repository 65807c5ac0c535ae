package backup

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/storage/jsonfile"
)

// verifiedBackup has many segments, of which a run rereads one.
type verifiedBackup struct {
	*directory
	t     *testing.T
	store *Store
}

func newVerifiedBackup(t *testing.T) *verifiedBackup {
	b, path := &verifiedBackup{t: t, store: startStore(t)}, t.TempDir()
	b.store.minRereadBytes, b.store.MaxReadAge = 1, time.Hour
	for seed := range uint64(6) {
		populateStore(t, b.store.Client, seed, 20)
		b.directory = writeTestBackup(t, b.store, path)
	}
	// A run does not rely on the stamp of a segment that is as new as its lock.
	for len(b.loadVerifications()) < len(b.Segments) {
		require.NoError(t, b.runBackup())
	}
	return b
}

func (b *verifiedBackup) runBackup() error {
	_, err := b.store.WriteBackup(b.t.Context(), b.path)
	return err
}

func (b *verifiedBackup) loadVerifications() (loaded map[string]verification) {
	_, err := jsonfile.Read(filepath.Join(b.path, verificationsName), &loaded)
	require.NoError(b.t, err)
	return loaded
}

// countReads runs a backup.
func (b *verifiedBackup) countReads() (readCount int) {
	earlier := b.loadVerifications()
	require.NoError(b.t, b.runBackup())
	for checksum, current := range b.loadVerifications() {
		if !current.VerifiedAt.Equal(earlier[checksum].VerifiedAt) {
			readCount++
		}
	}
	return readCount
}

// damageSegment keeps the size and the modification time. With isSilent it also records the new stamp, as if the device had changed the byte.
func (b *verifiedBackup) damageSegment(index int, isSilent bool) {
	path, verifications := b.getSegmentPath(b.Segments[index]), b.loadVerifications()
	content, err := os.ReadFile(path)
	require.NoError(b.t, err)
	content[len(content)/2] ^= 1
	require.NoError(b.t, os.WriteFile(path, content, 0o600))
	require.NoError(b.t, os.Chtimes(path, time.Time{}, time.Unix(0, verifications[b.Segments[index].SHA256].ModificationTime)))
	if isSilent {
		verifications[b.Segments[index].SHA256] = verification{readFileStamp(path), time.Now()}
		require.NoError(b.t, jsonfile.Write(filepath.Join(b.path, verificationsName), verifications))
	}
}

func TestBackupReadsOnlyItsBudgetOfUnchangedSegments(t *testing.T) {
	b := newVerifiedBackup(t)
	require.Equal(t, 1, b.countReads())
	b.store.MaxReadAge = 0
	require.Equal(t, len(b.Segments), b.countReads())
	b.store.MaxReadAge = time.Hour
	require.NoError(t, os.WriteFile(filepath.Join(b.path, verificationsName), []byte("{"), 0o600))
	require.NoError(t, b.runBackup())
	require.Len(t, b.loadVerifications(), len(b.Segments))
}

func TestBackupReadsEverySegmentThatHasChanged(t *testing.T) {
	b := newVerifiedBackup(t)
	for index := range b.Segments {
		b.damageSegment(index, false)
		require.ErrorContains(t, b.runBackup(), b.getSegmentPath(b.Segments[index])+" is damaged")
		b.damageSegment(index, false)
		require.NoError(t, b.runBackup())
	}
	require.NoError(t, os.Remove(b.getSegmentPath(b.Segments[2])))
	require.ErrorContains(t, b.runBackup(), "is unreadable")
}

func TestSuccessiveBackupsFindSilentDamageAndKeepFailing(t *testing.T) {
	b := newVerifiedBackup(t)
	b.damageSegment(2, true)
	for range len(b.Segments) - 1 {
		require.NoError(t, b.runBackup())
	}
	for range 2 {
		require.ErrorContains(t, b.runBackup(), "is damaged")
	}
}

func TestBackupForgetsTheChecksumOfASegmentWithErasedData(t *testing.T) {
	b := newVerifiedBackup(t)
	_, err := b.store.Client.Erase(t.Context(), dcb.EraseRequest{Query: dcb.Query{Items: []dcb.QueryItem{{Types: []string{"Type1"}}}}, Confirm: true})
	require.NoError(t, err)
	replaced := b.Segments[0].SHA256
	require.NotEqual(t, replaced, writeTestBackup(t, b.store, b.path).Segments[0].SHA256)
	require.NotContains(t, b.loadVerifications(), replaced)
}

func TestBackupFindsSilentDamageAtOnceByDefault(t *testing.T) {
	b := newVerifiedBackup(t)
	b.damageSegment(2, true)
	b.store = &Store{Client: b.store.Client, minRereadBytes: 1}
	require.ErrorContains(t, b.runBackup(), "is damaged")
}

func TestBackupReadsTheSegmentsThatItHasWritten(t *testing.T) {
	store, path := startStore(t), t.TempDir()
	store.checkpointBytes = 1
	populateStore(t, store.Client, 1, 200)
	store.OnProgress = func(doneCount, totalCount uint64) {
		if doneCount == totalCount {
			assert.NoError(t, os.Truncate((&directory{path: path}).getSegmentPath(segment{}), 1))
		}
	}
	_, err := store.WriteBackup(t.Context(), path)
	require.ErrorContains(t, err, "is damaged")
}
