package protocol

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForkOfFormat4KeepsItsMeaning(t *testing.T) {
	for stored, expected := range map[byte]uint64{0: NoFork, 1: 1, 9: 9} {
		var restore Restore
		require.NoError(t, Decode([]byte{7, 0, 9, stored}, &restore))
		require.Equal(t, expected, restore.Fork.GetSharedPosition())
	}
	var change RestoreChange
	require.NoError(t, Decode([]byte{0, 0, 1}, &change))
	forked := &ClusterMap{Restore: Restore{Fork: NewFork(3)}}
	require.Equal(t, NewFork(9), forked.ApplyRestoreChange(&change, 1, 9).Restore.Fork)
	require.Equal(t, NewFork(NoFork), new(ClusterMap).ApplyRestoreChange(&change, 1, 0).Restore.Fork)
}

func TestForkAtZeroIsStored(t *testing.T) {
	var decoded Restore
	require.NoError(t, Decode(Encode(nil, &Restore{Fork: NewFork(0)}), &decoded))
	require.Zero(t, decoded.Fork.GetSharedPosition())
}
