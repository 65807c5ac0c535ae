package decide_test

import (
	"encoding/json"
	"fmt"
	"io"
	"math/big"
	"net/netip"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/types/known/structpb"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/client/decide"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/tagstoretest"
)

// receiptCase runs one command under a key. Its events have eventData, and its result is zero unless hasResult.
type receiptCase func(t *testing.T, c *client.Client, key, eventData string, hasResult bool)

func newReceiptCase[Command, Result any](command Command, expected Result, describe func(Result) string) receiptCase {
	return func(t *testing.T, c *client.Client, key, eventData string, hasResult bool) {
		handle, err := decide.Register(c, decide.Decider[Command, Result]{
			Name: "rule", CopiesPointers: true,
			Query: func(Command) []decide.Item { return []decide.Item{postedBalance.Select("item")} },
			Decide: func(Command, []decide.State) (_ []dcb.Event, result Result, _ error) {
				if hasResult {
					result = expected
				}
				return newEvents(eventData, nil), result, nil
			},
		}, decide.Options{})
		require.NoError(t, err)
		defer handle.Close()
		outcome, err := handle.DecideWithKey(t.Context(), key, command)
		require.NoError(t, err)
		require.Equal(t, describe(expected), describe(outcome.Result))
	}
}

func listReceiptCases(t *testing.T) map[string]receiptCase {
	type optional struct {
		Count  *int
		Amount *big.Int
		Next   *optional
	}
	type mixed struct {
		At      time.Time
		Items   []string
		Prices  map[string]float64
		Address netip.Addr
		Detail  any
		Cause   error
		hidden  [2]int8
	}
	start := time.Unix(1e9, 5).In(loadLocation(t, "America/Chicago"))
	message, err := structpb.NewValue(map[string]any{"seats": []any{"A1", 2.0}})
	require.NoError(t, err)
	return map[string]receiptCase{
		"scalars": newReceiptCase(sale{"show", "Sold", -3}, "bought", formatValue),
		"mixed": newReceiptCase(
			mixed{start, []string{}, map[string]float64{"a": 1.5}, netip.MustParseAddr("::1"), sale{Show: "show"}, io.EOF, [2]int8{1, -1}},
			receipt{true, []int64{1, 2}}, formatValue),
		"pointers": newReceiptCase(&optional{new(0), big.NewInt(7), &optional{}}, &optional{Count: new(4)}, func(o *optional) string { return fmt.Sprint(*o.Count) }),
		"protobuf": newReceiptCase(message, map[string]int{"a": 1}, formatValue),
		"location": newReceiptCase("", start, func(instant time.Time) string { return instant.AddDate(0, 3, 0).String() }),
		"derived":  newReceiptCase(1, price{250}, formatValue),
		"unstored": newReceiptCase(2, unstoredResult{1, "trace"}, formatValue),
	}
}

// Release 51206d2 wrote the receipts in the file, by running listReceiptCases with the event data "released".
func TestReceiptsOfTheFifthReleaseStayValid(t *testing.T) {
	data, err := os.ReadFile("testdata/receipts-51206d2.json")
	require.NoError(t, err)
	var receipts map[string]dcb.Receipt
	require.NoError(t, json.Unmarshal(data, &receipts))
	c := tagstoretest.Start(t).Client
	for key, runCase := range listReceiptCases(t) {
		t.Run(key, func(t *testing.T) {
			require.NotZero(t, receipts[key].CommandHash)
			_, err := c.Append(t.Context(), dcb.AppendRequest{IdempotencyKey: key, Events: newEvents("released", nil), Receipt: receipts[key]})
			require.NoError(t, err)
			if key == "unstored" {
				runCase(t, c, key, "released", true)
			} else {
				// With other events and another result, only the receipt can give the answer.
				runCase(t, c, key, "current", false)
			}
		})
	}
}
