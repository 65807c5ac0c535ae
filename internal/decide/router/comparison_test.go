package router

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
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

func TestCommandThatTheHostCannotRunIsNoDifference(t *testing.T) {
	skipChecks := func(checks []Check) error {
		for i := range checks {
			checks[i].IsSkipped = true
		}
		return nil
	}
	c := comparer{runChecks: skipChecks}
	call := &inboundCall{id: 1, command: decide.Command{Items: newItems("hot")}}
	c.checkTrials(peerMemberID, &receivedBatch{calls: []*inboundCall{call}, rest: &tagstorev1.CommandBatch{Trials: []*tagstorev1.Trial{{CommandId: 1, OutcomeHash: 1}}}})
	require.False(t, c.isDifferent(peerMemberID), "at the owner")

	require.Empty(t, c.encodeTrials(&trialQueue{ids: []uint64{1}, checks: make([]Check, 1)}))
	replies := []receivedReply{{isAnswer: true, answer: decide.Answer{Verdict: decide.Committed}, command: &decide.Command{}, owner: &remoteOwner{memberID: peerMemberID}}}
	replies[0].message.WitnessStates, replies[0].message.OutcomeHash = []byte{0}, 1
	c.checkReplies(replies)
	require.False(t, c.isDifferent(peerMemberID), "at the origin")
}
