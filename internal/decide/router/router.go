// Package router sends each command to the process that owns its route item. It is a
// state machine without goroutines, clocks or sockets, in front of a decide.Executor.
//
// The processes that run one decider are the members of a group. A member asks any node
// for the group's coordinator and its standby, two gateways, and reports a sample of its
// route items to both (report.go). The coordinator answers with a table of owners and relays
// (table.go). The member keeps a session with each relay (session.go), and through it a link
// to each other member, which carries commands (forward.go) and replies (inbound.go). A new
// owner waits for the previous one to finish (handover.go), and a command for a link (wait.go).
//
// A link either delivers in order or ends, and its commands are then routed again as
// possible duplicates. No answer depends on the table: any member may run any
// command, the store checks every append, and idempotency keys make a resend safe.
package router

import (
	"cmp"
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

// Executor is the part of decide.Executor that the router uses.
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
	// RunChecks, if set, lets members compare their rules (comparison.go). After an error, the host must stop.
	RunChecks func([]Check) error
	// OnDecline, if set, observes each command that runs here because its owner has other rules.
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

// Router routes the commands of one process. It has a single owner, which also owns the executor.
type Router struct {
	config   Config
	memberID uint64
	routes   routeChooser
	reporter reporter
	// now is the time of the last SetTime or Flush.
	now    time.Duration
	timers Timers

	// sessions has at most one element per gateway.
	sessions      []*session
	lastSessionID SessionID
	hasDirectPath bool
	detector      tagstorev1.FailureDetector
	// coordinators is empty until a node has named them. The standby is second.
	coordinators []*tagstorev1.GatewayAddress
	// isCoordinatorLost is set from the end of a session with the first of them until the next is established.
	isCoordinatorLost bool
	// table is nil until a coordinator has sent one, together with rank.
	table *tagstorev1.RoutingTable
	rank  uint32
	// ownerLinks has an element for each owner of table. It is nil for this member, and for an owner without a link.
	ownerLinks []*link
	// snapshots are the states that earlier owners left, by key, until a command needs them.
	snapshots map[uint64]decide.Snapshot

	comparer comparer
	forwards forwardTable
	waiting  waitQueue
	// unansweredCount counts the commands in waiting, in forwards and in the queues of links.
	unansweredCount int
	inbound         inboundQueue
	handover        handover

	isLeaving bool
	// closeErr is set by Close.
	closeErr error
	// idleTicks counts the ticks since the last command.
	idleTicks        int
	output, returned Output
	encoder          batchEncoder
}

// New returns a router, whose first Flush opens a session.
func New(config Config) *Router {
	r := &Router{config: config, memberID: config.Random.Uint64() | 1, snapshots: map[uint64]decide.Snapshot{}}
	r.routes.folds, r.reporter.snapshotTimes = map[*decide.Fold]*foldFrequency{}, map[uint64]time.Duration{}
	r.handover.heldSlots, r.handover.releasedVersions = map[uint64]bool{}, map[uint64]uint64{}
	r.comparer.runChecks = config.RunChecks
	r.maintainSessions()
	return r
}

// SetTime dates the inputs that follow.
func (r *Router) SetTime(now time.Duration) { r.now = now }

// Submit takes a command of this process, with everything set except RoutedAt, RouteIndex, IsOwned and
// IsForwarded. It comes back in Output.Answered, or in that of the executor. Answer.ExecutionCount then counts its runs elsewhere.
func (r *Router) Submit(command *decide.Command) {
	if command.QueryError != nil {
		r.config.Executor.Submit(command)
		return
	}
	r.recordIntake(command)
	command.RouteIndex = r.routes.chooseRoute(command.Items)
	if r.config.DisableForwarding {
		r.executeCommand(command)
		return
	}
	r.reporter.sampleCommand(command, &r.routes, r.config.Random)
	if r.isOverloaded(command) {
		r.answerCommand(command, decide.Answer{Err: decide.ErrOverloaded})
		return
	}
	r.routeCommand(command)
}

// routeCommand submits command to the executor, forwards it, or makes it wait.
func (r *Router) routeCommand(command *decide.Command) {
	if err := cmp.Or(r.closeErr, r.checkLostOwners(command)); err != nil {
		r.answerCommand(command, decide.Answer{Err: err})
		return
	}
	var target *link
	command.IsOwned = false
	if r.table != nil {
		owner := r.findOwner(command.Items[command.RouteIndex].Key)
		if command.IsOwned = owner != noOwner && r.table.Owners[owner] == r.memberID; owner == noOwner || command.IsOwned {
			r.executeCommand(command)
			return
		}
		target = r.ownerLinks[owner]
	}
	switch {
	case target != nil:
		r.forwardCommand(command, target)
	case !r.waiting.isRoutingImpossible():
		r.unansweredCount++
		r.waiting.commands = append(r.waiting.commands, command)
	default:
		r.executeCommand(command)
	}
}

// rerouteCommands takes commands that unansweredCount includes.
func (r *Router) rerouteCommands(commands []*decide.Command) {
	r.unansweredCount -= len(commands)
	for _, command := range commands {
		r.routeCommand(command)
	}
}

// RecordAnswer takes a command of Submit that the executor has answered. It reports false if it has routed the command again.
func (r *Router) RecordAnswer(command *decide.Command) (isFinal bool) {
	if command.QueryError != nil {
		return true
	}
	r.finishExecution(command)
	if errors.Is(command.Answer.Err, decide.ErrWithdrawn) {
		command.Answer = decide.Answer{ExecutionCount: command.Answer.ExecutionCount}
		r.routeCommand(command)
		return false
	}
	r.routes.recordWrites(command)
	return true
}

func (r *Router) answerCommand(command *decide.Command, answer decide.Answer) {
	answer.ExecutionCount += command.Answer.ExecutionCount
	command.Answer = answer
	r.output.Answered = append(r.output.Answered, command)
}

// Tick must be called every GetTickInterval, in one queue with the calls of
// Receive, so that a backlog in the host is not mistaken for an unresponsive gateway.
func (r *Router) Tick() {
	r.countIdleTick()
	r.expireSessions()
	r.maintainSessions()
	r.submitHeldCommands(true)
	r.expireHandover()
	r.dropCommands(maxSweepCount, func(command *decide.Command) error { return command.Call.Err() })
	r.output.NeedsProbe = r.output.NeedsProbe || r.waiting.startProbe()
}

// dropCommand answers a command that unansweredCount includes, and reports true, unless err is nil.
func (r *Router) dropCommand(command *decide.Command, err error) bool {
	if err != nil {
		r.unansweredCount--
		r.answerCommand(command, decide.Answer{Err: err})
	}
	return err != nil
}

// dropCommands answers the commands that wait for another member, if getError returns an error for them. It checks maxCount of each queue.
func (r *Router) dropCommands(maxCount int, getError func(*decide.Command) error) {
	drop := func(command *decide.Command) bool { return r.dropCommand(command, getError(command)) }
	dropOldest := func(queue []*decide.Command) []*decide.Command {
		count := min(maxCount, len(queue))
		return slices.Delete(queue, len(slices.DeleteFunc(queue[:count], drop)), count)
	}
	r.waiting.commands = dropOldest(r.waiting.commands)
	for _, l := range r.ownerLinks {
		if l != nil {
			l.queue = dropOldest(l.queue)
		}
	}
	for range min(maxCount, len(r.forwards.entries)) {
		id := r.forwards.sweepIndex % len(r.forwards.entries)
		r.forwards.sweepIndex = id + 1
		// The ID stays in use until the owner has replied.
		if entry := &r.forwards.entries[id]; entry.command != nil && drop(entry.command) {
			entry.command = nil
		}
	}
}

// Flush returns the frames that are due. It never calls Executor.Submit. now is the clock of
// Frame.ReceivedAt. A member whose host sends no frame for 400 ms loses its sessions and its items.
func (r *Router) Flush(now time.Duration) *Output {
	r.now, r.output.FlushAt = now, decide.Never
	r.queueReports(now)
	r.releaseLostSlots()
	for _, s := range r.sessions {
		r.flushSession(s, now)
	}
	clear(r.returned.Answered)
	clear(r.returned.Frames)
	r.returned, r.output = r.output, Output{Frames: r.returned.Frames[:0], Answered: r.returned.Answered[:0]}
	return &r.returned
}

// Leave asks the coordinator to assign the items of this process to others. The router keeps working.
func (r *Router) Leave() {
	r.isLeaving = true
	r.endIdleness()
	r.requestReport()
}

// IsDrained reports, after Leave and a Flush, whether the process can end without making anybody resend.
// Commands that were sent to it before the senders had the new table are the exception.
func (r *Router) IsDrained() bool {
	if r.unansweredCount > 0 || r.inbound.unansweredCount > 0 || slices.ContainsFunc(r.sessions, (*session).hasPayloads) {
		return false
	}
	return r.findCoordinatorSession() == nil || !slices.Contains(r.table.GetOwners(), r.memberID)
}

// Close fails the commands that wait for other members with err, and ends all links, whose commands
// their origins resend. The executor's answers and one Flush may follow. The host ends the streams.
func (r *Router) Close(err error) {
	r.closeErr = err
	r.dropCommands(math.MaxInt, func(*decide.Command) error { return err })
	for _, s := range r.sessions {
		for _, l := range s.links {
			l.hasEnded = true
		}
	}
	r.sessions = nil
	r.resumeReleasedSlots()
}
