package check

import (
	"encoding/binary"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/testing/bench/record"
)

// newUpdates returns one update that covers the positions from 11 to last.
func newUpdates(last uint64, positions ...int64) []*record.Delivery {
	update, previous := &record.Delivery{Range: record.Range{After: 10, Last: last}}, int64(10)
	for _, position := range positions {
		update.PositionDeltas, previous = binary.AppendVarint(update.PositionDeltas, position-previous), position
	}
	return []*record.Delivery{update}
}

func TestEachPositionReachesExactlyOneFollower(t *testing.T) {
	for name, test := range map[string]struct {
		second                              []*record.Delivery
		expectedMissing, expectedViolations uint64
	}{
		"complete":          {newUpdates(14, 12, 14), 0, 0},
		"beyond the run":    {newUpdates(15, 12, 14, 15), 0, 0},
		"behind":            {newUpdates(13, 12), 1, 0},
		"lost":              {nil, 2, 0},
		"skipped":           {newUpdates(14, 14), 1, 1},
		"out of order":      {newUpdates(14, 14, 12), 0, 1},
		"at both members":   {newUpdates(14, 12, 13, 14), 0, 1},
		"beyond its cursor": {newUpdates(13, 12, 14), 0, 1},
	} {
		var violations Violations
		missingCount := VerifyDeliveries([][]*record.Delivery{newUpdates(14, 11, 13), test.second}, record.Range{After: 10, Last: 14}, &violations)
		require.Equal(t, test.expectedMissing, missingCount, name)
		require.Equal(t, test.expectedViolations, violations.ViolationCount, name)
	}
}
