package protocol

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestVerdictsRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var verdicts []Verdict
		for range rapid.IntRange(0, 5).Draw(t, "runCount") {
			first := Verdict{Position: rapid.Uint64Range(0, 3).Draw(t, "position")}
			if rapid.Bool().Draw(t, "isRefusal") {
				first.Code, first.GuardIndex = VerdictGuardFailed, 2
			}
			verdicts = append(verdicts, first)
			for offset := range rapid.SampledFrom([]uint64{0, 1, maxVerdictRun - 1, maxVerdictRun, maxVerdictRun + 1, 3 * maxVerdictRun}).Draw(t, "length") {
				verdicts = append(verdicts, Verdict{Position: first.Position + offset + 1})
			}
		}
		var decoded VerdictList
		require.NoError(t, Decode(Encode(nil, new(ListVerdicts(verdicts...))), &decoded))
		require.Len(t, verdicts, decoded.Len())
		for index, expected := range verdicts {
			require.Equal(t, expected, decoded.Get(index))
		}
	})
}

// The sequencer's log stores this encoding.
func TestVerdictEncodingIsStable(t *testing.T) {
	list := ListVerdicts(Verdict{Position: 1}, Verdict{Position: 7}, Verdict{Position: 8}, Verdict{Code: VerdictRetry})
	require.Equal(t, "04"+"01"+"00010e"+"01"+"0100", hex.EncodeToString(Encode(nil, &list)))
}
