package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

func TestRunRefusesAnotherBlockWithAsManyRows(t *testing.T) {
	buildBlock := func(lease, sequence uint64) *format.Columns {
		return &format.Columns{Lease: lease, Rows: []format.Row{{RowHeader: format.RowHeader{Sequence: sequence}}}}
	}
	var listed span
	listed.addRun(run{lastPosition: 1, blockID: getBlockID(buildBlock(1, 1)), blockRowCount: 1}, []committedRow{{0, 1}})
	listed.through = 1
	runs, err := listed.listRuns(nil, 0, 1)
	require.NoError(t, err)
	_, err = runs[0].resolveRows(nil, buildBlock(1, 1), nil, 0, 1)
	require.NoError(t, err)
	for _, other := range []*format.Columns{buildBlock(2, 1), buildBlock(1, 2)} {
		_, err = runs[0].resolveRows(nil, other, nil, 0, 1)
		require.ErrorIs(t, err, recordlog.ErrDamaged)
	}
}
