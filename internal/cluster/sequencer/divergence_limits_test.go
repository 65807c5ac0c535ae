package sequencer

import (
	"errors"
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// The voters have lost the commits from position 3, and a replica has applied them through position 5 at time 1,000.
func TestLostHistoryIsContradictedWhateverFollowedIt(t *testing.T) {
	for name, test := range map[string]struct {
		firstTimestamp int64
		termCount      uint64
	}{"earlier clock": {900, 5}, "many terms": {2000, maxTermStarts + 3}} {
		t.Run(name, func(t *testing.T) {
			s := &state{head: 2}
			for term := range test.termCount {
				s.applied.Term, s.timestamp = term, test.firstTimestamp+int64(term)
				s.recordTermStart()
				s.head++
			}
			var err error
			if !s.contradicts(protocol.HistoryPoint{Position: 5, Timestamp: 1000}) {
				err = errors.New("the feed accepts a point of the lost history")
			}
			knownbug.Expect(t, "the feed accepts a point of the lost history", err)
		})
	}
}
