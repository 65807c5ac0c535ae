package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
)

type releasedRestore struct{ ClusterMap }

func (r *releasedRestore) Code(c *Codec) { r.DecodeReleasedRestore(c) }

func TestReleasedSnapshotsGetAListOfHistories(t *testing.T) {
	forkAtZero := ReleasedFork(0)
	for stored, expected := range map[string]dcb.Histories{"\x00": nil, "\x09": {{ForkPosition: 9}}, string(Encode(nil, &forkAtZero)): {{}}} {
		var decoded releasedRestore
		require.NoError(t, Decode([]byte("\x07\x00\x09"+stored), &decoded))
		require.Equal(t, expected, decoded.Restore.Histories)
	}
	recovered := releasedRestore{ClusterMap{ClusterID: 0xab, History: History{Recoveries: Recoveries{1}, Version: 8, SharedPosition: 5}}}
	require.NoError(t, Decode([]byte{7, 0, 9, 9}, &recovered))
	require.Equal(t, dcb.Histories{{ForkPosition: 5}, {ClusterID: "00000000000000ab", ForkPosition: 5}}, recovered.Restore.Histories)
}

func TestReleasedLogEntriesKeepTheirMeaning(t *testing.T) {
	forked := &ClusterMap{Restore: Restore{Histories: dcb.Histories{{ForkPosition: 3}}}}
	applyEntry := func(clusterMap *ClusterMap, entry string, head uint64) dcb.Histories {
		var change RestoreChange
		require.NoError(t, Decode([]byte(entry), &change))
		return clusterMap.ApplyRestoreChange(&change, 1, head).Restore.Histories
	}
	require.Equal(t, dcb.Histories{{ForkPosition: 9}}, applyEntry(forked, "\x00\x00\x01", 9))
	require.Empty(t, applyEntry(new(ClusterMap), "\x00\x00\x01", 0))
	require.Equal(t, dcb.Histories{{ForkPosition: 4}}, applyEntry(forked, "\x00\x00\x03\x04", 9))
	require.Equal(t, dcb.Histories{{ForkPosition: 9}}, applyEntry(forked, "\x00\x00\x03\x00", 9))
	require.Empty(t, applyEntry(forked, "\x00\x00\x02\x00", 9))
}

func TestEndOfARestoreLowersForksToTheHead(t *testing.T) {
	empty := &ClusterMap{ClusterID: 1}
	source := dcb.Histories{{ClusterID: "first", ForkPosition: 4, IsComplete: true}, {ClusterID: "second", ForkPosition: 9, IsComplete: true}}
	begun := empty.ApplyRestoreChange(&RestoreChange{SourceID: 1, Histories: new(source.Merge(dcb.History{ClusterID: empty.FormatHistoryID()}))}, 1, 0)
	require.Equal(t, source, begun.Restore.Histories)
	cancelled := begun.ApplyRestoreChange(&RestoreChange{ExpectedVersion: 1}, 2, 6)
	require.Equal(t, dcb.Histories{source[0], {ClusterID: "second", ForkPosition: 6}}, cancelled.Restore.Histories)
}
