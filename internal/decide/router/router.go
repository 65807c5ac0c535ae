package router

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// DefaultOwnerCount is small, because each further owner makes every batch smaller and the queue of a lock longer.
	DefaultOwnerCount = 16
	// MaxPayloadBytes bounds an encoded command or result. A command with a larger one runs where it was submitted.
	MaxPayloadBytes = 256 << 10
	// maxSweepCount bounds the calls of one queue that a tick checks for their end.
	maxSweepCount = 2048
)

// Executor is the part of decide.Executor that the router uses. Calls without a result may take effect later, in order, on another goroutine.
type Executor interface {
	Submit(*decide.Command)
	Withdraw(isSelected func(*decide.Command) bool)
	SetPeerCount(int)
	ObservePosition(uint64)
	GetPosition() uint64
	GetQueueDelay() time.Duration
	GetSetWaitCount() uint64
	GetFenceToken() dcb.FenceToken
	RaiseFenceToken(dcb.FenceToken)
	ExportSnapshot(decide.Item) (decide.Snapshot, bool)
	ReleaseRoutes(isSelected func(key uint64) bool) []decide.RouteSnapshot
	ImportSnapshot(decide.Item, decide.Snapshot)
}

// Config configures a Router.
type Config struct {
	Executor Executor
	Random   *rand.Rand
	// OwnerCount bounds the members that own items. It is at least 1.
	OwnerCount int
	// DisableForwarding runs the commands of this process here. It still runs those of others.
	DisableForwarding bool
	// EncodeCommand and EncodeResult serialize Command.Value and Answer.Result. The
	// router does not retain their result. After an error, the origin runs the command.
	EncodeCommand, EncodeResult func(any) ([]byte, error)
	// HasReplyFormat is set if the encoding of EncodeResult differs from Answer.EncodedResult.
	HasReplyFormat bool
	// OnDecline, if set, observes each command that runs here because its owner has declined it.
	OnDecline func(error)
}

// Output is the work that a Flush leaves to the host, in the order of its fields. It is valid until the next Flush.
type Output struct {
	Opened []Opening
	Frames []OutgoingFrame
	// Closed lists the sessions whose streams the host must cancel.
	Closed []SessionID
	// NeedsProbe asks the host to read the head of the log, with its usual retries, and to call CompleteProbe.
	NeedsProbe bool
	// Answered has commands of Submit that did not go to the executor. An answer from
	// another member has the Result of Decoder.DecodeResult.
	Answered []*decide.Command
	// FlushAt is the time of the next Flush, unless an input comes first.
	FlushAt time.Duration
	// IsPacing is set if commands or replies wait for a frame. Further ones would too, so the host may keep them until FlushAt.
	IsPacing bool
}

// SessionID identifies a stream of the Routing service.
type SessionID uint64

// Opening asks the host for a stream, whose first frame has a tagstorev1.SessionRequest with
// these IDs. The host passes its frames to Receive, and calls EndSession when it ends or fails to open.
type Opening struct {
	ID       SessionID
	MemberID uint64
	// Gateway is nil for a query of the coordinators, which may go to any node.
	Gateway *tagstorev1.GatewayAddress
	// UsesProxy is set if Gateway.Address did not answer. The host then dials a node that does.
	UsesProxy bool
}

// OutgoingFrame is a frame for the stream of a session. The host may retain it.
type OutgoingFrame struct {
	ID    SessionID
	Frame *tagstorev1.MemberFrame
}

// Router routes the commands of one process. It is not safe for concurrent use.
type Router struct {
	environment
	network   network
	routes    routeChooser
	forwarder forwarder
	responder responder
	handover  handover
	reporter  reporter
	// returned is the result of the last Flush, whose memory the next one reuses.
	returned Output
}

// New returns a router, whose first Flush opens a session.
func New(config Config) *Router {
	r := &Router{environment: environment{config: config, memberID: config.Random.Uint64() | 1}}
	shared := &r.environment
	r.routes.folds = map[*decide.Fold]*foldFrequency{}
	r.network = network{environment: shared, linksByMember: map[uint64][]*link{}}
	r.forwarder = forwarder{environment: shared, network: &r.network, handover: &r.handover, reporter: &r.reporter, routes: &r.routes}
	r.responder = responder{environment: shared, network: &r.network, handover: &r.handover}
	r.reporter = reporter{environment: shared, network: &r.network, snapshotTimes: map[uint64]time.Duration{}}
	r.handover = handover{
		environment: shared, network: &r.network, reporter: &r.reporter, returnCommand: r.returnCommand,
		snapshots: map[uint64]decide.Snapshot{}, heldSlots: map[uint64]bool{}, releasedVersions: map[uint64]uint64{},
	}
	r.network.openMissingSessions()
	return r
}

// SetTime dates the inputs that follow.
func (r *Router) SetTime(now time.Duration) {
	r.now = now
	r.sharedNow.Store(int64(now))
}

// SetAppendAddress names the gateway that takes the appends of this process, which should not be a relay too.
func (r *Router) SetAppendAddress(address string) { r.reporter.appendAddress = address }

// RecordBusyTime takes time that the host has spent on running commands.
func (r *Router) RecordBusyTime(duration time.Duration) { r.reporter.busyTime += duration }

// RecordStall takes time in which the process did not run although it could have.
func (r *Router) RecordStall(duration time.Duration) { r.reporter.stallTime += duration }

// GetTimers returns the sums since New.
func (r *Router) GetTimers() Timers { return r.timers }

// GetTickInterval returns the current interval of Tick, heartbeats and reports.
func (r *Router) GetTickInterval() time.Duration { return r.network.getTickInterval() }

// HasItems reports whether the routing table names this member as an owner.
func (r *Router) HasItems() bool { return slices.Contains(r.table.GetOwners(), r.memberID) }

// Submit takes a command of this process, with everything set except RoutedAt, RouteIndex, IsOwned and
// IsForwarded. It comes back in Output.Answered, or in that of the executor. Answer.ExecutionCount then counts its runs elsewhere.
func (r *Router) Submit(command *decide.Command) {
	if command.QueryError != nil {
		r.config.Executor.Submit(command)
		return
	}
	r.recordIntake(command)
	command.RouteIndex = r.routes.chooseRoute(command.Items)
	if r.config.DisableForwarding || command.HasGuards {
		r.handover.executeCommand(command)
		return
	}
	if r.reporter.sampleCommand(command, &r.routes); r.forwarder.isOverloaded(command) {
		r.answerCommand(command, decide.Answer{Err: decide.ErrOverloaded})
	} else {
		r.forwarder.routeCommand(command)
	}
}

func (r *Router) recordIntake(command *decide.Command) {
	r.network.endIdleness()
	command.RoutedAt = r.now
	r.timers.Intake.recordDuration(r.now - command.ArrivedAt)
	// A wait for the driver's window is due to the owners of earlier commands, and must not count against this member.
	r.reporter.intake.recordDuration(r.now - max(command.ArrivedAt, command.AdmittedAt))
}

func (r *Router) returnCommand(command *decide.Command) {
	if command.IsForwarded {
		r.responder.submitCall(command.Call.(*inboundCall))
	} else {
		r.forwarder.routeCommand(command)
	}
}

// RecordAnswer takes a command of Submit that the executor has answered. It reports false if it has routed the command again.
func (r *Router) RecordAnswer(command *decide.Command) (isFinal bool) {
	if command.QueryError != nil {
		return true
	}
	r.handover.finishExecution(command)
	if errors.Is(command.Answer.Err, decide.ErrWithdrawn) {
		command.Answer = decide.Answer{ExecutionCount: command.Answer.ExecutionCount}
		r.forwarder.routeCommand(command)
		return false
	}
	r.routes.recordWrites(command)
	return true
}

// HandleAnswer takes a command with IsForwarded that the executor has answered.
func (r *Router) HandleAnswer(command *decide.Command) {
	r.handover.finishExecution(command)
	r.responder.sendReply(command.Call.(*inboundCall))
}

// Receive handles a frame of a session. It ignores sessions that have ended.
func (r *Router) Receive(id SessionID, frame *Frame) {
	s, message := r.network.findSessionByID(id), frame.message
	if s == nil {
		return
	}
	if r.network.handleFrame(s, frame); s.hasEnded {
		return
	}
	r.config.Executor.ObservePosition(message.Position)
	isFromCoordinator := r.network.acceptsTables(s)
	if isFromCoordinator && message.MemberCount > 0 {
		r.config.Executor.SetPeerCount(int(message.MemberCount) - 1)
	}
	if isFromCoordinator && message.Table != nil {
		s.table = message.Table
		r.applyTable(message)
	} else if len(message.Joined) > 0 {
		r.forwarder.updateOwners(nil, false)
	}
	for i := range frame.batches {
		if sender := s.findLink(frame.batches[i].senderID); sender != nil {
			r.handleBatch(sender, &frame.batches[i])
		}
	}
	r.forwarder.handleReplies(s, frame.replies)
	if left := message.LeftSessionIds; len(left) > 0 {
		r.network.endLinks(s, func(l *link) bool { return slices.Contains(left, l.peerSessionID) })
		r.handleEndedLinks()
	}
}

func (r *Router) applyTable(frame *tagstorev1.GatewayFrame) {
	previous := r.table
	r.table = frame.Table
	r.network.endIdleness()
	r.network.openMissingSessions()
	r.handover.startHandover(previous, frame.Snapshots)
	r.responder.submitHeldCommands(false)
	r.forwarder.updateOwners(nil, previous == nil || previous.IsRouting != r.table.IsRouting ||
		!slices.Equal(previous.Owners, r.table.Owners) || !slices.Equal(previous.Slots, r.table.Slots))
	r.handover.resumeReleasedSlots()
}

func (r *Router) handleBatch(sender *link, batch *receivedBatch) {
	for _, call := range batch.calls {
		r.recordIntake(&call.command)
		r.responder.handleCall(sender, call)
	}
	sender.isPeerLeaving = sender.isPeerLeaving || batch.rest.GetIsLeaving()
	if batch.rest.GetReleasedVersion() > 0 {
		r.handover.handleRelease(sender.memberID, batch.rest)
	}
}

func (r *Router) handleEndedLinks() {
	// Sessions fail at every tick of an outage, which must not cost time for each waiting command.
	if len(r.network.endedLinks) == 0 {
		return
	}
	for _, l := range r.network.endedLinks {
		r.handover.repeatRelease(l.memberID)
	}
	r.network.endedLinks = nil
	r.forwarder.updateOwners(r.forwarder.forwards.takeLostCommands(), false)
	r.handover.resumeReleasedSlots()
}

// EndSession reports that the stream of a session has ended.
func (r *Router) EndSession(id SessionID) {
	if s := r.network.findSessionByID(id); s != nil {
		r.network.endSession(s)
		r.handleEndedLinks()
	}
}

// CompleteProbe takes the outcome of the request that Output.NeedsProbe asked for. An error fails the commands that wait for an owner.
func (r *Router) CompleteProbe(err error) { r.forwarder.completeProbe(err) }

// Tick must be called every GetTickInterval, in one queue with the calls of
// Receive, so that a backlog in the host is not mistaken for an unresponsive gateway.
func (r *Router) Tick() {
	if r.network.idleTicks++; r.forwarder.unansweredCount+r.responder.unansweredCount > 0 || r.reporter.isLeaving {
		r.network.idleTicks = 0
	}
	r.network.handleTick()
	r.handleEndedLinks()
	r.responder.submitHeldCommands(true)
	r.handover.handleTick()
	r.forwarder.recordBacklogs()
	r.forwarder.dropCommands(maxSweepCount, func(command *decide.Command) error { return command.Call.Err() })
	r.output.NeedsProbe = r.output.NeedsProbe || r.forwarder.waiting.startProbe()
}

// Flush returns the frames that are due. It never calls Executor.Submit. now is the clock of
// Frame.ReceivedAt. A member whose host sends no frame for 400 ms loses its sessions and its items.
func (r *Router) Flush(now time.Duration) *Output {
	r.SetTime(now)
	r.reporter.queueReports()
	r.handover.releaseLostSlots()
	r.network.sendFrames()
	clear(r.returned.Answered)
	clear(r.returned.Frames)
	r.returned, r.output = r.output, Output{Frames: r.returned.Frames[:0], Answered: r.returned.Answered[:0]}
	return &r.returned
}

// Leave asks the coordinator to assign the items of this process to others. The router keeps working.
func (r *Router) Leave() {
	r.reporter.isLeaving, r.network.needsReport = true, true
	r.network.endIdleness()
	for _, s := range r.network.sessions {
		for _, l := range s.links {
			l.enqueueMessage(0, &tagstorev1.CommandBatch{IsLeaving: true})
		}
	}
}

// IsDrained reports, after Leave and a Flush, whether the process can end without making anybody resend.
// Commands that were sent to it before the senders had the new table are the exception.
func (r *Router) IsDrained() bool {
	if r.forwarder.unansweredCount+r.responder.unansweredCount > 0 || slices.ContainsFunc(r.network.sessions, (*session).hasPayloads) {
		return false
	}
	return r.network.findCoordinatorSession() == nil || !r.HasItems()
}

// Close fails the commands that wait for other members with err, and ends all links, whose commands
// their origins resend. The executor's answers and one Flush may follow. The host ends the streams.
func (r *Router) Close(err error) {
	r.forwarder.closeErr = err
	r.forwarder.dropCommands(math.MaxInt, func(*decide.Command) error { return err })
	for _, s := range r.network.sessions {
		r.network.endLinks(s, func(*link) bool { return true })
	}
	r.network.sessions = nil
	r.handover.resumeReleasedSlots()
}
