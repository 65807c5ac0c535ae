package blockstore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// A peer may send a block whose row it has removed, together with the block that still has that row.
func TestRunEndsBeforeARemovedRow(t *testing.T) {
	block := &preparedBlock{Columns: format.Columns{Lease: 1, Rows: make([]format.Row, 2)}}
	a := &applier{node: new(node)}
	var commits []protocol.Commit
	for index := range block.Rows {
		block.Rows[index].Sequence = uint64(index + 1)
		commits = append(commits, protocol.Commit{Attempt: protocol.AttemptID{Lease: 1, Sequence: uint64(index + 1)}, Position: uint64(index + 1)})
	}
	require.Len(t, a.addRun(new(chain), block, 0, commits), 2)
	block.Rows[1].IsRemoved = true
	require.Len(t, a.addRun(new(chain), block, 0, commits), 1)
}
