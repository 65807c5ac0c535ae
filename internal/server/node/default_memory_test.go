package node

import (
	"math"
	"testing"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/runtime/memory"
)

func TestDefaultMemoryFitsTheContainer(t *testing.T) {
	for limit, expected := range map[uint64]int64{64 << 20: 128 << 20, 1 << 30: 768 << 20, math.MaxUint64: 2 << 30} {
		require.Equal(t, expected, getDefaultMemoryBytes(memlimit.Limit(limit)))
	}
	require.EqualValues(t, 2<<30, getDefaultMemoryBytes(func() (uint64, error) { return 0, memlimit.ErrNoLimit }))
}

func TestBacklogAndCopyOfLargeAppendsFitTheMemory(t *testing.T) {
	for memoryBytes := int64(memory.MinBytes); memoryBytes <= 8<<30; memoryBytes *= 2 {
		sizes := newStoreSizes(memory.NewPlan(memoryBytes, memory.Roles{HasStorage: true, HasSequencer: true}))
		require.LessOrEqual(t, int64(sizes.MaxUnsyncedBytes)+int64(1+sizes.MaxPiecesAhead)*dcb.MaxAppendBytes, memoryBytes/4)
	}
}
