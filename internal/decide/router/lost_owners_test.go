package router

import (
	"fmt"
	"testing"

	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// One command can block or crash two owners, but the others in flight need not fail with it. See journal/bug-decide-stalls-under-load.md.
func TestTwoLostOwnersFailAtMostOneCommand(t *testing.T) {
	f := newFixture(t)
	var commands []*decide.Command
	for index := range 5 {
		commands = append(commands, f.submitCommand(t.Context(), fmt.Sprint(index)))
	}
	for lostCount := range uint64(2) {
		f.takeSent()
		nextSessionID, nextMemberID := peerSessionID+lostCount+1, peerMemberID+lostCount+1
		f.receiveFrame(&tagstorev1.GatewayFrame{
			Joined:         []*tagstorev1.PeerSession{{SessionId: nextSessionID, MemberId: nextMemberID}},
			LeftSessionIds: []uint64{nextSessionID - 1}, Table: newTable(lostCount+2, nextMemberID),
		})
		for _, ping := range f.takeSent().Commands {
			payload, _ := (&tagstorev1.CommandBatch{Replies: []*tagstorev1.RoutedReply{{Id: ping.Id}}}).MarshalVT() // It has only a number.
			f.receiveFrame(&tagstorev1.GatewayFrame{Batches: []*tagstorev1.RelayedBatch{{SessionId: nextSessionID, Payload: payload}}})
		}
	}
	failedCount := 0
	for _, command := range commands {
		if command.Answer.Err != nil {
			failedCount++
		}
	}
	var checkError error
	if failedCount > 1 {
		checkError = fmt.Errorf("%d of %d commands failed", failedCount, len(commands))
	}
	knownbug.Expect(t, "5 of 5 commands failed", checkError)
}
