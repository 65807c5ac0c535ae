package router

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/contract/pacing"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const peerSessionID, peerMemberID = 7, 8

var (
	testFold    = &decide.Fold{CodeHash: 1}
	testGateway = &tagstorev1.GatewayAddress{Id: 1, Address: "gateway"}
)

// fakeExecutor records its input.
type fakeExecutor struct {
	Executor
	submitted   []*decide.Command
	isWithdrawn func(*decide.Command) bool
	snapshot    decide.Snapshot
	token       dcb.FenceToken
}

func (e *fakeExecutor) Submit(command *decide.Command)                 { e.submitted = append(e.submitted, command) }
func (e *fakeExecutor) ObservePosition(uint64)                         {}
func (e *fakeExecutor) GetSetWaitCount() uint64                        { return 0 }
func (e *fakeExecutor) Withdraw(isSelected func(*decide.Command) bool) { e.isWithdrawn = isSelected }
func (e *fakeExecutor) GetPosition() uint64                            { return 0 }
func (e *fakeExecutor) GetFenceToken() dcb.FenceToken                  { return e.token }
func (e *fakeExecutor) RaiseFenceToken(token dcb.FenceToken)           { e.token = token }

func (e *fakeExecutor) ImportSnapshot(_ decide.Item, snapshot decide.Snapshot) { e.snapshot = snapshot }

func (e *fakeExecutor) ExportSnapshot(decide.Item) (decide.Snapshot, bool) {
	return e.snapshot, e.snapshot.Data != nil
}

func (e *fakeExecutor) ReleaseRoutes(isSelected func(uint64) bool) []decide.RouteSnapshot {
	if key := newItems("hot")[0].Key; isSelected(key) && e.snapshot.Data != nil {
		return []decide.RouteSnapshot{{Key: key, Snapshot: e.snapshot}}
	}
	return nil
}

// fixture plays the gateway of a router whose peer owns every item.
type fixture struct {
	*Router
	t         *testing.T
	executor  fakeExecutor
	sessionID SessionID
	now       time.Duration
}

// convertText is the codec of both directions.
func convertText(text string) (string, error) {
	if text == "invalid" {
		return "", errors.New("invalid")
	}
	return text, nil
}

func encodeText(value any) ([]byte, error) {
	text, err := convertText(value.(string))
	return []byte(text), err
}

func newUnconnectedFixture(t *testing.T) *fixture {
	f := &fixture{t: t, executor: fakeExecutor{token: dcb.NewFenceToken(1)}}
	f.Router = New(Config{Executor: &f.executor, Random: rand.New(rand.NewPCG(1, 2)), OwnerCount: 1, EncodeCommand: encodeText, EncodeResult: encodeText})
	f.sessionID = f.flushEpoch().Opened[0].ID
	return f
}

func newFixture(t *testing.T) *fixture {
	f := newUnconnectedFixture(t)
	f.receiveFrame(&tagstorev1.GatewayFrame{Coordinators: []*tagstorev1.GatewayAddress{testGateway}})
	f.sessionID = f.flushEpoch().Opened[0].ID
	f.receiveFrame(&tagstorev1.GatewayFrame{
		Joined: []*tagstorev1.PeerSession{{SessionId: peerSessionID, MemberId: peerMemberID}}, Table: newTable(1, peerMemberID),
	})
	return f
}

func newTable(version, owner uint64) *tagstorev1.RoutingTable {
	return &tagstorev1.RoutingTable{
		Version: version, Owners: []uint64{owner}, Slots: make([]uint32, tagstorev1.SlotCount), IsRouting: true,
		Relays: []*tagstorev1.GatewayAddress{testGateway}, ActiveRelayCount: 1,
	}
}

func newItems(tags ...string) (items []decide.Item) {
	for _, tag := range tags {
		items = append(items, decide.NewItem(testFold, []string{tag}))
	}
	return items
}

func (f *fixture) receiveFrame(message *tagstorev1.GatewayFrame) {
	frame, err := Decoder{
		DecodeResult: func(data []byte) (any, error) { return convertText(string(data)) },
		DecodeCommand: func(data []byte) (any, []decide.Item, error) {
			value, err := convertText(string(data))
			return value, newItems("hot"), err
		},
	}.DecodeFrame(message, f.now)
	require.NoError(f.t, err)
	f.Receive(f.sessionID, frame)
}

func (f *fixture) receiveBatch(batch *tagstorev1.CommandBatch) {
	payload, err := batch.MarshalVT()
	require.NoError(f.t, err)
	f.receiveFrame(&tagstorev1.GatewayFrame{Batches: []*tagstorev1.RelayedBatch{{SessionId: peerSessionID, Payload: payload}}})
}

func (f *fixture) receiveReply(reply *tagstorev1.RoutedReply) {
	f.receiveBatch(&tagstorev1.CommandBatch{Replies: []*tagstorev1.RoutedReply{reply}})
}

func (f *fixture) flushEpoch() *Output {
	f.now += 2 * pacing.MaxFrameInterval
	return f.Flush(f.now)
}

// takeSent returns all that the router sends to its peer.
func (f *fixture) takeSent() *tagstorev1.CommandBatch {
	sent := &tagstorev1.CommandBatch{}
	for _, outgoing := range f.flushEpoch().Frames {
		for _, batch := range outgoing.Frame.Batches {
			require.NoError(f.t, sent.UnmarshalVT(batch.Payload))
		}
	}
	return sent
}

func (f *fixture) submitCommand(call decide.Call, value string) *decide.Command {
	command := &decide.Command{Value: value, Items: newItems("hot"), Key: "key", Call: call}
	f.Submit(command)
	return command
}

func newRoutedCommand() *tagstorev1.RoutedCommand {
	return &tagstorev1.RoutedCommand{Id: 3, Command: []byte("command"), IdempotencyKey: []byte("key"), FenceLogIndex: 1, TableVersion: 1, FoldsHash: hashItems(newItems("hot"))}
}

// Each answer goes through the owner's encoder and the origin's decoder.
func TestAnswerReachesTheOriginOrMakesItRunTheCommand(t *testing.T) {
	overloaded := &dcb.Error{Code: dcb.CodeOverloaded, Message: "full", RetryAfter: time.Second}
	for name, test := range map[string]struct {
		answer                        decide.Answer
		runsAtOrigin, hasMaybeWritten bool
	}{
		"Committed":          {answer: decide.Answer{Verdict: decide.Committed, Result: "ok", EncodedResult: []byte("ok"), DecidedAt: 5, EventCount: 2}},
		"Refused":            {answer: decide.Answer{Verdict: decide.Refused, Result: "no", EncodedResult: []byte("no"), DecidedAt: 5}},
		"RepeatedEmpty":      {answer: decide.Answer{Verdict: decide.Repeated, EncodedResult: []byte{}, EventCount: 1}},
		"RepeatedResultless": {answer: decide.Answer{Verdict: decide.Repeated, EventCount: 1}},
		"KeyReused":          {answer: decide.Answer{Verdict: decide.KeyReused, EncodedResult: []byte("other"), EventCount: 1}},
		"TransientError":     {answer: decide.Answer{Err: overloaded}},
		"WrappedError":       {answer: decide.Answer{Err: fmt.Errorf("wrapped: %w", overloaded)}, runsAtOrigin: true},
		"DeciderError":       {answer: decide.Answer{Verdict: decide.Refused, Result: "", Err: overloaded}, runsAtOrigin: true},
		"UnencodableResult":  {decide.Answer{Verdict: decide.Committed, Result: "invalid", EventCount: 1}, true, true},
		"UndecodableResult":  {decide.Answer{Verdict: decide.Committed, EncodedResult: []byte("invalid"), EventCount: 1}, true, true},
		"OversizedResult":    {decide.Answer{Verdict: decide.Committed, Result: strings.Repeat("x", MaxPayloadBytes+1), EventCount: 1}, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			origin, owner := newFixture(t), newFixture(t)
			command := origin.submitCommand(t.Context(), "command")
			owner.receiveBatch(origin.takeSent())
			run := owner.executor.submitted[0]
			test.answer.ExecutionCount = 2
			run.Answer = test.answer
			owner.HandleAnswer(run)
			origin.receiveBatch(owner.takeSent())
			if answered := origin.flushEpoch().Answered; test.runsAtOrigin {
				require.Empty(t, answered)
				require.Equal(t, []*decide.Command{command}, origin.executor.submitted)
				require.Equal(t, 2, command.Answer.ExecutionCount)
				require.Equal(t, test.hasMaybeWritten, command.MayHaveCommitted)
				require.Equal(t, test.hasMaybeWritten, command.KeyMayBeUsed)
			} else {
				require.Equal(t, []*decide.Command{command}, answered)
				require.Equal(t, test.answer, command.Answer)
			}
		})
	}
}

func TestOwnerGetsTheKeyAndTheTokenOfTheOrigin(t *testing.T) {
	origin, owner := newFixture(t), newFixture(t)
	sent := decide.Command{
		Value: "command", Items: newItems("hot"), Call: t.Context(), Key: "key", CallID: 4, Hash: 9, KeyMayBeUsed: true, MayHaveCommitted: true,
	}
	origin.Submit(new(sent))
	owner.receiveBatch(origin.takeSent())
	run := owner.executor.submitted[0]
	sent.Call, sent.IsForwarded, sent.FenceToken = run.Call, true, origin.executor.token
	sent.ArrivedAt, sent.RoutedAt = owner.now, owner.now
	require.Equal(t, sent, *run)

	// The owner's current token may pass a later fence.
	owner.executor.token = dcb.FenceToken{Position: 8}
	renewed := dcb.FenceToken{Position: 6, LogIndex: 7}
	run.Answer = decide.Answer{Verdict: decide.TokenOutdated, Err: dcb.NewFencedError(renewed, 0)}
	owner.HandleAnswer(run)
	origin.receiveBatch(owner.takeSent())
	owner.receiveBatch(origin.takeSent())
	require.Equal(t, renewed, owner.executor.submitted[1].FenceToken)
}

func TestEndedCallGetsNoNewToken(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	command := f.submitCommand(ctx, "command")
	id := f.takeSent().Commands[0].Id
	cancel()
	f.receiveReply(&tagstorev1.RoutedReply{Id: id, Kind: tagstorev1.ReplyKind_REPLY_KIND_TOKEN_OUTDATED, FencePosition: 9})
	require.ErrorIs(t, command.Answer.Err, context.Canceled)
	require.Empty(t, f.takeSent().Commands)
}

func TestLateReplyDoesNotAnswerAnotherCommand(t *testing.T) {
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	abandoned := f.submitCommand(ctx, "abandoned")
	id := f.takeSent().Commands[0].Id
	cancel()
	f.Tick()
	require.Equal(t, []*decide.Command{abandoned}, f.flushEpoch().Answered)
	require.ErrorIs(t, abandoned.Answer.Err, context.Canceled)
	f.submitCommand(t.Context(), "next")
	for _, id := range []uint64{id, id, 1 << 40} {
		f.receiveReply(&tagstorev1.RoutedReply{Id: id, Kind: tagstorev1.ReplyKind_REPLY_KIND_COMMITTED})
	}
	require.Empty(t, f.flushEpoch().Answered)
}

func TestLostLinkResendsInOrderAndEndsTheCallsOfItsPeer(t *testing.T) {
	f := newFixture(t)
	f.submitCommand(t.Context(), "answered")
	first := f.submitCommand(t.Context(), "first")
	f.receiveReply(&tagstorev1.RoutedReply{Id: f.takeSent().Commands[0].Id, Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED})
	second := f.submitCommand(t.Context(), "second")
	f.receiveBatch(&tagstorev1.CommandBatch{Commands: []*tagstorev1.RoutedCommand{newRoutedCommand()}})
	inbound := f.executor.submitted[0]
	f.receiveFrame(&tagstorev1.GatewayFrame{LeftSessionIds: []uint64{peerSessionID}})
	require.Error(t, inbound.Call.Err())
	unsent := f.submitCommand(t.Context(), "unsent")
	f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, f.memberID)})
	require.Equal(t, []*decide.Command{inbound, first, second, unsent}, f.executor.submitted)
	require.True(t, first.MayHaveCommitted && first.KeyMayBeUsed && first.IsOwned)
	require.False(t, unsent.MayHaveCommitted)
}

func TestCommandThatCannotBeRoutedRunsAtItsOrigin(t *testing.T) {
	f := newFixture(t)
	f.submitCommand(t.Context(), "invalid")
	f.submitCommand(t.Context(), strings.Repeat("x", MaxPayloadBytes+1))
	require.Len(t, f.executor.submitted, 2)
	for _, corrupt := range []func(*tagstorev1.RoutedCommand){
		func(c *tagstorev1.RoutedCommand) { c.Command = []byte("invalid") },
		func(c *tagstorev1.RoutedCommand) { c.FoldsHash++ },
		func(c *tagstorev1.RoutedCommand) { c.RouteIndex = 1 },
		func(c *tagstorev1.RoutedCommand) { c.IdempotencyKey = nil },
		func(c *tagstorev1.RoutedCommand) { c.FenceLogIndex = 0 },
	} {
		command := newRoutedCommand()
		corrupt(command)
		f.receiveBatch(&tagstorev1.CommandBatch{Commands: []*tagstorev1.RoutedCommand{command}})
		require.Equal(t, tagstorev1.ReplyKind_REPLY_KIND_DECLINED, f.takeSent().Replies[0].Kind)
	}
	require.Len(t, f.executor.submitted, 2)
}

func TestCommandWaitsBrieflyForTheTableOfItsSender(t *testing.T) {
	for expectedOwnership, release := range map[bool]func(*fixture){
		true: func(f *fixture) {
			f.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 2})
			f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, f.memberID)})
		},
		false: (*fixture).Tick,
	} {
		f, command := newFixture(t), newRoutedCommand()
		command.TableVersion = 2
		f.receiveBatch(&tagstorev1.CommandBatch{Commands: []*tagstorev1.RoutedCommand{command}})
		f.Tick()
		require.Empty(t, f.executor.submitted)
		release(f)
		require.Equal(t, expectedOwnership, f.executor.submitted[0].IsOwned)
	}
}

func TestBurstBeyondTheWindowWaitsAtItsOrigin(t *testing.T) {
	const windowCount = ownerWindowBytes / MaxPayloadBytes
	f, value := newFixture(t), strings.Repeat("x", MaxPayloadBytes)
	for range windowCount + 2 {
		f.submitCommand(t.Context(), value)
	}
	require.Len(t, f.takeSent().Commands, windowCount)
	f.receiveReply(&tagstorev1.RoutedReply{Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED})
	require.Len(t, f.takeSent().Commands, 1)
	f.Close(context.Canceled)
	require.Len(t, f.flushEpoch().Answered, windowCount+1)
}

func TestCommandWithoutAnOwnerRunsHereOnlyIfTheStoreAnswers(t *testing.T) {
	f := newUnconnectedFixture(t)
	f.submitCommand(t.Context(), "command")
	f.EndSession(f.sessionID)
	for tick := range 10 * maxProbeCount {
		f.Tick()
		require.Equal(t, tick == 0, f.flushEpoch().NeedsProbe)
	}
	for range maxProbeCount {
		require.Empty(t, f.executor.submitted)
		f.CompleteProbe(nil)
		f.Tick()
	}
	f.submitCommand(t.Context(), "command")
	require.Len(t, f.executor.submitted, 2)
}

func TestWaitingCommandsFailOnceTheClientGivesUpOnTheStore(t *testing.T) {
	f := newFixture(t)
	sent := f.submitCommand(t.Context(), "sent")
	f.EndSession(f.sessionID)
	unsent := f.submitCommand(t.Context(), "unsent")
	f.CompleteProbe(dcb.Errorf(dcb.CodeUnavailable, "no gateway"))
	require.Equal(t, []*decide.Command{sent, unsent}, f.flushEpoch().Answered)
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(sent.Answer.Err))
	require.Equal(t, dcb.CodeUnavailable, dcb.GetCode(unsent.Answer.Err))
}

func TestDeadlineEndsTheCallAtTheOwner(t *testing.T) {
	origin, owner := newFixture(t), newFixture(t)
	owner.now = time.Hour
	origin.Submit(&decide.Command{Value: "command", Items: newItems("hot"), Key: "key", Call: t.Context(), Deadline: origin.now + time.Second})
	owner.receiveBatch(origin.takeSent())
	call := owner.executor.submitted[0].Call
	owner.SetTime(time.Hour + time.Second)
	require.NoError(t, call.Err())
	owner.SetTime(time.Hour + time.Second + time.Millisecond)
	require.ErrorIs(t, call.Err(), context.DeadlineExceeded)
}

func TestProxyIsTriedOnlyUntilAnAdvertisedAddressHasWorked(t *testing.T) {
	failSession := func(f *fixture) (usesProxy bool) {
		f.EndSession(f.sessionID)
		f.Tick()
		opened := f.flushEpoch().Opened
		opening := opened[slices.IndexFunc(opened, func(o Opening) bool { return o.Gateway != nil })]
		f.sessionID = opening.ID
		return opening.UsesProxy
	}
	require.False(t, failSession(newFixture(t)))
	f := newUnconnectedFixture(t)
	f.receiveFrame(&tagstorev1.GatewayFrame{Coordinators: []*tagstorev1.GatewayAddress{testGateway}})
	f.sessionID = f.flushEpoch().Opened[0].ID
	require.Equal(t, []bool{true, false, true}, []bool{failSession(f), failSession(f), failSession(f)})
}

func TestRouteIsTheHottestItemOfTheMostCommonFold(t *testing.T) {
	promos := &decide.Fold{CodeHash: 2}
	for name, test := range map[string]struct {
		newItems                    func(unique string) []decide.Item
		expectedRoute, expectedLink int
	}{
		"HotterItem":  {func(unique string) []decide.Item { return newItems(unique, "hot") }, 1, 0},
		"TwoHotItems": {func(string) []decide.Item { return newItems("hot", "other") }, 0, 1},
		"HotNarrowItem": {func(string) []decide.Item {
			return append(newItems("hot"), decide.NewItem(testFold, []string{"hot", "section"}))
		}, 0, noItem},
		"ColdEnclosingItem": {func(unique string) []decide.Item {
			return append([]decide.Item{decide.NewItem(testFold, []string{"customer", unique})}, newItems(unique)...)
		}, 1, noItem},
		"OptionalHotItemOfTheSameFold": {func(unique string) []decide.Item {
			if !strings.HasSuffix(unique, "0") {
				return newItems(unique)
			}
			return newItems(unique, "promo")
		}, 0, 1},
		"OptionalHotItem": {func(unique string) []decide.Item {
			if !strings.HasSuffix(unique, "0") {
				return newItems(unique)
			}
			return append([]decide.Item{decide.NewItem(promos, []string{"promo"})}, newItems(unique)...)
		}, 1, noItem},
	} {
		chooser := routeChooser{folds: map[*decide.Fold]*foldFrequency{}}
		var route, link int
		for index := range 5001 {
			items := test.newItems(fmt.Sprint(index))
			route = chooser.chooseRoute(items)
			link = chooser.findLinkedItem(items, route)
		}
		require.Equal(t, [2]int{test.expectedRoute, test.expectedLink}, [2]int{route, link}, name)
	}
}

func TestUniqueItemNeverPassesForAHotOne(t *testing.T) {
	chooser := routeChooser{folds: map[*decide.Fold]*foldFrequency{}}
	for index := range 50_000 {
		chooser.chooseRoute(newItems(fmt.Sprint("hot", index%50)))
		route := chooser.chooseRoute(newItems(fmt.Sprint("show", index), fmt.Sprint("customer", index)))
		require.Zero(t, route)
	}
}

func TestItemThatEveryCommandOnlyReadsStopsBeingTheRoute(t *testing.T) {
	origin, owner, settings := newFixture(t), newFixture(t), &decide.Fold{CodeHash: 2}
	var routes []int
	for index := range 2 * minCommitCount {
		items := append([]decide.Item{decide.NewItem(settings, []string{"settings"})}, newItems(fmt.Sprint("show", index))...)
		command := &decide.Command{Value: "command", Items: items, Key: "key", Call: t.Context()}
		origin.Submit(command)
		routes = append(routes, command.RouteIndex)
		routed := newRoutedCommand()
		routed.Id = origin.takeSent().Commands[0].Id
		owner.receiveBatch(&tagstorev1.CommandBatch{Commands: []*tagstorev1.RoutedCommand{routed}})
		run := owner.executor.submitted[index]
		run.Answer = decide.Answer{Verdict: decide.Committed, Result: "ok", EventCount: 1, UnwrittenItems: 1}
		owner.HandleAnswer(run)
		origin.receiveBatch(owner.takeSent())
	}
	require.Equal(t, []int{0, 1}, slices.Compact(routes))
}

func TestNewOwnerWaitsForThePreviousOneButNotForEver(t *testing.T) {
	for name, release := range map[string]func(*fixture){
		"Released": func(f *fixture) { f.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 2}) },
		"Left":     func(f *fixture) { f.receiveFrame(&tagstorev1.GatewayFrame{LeftSessionIds: []uint64{peerSessionID}}) },
		"TimedOut": (*fixture).Tick,
		"Closed":   func(f *fixture) { f.Close(context.Canceled) },
	} {
		f := newFixture(t)
		f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, f.memberID)})
		f.submitCommand(t.Context(), "command")
		for range maxHandoverTicks - 1 {
			f.Tick()
			f.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 1})
		}
		require.Empty(t, f.executor.submitted, name)
		release(f)
		require.Len(t, f.executor.submitted, 1, name)
	}
}

func TestEveryTableIsReleasedOnceTheLostSlotsAreIdle(t *testing.T) {
	f := newFixture(t)
	getReleasedVersion := func() uint64 { return f.takeSent().ReleasedVersion }
	require.EqualValues(t, 1, getReleasedVersion(), "the peer may have seen a version in which this member owned its slots")
	f.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 2})
	f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, f.memberID)})
	command := f.submitCommand(t.Context(), "command")
	f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(3, peerMemberID)})
	require.Zero(t, getReleasedVersion())
	f.RecordAnswer(command)
	require.EqualValues(t, 3, getReleasedVersion())
}

func TestSuccessorGetsTheBacklogAndTheFinalState(t *testing.T) {
	previous, successor := newFixture(t), newFixture(t)
	previous.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 2})
	previous.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, previous.memberID)})
	appending, queued := previous.submitCommand(t.Context(), "appending"), previous.submitCommand(t.Context(), "queued")
	previous.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(3, peerMemberID)})
	successor.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(3, successor.memberID)})
	require.True(t, previous.executor.isWithdrawn(queued))
	queued.Answer.Err = decide.ErrWithdrawn
	require.False(t, previous.RecordAnswer(queued))
	successor.receiveBatch(previous.takeSent())
	require.Empty(t, successor.executor.submitted)
	previous.executor.snapshot = decide.Snapshot{Data: []byte("state"), Position: 1}
	require.True(t, previous.RecordAnswer(appending))
	successor.receiveBatch(previous.takeSent())
	require.Len(t, successor.executor.submitted, 1)
	require.Equal(t, previous.executor.snapshot, successor.executor.snapshot)
}

// When several processes close, a slot passes through owners that get no command for most of its items.
func TestUnusedStatePassesOnToTheNextOwner(t *testing.T) {
	f := newFixture(t)
	received := []*tagstorev1.StateSnapshot{{Key: 5, Position: 1, Data: []byte("state")}}
	f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, f.memberID)})
	f.receiveBatch(&tagstorev1.CommandBatch{ReleasedVersion: 2, Snapshots: received})
	require.Empty(t, f.takeSent().Snapshots)
	f.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(3, peerMemberID)})
	sent := f.takeSent().Snapshots
	require.Len(t, sent, 1)
	require.Equal(t, "state", string(sent[0].Data))
}

func TestFormerOwnerReturnsACommandOnlyOnce(t *testing.T) {
	origin, former := newFixture(t), newFixture(t)
	former.receiveFrame(&tagstorev1.GatewayFrame{Table: newTable(2, peerMemberID)})
	origin.submitCommand(t.Context(), "command")
	former.receiveBatch(origin.takeSent())
	require.Empty(t, former.executor.submitted)
	origin.receiveBatch(former.takeSent())
	former.receiveBatch(origin.takeSent())
	require.False(t, former.executor.submitted[0].MayHaveCommitted)
}

func TestCommandThatTwoLostOwnersHadIsNotSentToAThird(t *testing.T) {
	f := newFixture(t)
	var commands []*decide.Command
	answerPing := func(index uint64) {
		sent := f.takeSent().Commands
		require.Len(t, sent, 1)
		payload, _ := (&tagstorev1.CommandBatch{Replies: []*tagstorev1.RoutedReply{{Id: sent[0].Id}}}).MarshalVT()
		f.receiveFrame(&tagstorev1.GatewayFrame{Batches: []*tagstorev1.RelayedBatch{{SessionId: peerSessionID + index, Payload: payload}}})
	}
	// The second owner was lost together with the first, and never gets a command.
	for index := range uint64(3) {
		if index == 2 {
			answerPing(index)
		}
		if index != 1 {
			commands = append(commands, f.submitCommand(t.Context(), fmt.Sprint(len(commands))))
			require.Len(t, f.takeSent().Commands, len(commands))
		}
		f.receiveFrame(&tagstorev1.GatewayFrame{
			Joined:         []*tagstorev1.PeerSession{{SessionId: peerSessionID + index + 1, MemberId: peerMemberID + index + 1}},
			LeftSessionIds: []uint64{peerSessionID + index}, Table: newTable(index+2, peerMemberID+index+1),
		})
	}
	answerPing(3)
	sent := f.takeSent().Commands
	require.Len(t, sent, 1)
	require.Equal(t, "1", string(sent[0].Command))
	require.Equal(t, dcb.CodeOutcomeUnknown, dcb.GetCode(commands[0].Answer.Err))
}

func TestBacklogStaysAtItsOriginAndRefusesNewCommands(t *testing.T) {
	f := newFixture(t)
	for range ownerWindowCount + 1 {
		f.submitCommand(t.Context(), "command")
	}
	sent := f.takeSent().Commands
	require.Len(t, sent, ownerWindowCount)
	f.SetTime(f.now + maxQueueDelay)
	f.forwarder.recordBacklogs()
	require.NoError(t, f.submitCommand(t.Context(), "slowdown").Answer.Err)
	f.receiveReply(&tagstorev1.RoutedReply{Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED, Id: sent[1].Id})
	f.SetTime(f.now + 12*maxQueueDelay)
	f.forwarder.recordBacklogs()
	require.ErrorIs(t, f.submitCommand(t.Context(), "refused").Answer.Err, decide.ErrOverloaded)
	f.receiveReply(&tagstorev1.RoutedReply{Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED})
	require.NoError(t, f.submitCommand(t.Context(), "queued").Answer.Err)
}

// The owner is the second in the table, so it replies through the second relay.
func TestCommandIsLostWithEitherLinkAndItsLateReplyIsIgnored(t *testing.T) {
	for lostIndex := range 2 {
		f, table := newFixture(t), newTable(2, peerMemberID)
		table.Owners, table.Slots = []uint64{f.memberID, peerMemberID}, slices.Repeat([]uint32{1}, tagstorev1.SlotCount)
		table.Relays, table.ActiveRelayCount = append(table.Relays, &tagstorev1.GatewayAddress{Id: 2}), 2
		f.receiveFrame(&tagstorev1.GatewayFrame{Table: table})
		sessionIDs := []SessionID{f.sessionID, f.flushEpoch().Opened[0].ID}
		f.sessionID = sessionIDs[1]
		f.receiveFrame(&tagstorev1.GatewayFrame{Joined: []*tagstorev1.PeerSession{{SessionId: peerSessionID, MemberId: peerMemberID}}})
		command := f.submitCommand(t.Context(), "command")
		for range ownerWindowCount {
			f.submitCommand(t.Context(), "the last of these exceeds the window")
		}
		sent := f.takeSent().Commands[0]
		require.Equal(t, f.network.linksByMember[peerMemberID][1].id, sent.ReplyLinkId)

		f.EndSession(sessionIDs[lostIndex])
		f.sessionID = sessionIDs[1-lostIndex]
		resent := f.takeSent().Commands[0]
		require.True(t, resent.MayHaveCommitted)
		f.receiveReply(&tagstorev1.RoutedReply{Id: sent.Id, Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED})
		require.Empty(t, f.flushEpoch().Answered)
		f.receiveReply(&tagstorev1.RoutedReply{Id: resent.Id, Kind: tagstorev1.ReplyKind_REPLY_KIND_REFUSED})
		require.Equal(t, []*decide.Command{command}, f.flushEpoch().Answered)
	}
}

func (e *fakeExecutor) GetQueueDelay() time.Duration { return time.Second }

func TestSaturatedOwnerReportsItsQueueAlthoughAnswersComeInBursts(t *testing.T) {
	f := newFixture(t)
	f.reporter.canHandOver = true
	for index := range 40 {
		f.SetTime(f.Router.now + pacing.HeartbeatInterval)
		f.reporter.startedCount += 5000
		f.reporter.finishedCount += 3000 + index%2*4000
		f.RecordBusyTime(time.Duration(60+index%2*40) * time.Millisecond)
		if _, delay := f.reporter.takeDelays(); index > 10 {
			require.Equal(t, time.Second, delay)
		}
	}
}

func TestOwnerThatClosesDoesNotCountAsLost(t *testing.T) {
	origin, owner := newFixture(t), newFixture(t)
	command := origin.submitCommand(t.Context(), "command")
	owner.Leave()
	origin.receiveBatch(owner.takeSent())
	origin.receiveFrame(&tagstorev1.GatewayFrame{LeftSessionIds: []uint64{peerSessionID}})
	require.True(t, command.MayHaveCommitted)
	require.Zero(t, command.LostOwnerIDs)
}
