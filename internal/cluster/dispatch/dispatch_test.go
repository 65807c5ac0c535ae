package dispatch

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/wildgate/tagstore/dcb"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// joinGroup returns a session and a context that ends with it.
func joinGroup(t *testing.T, d *Dispatcher, token, version string) (*session, context.Context) {
	ctx, end := context.WithCancelCause(metadata.NewIncomingContext(t.Context(), metadata.Pairs("authorization", token)))
	s, err := d.addSession(ctx, &tagstorev1.JoinRequest{Decider: "decider", Version: version}, end)
	require.NoError(t, err)
	return s, ctx
}

func sendEnvelope(d *Dispatcher, from, to *session, payload []byte) {
	d.applyRequest(from, &tagstorev1.JoinRequest{Envelopes: []*tagstorev1.Envelope{{SessionId: to.id, Payload: payload}}})
}

func TestEnvelopesStayInsideTheGroup(t *testing.T) {
	d := newDispatcher()
	sender, _ := joinGroup(t, d, "token", "1")
	peer, _ := joinGroup(t, d, "token", "1")
	otherVersion, _ := joinGroup(t, d, "token", "2")
	otherToken, _ := joinGroup(t, d, "other token", "1")
	for _, outsider := range []*session{otherVersion, otherToken} {
		sendEnvelope(d, sender, outsider, nil)
		require.Empty(t, outsider.response.Envelopes)
		require.Len(t, outsider.response.Members, 1)
	}
	sendEnvelope(d, sender, peer, nil)
	require.Equal(t, sender.id, peer.response.Envelopes[0].SessionId)
	require.Len(t, peer.response.Members, 2)
	d.applyRequest(sender, &tagstorev1.JoinRequest{IsHome: new(true), Claim: &tagstorev1.Claim{KeptKey: 7}})
	require.True(t, peer.response.Members[0].IsHome)
	require.EqualValues(t, 7, peer.response.Members[0].Claim.KeptKey)
	d.removeSession(sender)
	require.Len(t, peer.response.Members, 1)
}

func TestTurnPassesInOrderOnReleaseDepartureAndExpiry(t *testing.T) {
	d, keys := newDispatcher(), []uint64{7}
	var sessions [4]*session
	for i := range sessions {
		sessions[i], _ = joinGroup(t, d, "", "")
		d.applyRequest(sessions[i], &tagstorev1.JoinRequest{AcquiredKeys: keys})
	}
	for holderIndex, endTurn := range []func(){
		func() { d.applyRequest(sessions[0], &tagstorev1.JoinRequest{ReleasedKeys: keys}) },
		func() { d.removeSession(sessions[1]) },
		func() {
			for range maxHeldHeartbeats + 1 {
				d.sendHeartbeats()
			}
		},
		func() { d.removeSession(sessions[3]) },
	} {
		for i, s := range sessions {
			require.Equal(t, i <= holderIndex, len(s.response.GrantedKeys) == 1, "session %d while %d holds the turn", i, holderIndex)
		}
		endTurn()
	}
	require.Empty(t, d.turns.queues)
}

func TestSilentOrBackloggedSessionEnds(t *testing.T) {
	d := newDispatcher()
	healthy, healthyContext := joinGroup(t, d, "", "")
	backlogged, backloggedContext := joinGroup(t, d, "", "")
	_, silentContext := joinGroup(t, d, "", "")
	sendEnvelope(d, healthy, backlogged, make([]byte, maxQueuedBytes))
	for range tagstorev1.MaxSilentHeartbeats + 1 {
		d.applyRequest(healthy, &tagstorev1.JoinRequest{})
		d.sendHeartbeats()
	}
	require.NoError(t, healthyContext.Err())
	require.ErrorIs(t, context.Cause(backloggedContext), errQueueFull)
	require.ErrorIs(t, context.Cause(silentContext), errSilent)
}

func TestConflictIsAnnouncedOnce(t *testing.T) {
	d, tags := newDispatcher(), []string{"show:1"}
	s, _ := joinGroup(t, d, "", "")
	d.ReportConflict(dcb.Query{Items: []dcb.QueryItem{{Tags: tags}, {Tags: tags}}})
	d.sendHeartbeats()
	require.Equal(t, []uint64{tagstorev1.HashTags(tags)}, s.response.StarvedKeys)
	d.sendHeartbeats()
	require.Empty(t, s.response.StarvedKeys)
}

func TestEnvelopeQueuesItsRecipientForTurns(t *testing.T) {
	const freeKey, heldKey = 7, 8
	d := newDispatcher()
	sender, _ := joinGroup(t, d, "", "")
	owner, _ := joinGroup(t, d, "", "")
	d.applyRequest(sender, &tagstorev1.JoinRequest{AcquiredKeys: []uint64{heldKey}})
	d.applyRequest(sender, &tagstorev1.JoinRequest{Envelopes: []*tagstorev1.Envelope{{SessionId: owner.id, TurnKeys: []uint64{freeKey, heldKey}}}})
	require.Equal(t, []uint64{freeKey}, owner.response.GrantedKeys)
	d.applyRequest(owner, &tagstorev1.JoinRequest{AcquiredKeys: []uint64{heldKey}})
	d.applyRequest(sender, &tagstorev1.JoinRequest{ReleasedKeys: []uint64{heldKey}})
	require.Equal(t, []uint64{freeKey, heldKey}, owner.response.GrantedKeys)
	d.applyRequest(owner, &tagstorev1.JoinRequest{ReleasedKeys: []uint64{freeKey, heldKey}})
	require.Empty(t, d.turns.queues)
}
