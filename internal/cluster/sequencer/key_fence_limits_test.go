package sequencer

import (
	"errors"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/resend"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

func TestKeyThatWasNeverRefusedIsNotFenced(t *testing.T) {
	const unrefusedKey = 2 * minFenceCount
	index := newFenceIndex(keyFences{})
	for keyHash := range uint64(unrefusedKey) {
		index.addFence(fence{keyHash: keyHash}, dcb.FenceToken{LogIndex: 2 + keyHash}, 0)
		index.closeGroup()
	}
	var err error
	if index.isFenced(unrefusedKey, dcb.NewFenceToken(0)) {
		err = errors.New("the refusals of other keys have fenced the call")
	}
	knownbug.Expect(t, "the refusals of other keys have fenced the call", err)
}

func TestCallThatBeganBeforeARefusalDoesNotContinue(t *testing.T) {
	const refusedCallID = 1
	for name, test := range map[string]struct {
		callID          uint32
		hasStoppedClock bool
	}{"equal call IDs": {callID: refusedCallID}, "stopped clock": {callID: 2, hasStoppedClock: true}} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, 1, Config{})
			lease, earlier, startTime := c.grantLease(), resend.Fence{Token: dcb.NewFenceToken(0)}, c.now
			c.runFor(time.Second)
			sendRequest := func(number uint64, callID uint32, isFence bool) protocol.Verdict {
				batch := buildBatch(lease, number, 0)
				changeRequest(batch, func(sent *protocol.CommitRequest) {
					sent.Key, sent.IsFence, sent.FenceToken, sent.CallID = protocol.Fingerprint{Low: 1}, isFence, earlier.Token, callID
				})
				return requireVerdict(c, batch, protocol.VerdictKeyFenced).Verdicts.Get(0)
			}
			sendRequest(1, refusedCallID, true)
			verdict, callAge := sendRequest(2, test.callID, false), c.now-startTime
			if test.hasStoppedClock {
				callAge = 0
			}
			earlier.RecordFailure(dcb.NewFencedError(dcb.FenceToken{Position: verdict.Position, LogIndex: verdict.LogIndex}, verdict.FenceAge), callAge)
			var err error
			if earlier.Token != dcb.NewFenceToken(0) {
				err = errors.New("the earlier call has renewed its token")
			}
			knownbug.Expect(t, "the earlier call has renewed its token", err)
		})
	}
}
