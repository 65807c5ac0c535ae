package witness

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
)

type textCodec struct{}

func (textCodec) EncodeState(_ *decide.Fold, state any) ([]byte, error) {
	return []byte(state.(string)), nil
}
func (textCodec) DecodeState(_ *decide.Fold, data []byte) (any, error) { return string(data), nil }

func TestSmallStatesAreAlwaysRecordedAndLargeOnesWithinTheBudget(t *testing.T) {
	const runCount = 50_000
	for stateBytes, expectedCount := range map[int]int{bytesPerRun: runCount, 100 * bytesPerRun: (maxBudgetBytes/bytesPerRun + runCount) / 100} {
		codec, fold, state := Codec{States: textCodec{}}, &decide.Fold{}, strings.Repeat("x", stateBytes)
		codec.StartBatch(time.Now())
		recordedCount := 0
		for range runCount {
			if run := (&decide.Run{Witness: &decide.Witness{}, Inputs: []decide.Input{{Fold: fold, State: state}}}); codec.StartWitness(run) {
				codec.RecordStates(run)
				states, err := codec.DecodeStates(nil, []decide.Item{{Fold: fold}}, run.Witness.States)
				require.NoError(t, err)
				require.Equal(t, []any{state}, states)
				recordedCount++
			}
		}
		require.InDelta(t, expectedCount, recordedCount, float64(min(runCount-expectedCount, 1)))
	}
}

func TestEachPartOfAnOutcomeChangesItsHash(t *testing.T) {
	runs := []decide.Run{{}}
	for _, event := range []dcb.Event{{}, {Type: "a"}, {Tags: []string{"a"}}, {Data: []byte("a")}, {Quantity: new(int64(2))}, {Metadata: map[string]string{"a": ""}}} {
		runs = append(runs, decide.Run{Events: []dcb.Event{event}})
	}
	for _, limit := range []dcb.Limit{
		{}, {After: 1}, {MaxCount: new(uint64)}, {MaxQuantity: new(int64)}, {MinQuantity: new(int64)},
		{Item: dcb.QueryItem{Types: []string{"a"}}}, {Item: dcb.QueryItem{Tags: []string{"a"}}},
	} {
		runs = append(runs, decide.Run{Limits: []dcb.Limit{limit}})
	}
	hashes := map[uint64]bool{HashOutcome(&runs[0], 1): true}
	for i := range runs {
		hashes[HashOutcome(&runs[i], 0)] = true
	}
	require.Len(t, hashes, len(runs)+1)
}
