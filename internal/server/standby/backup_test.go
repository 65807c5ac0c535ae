package standby_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/backup"
)

func TestCompleteRestoreOfAStandbyAcceptsBarePositionsIfTheStandbyDid(t *testing.T) {
	t.Parallel()
	source := startCluster(t)
	source.addPurchases("early", 1)
	for _, isSourceRestored := range []bool{false, true} {
		if isSourceRestored {
			path := source.writeBackup()
			source = startCluster(t)
			source.restoreBackup(path)
		}
		follower, target := startStandby(t, source.getLink().Endpoints), startCluster(t)
		follower.requireSameLog(source)
		path := follower.writeBackup()
		for _, isComplete := range []bool{false, true} {
			require.NoError(t, getError((&backup.Store{Client: target.Client}).RestoreBackup(t.Context(), path, backup.RestoreOptions{IsComplete: isComplete})))
			require.Equal(t, isComplete && !isSourceRestored, target.getState().Histories.ToDCB().AcceptsBarePositions())
			if !isComplete {
				target = startCluster(t)
			} else if !isSourceRestored {
				require.NoError(t, getError(target.Read(t.Context(), dcb.ReadRequest{After: 1})))
			}
		}
	}
}
