package sequencer

import (
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

func TestVoterRepairsItsRosterFile(t *testing.T) {
	for _, fault := range []string{"flipped bit", "deletion", "flipped bit before the start"} {
		t.Run(fault, func(t *testing.T) {
			c, _ := growToThreeVoters(t)
			voter := c.nodes[1]
			// A voter has this file if it was outside the roster before its promotion.
			require.NoError(t, voter.log.StoreRoster(&voter.roster))
			c.startNode(voter, voter.copyDisk())
			c.commitEvents(1)
			path, expected := voter.fs.PathJoin(voter.config.Directory, "roster"), voter.rosterFile.stored
			require.True(t, hasFormed(&expected))
			damaged, err := durablefs.ReadFile(voter.fs, path, math.MaxInt)
			require.NoError(t, err)
			damaged[len(damaged)-1] ^= 1
			require.NoError(t, voter.fs.Remove(path))
			if fault != "deletion" {
				file, err := voter.fs.Create(path, vfs.WriteCategoryUnspecified)
				require.NoError(t, err)
				_, err = file.Write(append([]byte(nil), damaged...))
				require.NoError(t, err)
				require.NoError(t, file.Close())
			}
			if fault == "flipped bit before the start" {
				c.startNode(voter, voter.fs)
				expected = protocol.Roster{}
			}
			c.runWithHeartbeats(12 * time.Second)
			require.True(t, voter.isInRoster())
			require.False(t, voter.log.HasDamagedRoster())

			c.startNode(voter, voter.copyDisk())
			repaired, err := durablefs.ReadFile(voter.fs, path, math.MaxInt)
			require.NoError(t, err)
			require.NotEqual(t, damaged, repaired)
			require.Equal(t, protocol.Encode(nil, &expected), protocol.Encode(nil, &voter.rosterFile.stored))
		})
	}
}
