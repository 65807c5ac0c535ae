package translate

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func TestLimitRefusalNamesViolatedBound(t *testing.T) {
	var limit protocol.Guard
	SetLimit(&limit, &dcb.Limit{MaxCount: new(uint64(3)), MaxQuantity: new(int64(10)), MinQuantity: new(int64(-10))})
	for total, expected := range map[dcb.Total]string{
		{Count: 4, Quantity: 10}:  "the count would be 4, above maxCount 3",
		{Count: 3, Quantity: 11}:  "the quantity would be 11, above maxQuantity 10",
		{Count: 3, Quantity: -11}: "the quantity would be -11, below minQuantity -10",
	} {
		require.Equal(t, expected, describeViolatedBound(&limit, total))
	}
}
