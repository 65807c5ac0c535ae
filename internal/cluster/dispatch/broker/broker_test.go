package broker_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/dispatch/broker"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

// fixture is a broker that coordinates every group.
type fixture struct {
	*broker.Broker
	t   *testing.T
	now time.Duration
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Broker: broker.New(1), t: t}
	f.SetGateways([]*tagstorev1.GatewayAddress{{Id: 1, Address: "gateway1"}})
	return f
}

func (f *fixture) openSession(memberID uint64, credentials string) *broker.Session {
	s, err := f.Open(newRequest(memberID), credentials, func() {})
	require.NoError(f.t, err)
	return s
}

func (f *fixture) takeNextFrame(s *broker.Session) *tagstorev1.GatewayFrame {
	f.now += pacing.MaxFrameInterval
	frame, _ := f.TakeFrame(s, f.now)
	return frame
}

func (f *fixture) sendBatch(sender *broker.Session, recipientID uint64, size int) {
	f.Receive(sender, &tagstorev1.MemberFrame{Batches: []*tagstorev1.RelayedBatch{{SessionId: recipientID, Payload: make([]byte, size)}}}, f.now)
}

func TestAnotherTokenSeesAndReachesNothing(t *testing.T) {
	f := newFixture(t)
	first, peer, otherGroupMember := f.openSession(1, "a"), f.openSession(2, "a"), f.openSession(1, "b")
	require.NoError(t, first.Err())
	firstID := f.takeNextFrame(peer).Joined[0].SessionId
	f.sendBatch(otherGroupMember, firstID, 1)
	f.Receive(otherGroupMember, &tagstorev1.MemberFrame{Position: 7}, f.now)
	require.Empty(t, f.takeNextFrame(otherGroupMember).Joined)
	frame := f.takeNextFrame(first)
	require.Len(t, frame.Joined, 1)
	require.Empty(t, frame.Batches)
	require.Zero(t, frame.Position)
}

func TestAnotherClusterOrCodeFormsAnotherGroup(t *testing.T) {
	f := newFixture(t)
	f.openSession(1, "")
	for _, request := range []*tagstorev1.SessionRequest{
		{Decider: "test", Scope: "other", MemberId: 2}, {Decider: "test", Version: "other", MemberId: 2}, {Decider: "other", MemberId: 2},
	} {
		s, err := f.Open(request, "", func() {})
		require.NoError(t, err)
		require.Empty(t, f.takeNextFrame(s).Joined)
	}
}

func TestDepartureFollowsTheLastBatchOfASession(t *testing.T) {
	f := newFixture(t)
	recipient, sender := f.openSession(1, ""), f.openSession(2, "")
	recipientID := f.takeNextFrame(sender).Joined[0].SessionId
	for range 2 {
		f.sendBatch(sender, recipientID, tagstorev1.RoutingFrameBytes)
	}
	f.Close(sender, errors.New("closed"))
	for expectedLeftCount := range 2 {
		frame, _ := f.TakeFrame(recipient, f.now)
		require.Len(t, frame.Batches, 1)
		require.Len(t, frame.LeftSessionIds, expectedLeftCount)
	}
}

func TestSessionThatDoesNotReadIsEnded(t *testing.T) {
	f := newFixture(t)
	recipient, sender := f.openSession(1, ""), f.openSession(2, "")
	batch := &tagstorev1.RelayedBatch{SessionId: f.takeNextFrame(sender).Joined[0].SessionId, Payload: make([]byte, 1<<20)}
	for range 64 {
		require.NoError(t, recipient.Err())
		f.Receive(sender, &tagstorev1.MemberFrame{Batches: []*tagstorev1.RelayedBatch{batch}}, f.now)
	}
	require.ErrorContains(t, recipient.Err(), "does not read")
	require.Equal(t, []uint64{batch.SessionId}, f.takeNextFrame(sender).LeftSessionIds)
}

func TestSecondSessionOfAMemberReplacesTheFirst(t *testing.T) {
	f := newFixture(t)
	first, second := f.openSession(1, ""), f.openSession(1, "")
	require.Error(t, first.Err())
	f.Receive(second, &tagstorev1.MemberFrame{Report: &tagstorev1.MemberReport{}}, f.now)
	frame := f.takeNextFrame(second)
	require.Empty(t, frame.Joined)
	require.Equal(t, []uint64{1}, frame.Table.Owners)
}

func TestInvalidReportEndsOnlyItsSession(t *testing.T) {
	slots := make([]uint32, tagstorev1.SlotCount)
	slots[5] = 1
	for cause, report := range map[string]*tagstorev1.MemberReport{
		"samples":            {Samples: make([]*tagstorev1.RouteSample, tagstorev1.MaxRouteSampleCount+1)},
		"snapshots.data":     {Snapshots: []*tagstorev1.StateSnapshot{{Data: make([]byte, tagstorev1.MaxSnapshotBytes+1)}}},
		"0 slots":            {Table: &tagstorev1.RoutingTable{Version: 9, Owners: []uint64{1}}},
		"index 1":            {Table: &tagstorev1.RoutingTable{Version: 9, Owners: []uint64{1}, Slots: slots}},
		"active_relay_count": {Table: &tagstorev1.RoutingTable{Version: 9, ActiveRelayCount: 1}},
	} {
		f := newFixture(t)
		s, other := f.openSession(1, ""), f.openSession(2, "")
		f.Receive(s, &tagstorev1.MemberFrame{Report: report}, f.now)
		require.ErrorContains(t, s.Err(), cause)
		require.NoError(t, other.Err())
	}
}

func TestAdoptedTableNamesOnlyGatewaysOfTheClusterMap(t *testing.T) {
	f := newFixture(t)
	s := f.openSession(1, "")
	relays := []*tagstorev1.GatewayAddress{{Id: 1, Address: "outdated"}, {Id: 2, Address: "removed"}}
	table := &tagstorev1.RoutingTable{Version: 9, Relays: relays, ActiveRelayCount: 2}
	f.Receive(s, &tagstorev1.MemberFrame{Report: &tagstorev1.MemberReport{Table: table}}, f.now)
	relays = f.takeNextFrame(s).Table.Relays
	require.Len(t, relays, 1)
	require.Equal(t, "gateway1", relays[0].Address)
}
