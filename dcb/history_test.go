package dcb

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindHistoryID(t *testing.T) {
	histories := Histories{{ForkPosition: 1}, {ClusterID: "a", ForkPosition: 2}, {ClusterID: "b", ForkPosition: 2}, {ClusterID: "c", ForkPosition: 3}}
	for position, expected := range map[uint64]string{1: "a", 2: "a", 3: "c", 4: "current"} {
		require.Equal(t, expected, histories.FindHistoryID(position, "current"), "position %d", position)
	}
}
