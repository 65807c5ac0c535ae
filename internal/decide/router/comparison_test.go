package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
)

func TestOnlyTheWitnessOfAnOutcomeIsCompared(t *testing.T) {
	for verdict, isCompared := range map[decide.Verdict]bool{
		decide.Committed: true, decide.Refused: true, decide.Failed: false, decide.Repeated: false, decide.KeyReused: false,
	} {
		// The hash stays 0, as for a run that returns an error.
		c := comparer{runChecks: func([]Check) error { return nil }}
		replies := []receivedReply{{isAnswer: true, answer: decide.Answer{Verdict: verdict}, command: &decide.Command{}, owner: &remoteOwner{memberID: peerMemberID}}}
		replies[0].message.WitnessStates, replies[0].message.OutcomeHash = []byte{0}, 1
		c.checkReplies(replies)
		require.Equal(t, isCompared, c.isDifferent(peerMemberID), "verdict %d", verdict)
	}
}
