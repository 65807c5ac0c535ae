package decide_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

func TestReceiptOfAnEarlierReleaseIdentifiesItsCommand(t *testing.T) {
	type delivery struct {
		At    time.Time
		Items []string
	}
	// Release 76334a0 gives command this hash, for a decider with the name "rule".
	const commandHash = 0x51edf971a27afb69
	c, command := tagstoretest.Start(t).Client, delivery{time.Unix(1e9, 0).In(time.FixedZone("", 7200)), []string{}}
	_, err := c.Append(t.Context(), dcb.AppendRequest{
		IdempotencyKey: "delivery", Events: newEvents("earlier format", nil), Receipt: dcb.Receipt{Result: []byte("7"), CommandHash: commandHash},
	})
	require.NoError(t, err)
	outcome, err := registerCounter(t, c, func(delivery, int) int { return 8 }).DecideWithKey(t.Context(), "delivery", command)
	require.NoError(t, err)
	require.Equal(t, 7, outcome.Result)
}

func TestCommandThatIsNoValueFindsTheCommitOfItsKey(t *testing.T) {
	c := tagstoretest.Start(t).Client
	earlier, err := registerSeller[any](t, c, true, 7)
	require.NoError(t, err)
	expected, err := earlier.DecideWithKey(t.Context(), "order", &sale{Quantity: 1})
	require.NoError(t, err)
	upgraded, err := registerSeller[any](t, c, false, 8)
	require.NoError(t, err)
	outcome, err := upgraded.DecideWithKey(t.Context(), "order", &sale{Quantity: 1})
	require.NoError(t, err)
	expected.ExecutionCount = 0
	require.Equal(t, expected, outcome)
}
