package router

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// An owner's window is divided among the links of a relay. It bounds the unanswered commands of all members at one owner. So
	// a burst, or the backlog of an outage, stays in the senders' queues instead of flooding the relay and the owner's loop.
	ownerWindowBytes, ownerWindowCount = 32 << 20, 1 << 15
	// New commands are refused while the oldest in the queue for their owner has waited for maxQueueDelay in an overload, as an executor does.
	maxQueueDelay = time.Second
)

var errDeclined = errors.New("its owner cannot decode it, or computes other items from it")

// forwarder takes each command of this process to its owner, which may be this member, and its answer back.
type forwarder struct {
	*environment
	network  *network
	handover *handover
	reporter *reporter
	routes   *routeChooser

	// owners has an element for each owner of the table.
	owners   []*remoteOwner
	forwards forwardTable
	waiting  waitQueue
	// unansweredCount counts the commands in waiting, in forwards and in the queues of owners.
	unansweredCount int
	// outage suspends the refusals for the age of a queue.
	outage credit.StallDetector
	// closeErr is set by Router.Close.
	closeErr error
	// message is reused for each command.
	message tagstorev1.RoutedCommand
}

type remoteOwner struct {
	memberID uint64
	// link carries the commands, and replyLink their replies. Both are nil for this member, and for one that cannot be reached.
	link, replyLink *link
	// movedVersion is the table version of the last REPLY_KIND_MOVED. Commands carry at least that, so none is returned twice for it.
	movedVersion uint64
	// awaitsPing closes the window.
	awaitsPing bool
	// unansweredCount commands of unansweredBytes await a reply. queue has those that exceed the window.
	unansweredCount, unansweredBytes int
	queue                            []*decide.Command
	// sweepIndex is where dropCommands continues in queue.
	sweepIndex int
	monitor    decide.BacklogMonitor
}

func (o *remoteOwner) isWindowFull() bool {
	senderCount := len(o.link.session.links)
	return o.awaitsPing || o.unansweredBytes*senderCount >= ownerWindowBytes || o.unansweredCount*senderCount >= ownerWindowCount
}

// routeCommand submits command to the executor, forwards it, or makes it wait.
func (f *forwarder) routeCommand(command *decide.Command) {
	if err := cmp.Or(f.closeErr, f.checkLostOwners(command)); err != nil {
		f.answerCommand(command, decide.Answer{Err: err})
		return
	}
	owner := f.findRemoteOwner(command)
	command.IsOwned = owner != nil && owner.memberID == f.memberID
	isReachable := owner != nil && owner.link != nil
	if lostID := command.LostOwnerIDs[0]; isReachable && lostID != 0 && lostID != owner.memberID && !owner.awaitsPing {
		// An owner that was lost together with the first must not count as the second. It declines the empty command at once.
		owner.awaitsPing = true
		owner.link.enqueueMessage(commandsField, &tagstorev1.RoutedCommand{Id: f.forwards.addEntry(nil, owner).id})
	}
	switch {
	case isReachable && len(owner.queue) == 0 && !owner.isWindowFull():
		f.sendCommand(command, owner)
	case isReachable:
		f.unansweredCount++
		owner.queue = append(owner.queue, command)
	case command.IsOwned || owner == nil && f.table != nil || f.waiting.isRoutingImpossible():
		f.handover.executeCommand(command)
	default:
		f.unansweredCount++
		f.waiting.commands = append(f.waiting.commands, command)
	}
}

func (f *forwarder) findRemoteOwner(command *decide.Command) *remoteOwner {
	if index := findOwner(f.table, getSlot(command)); index != noOwner {
		return f.owners[index]
	}
	return nil
}

// updateOwners follows each change of the table or the links. It routes lost again, and then the unsent commands whose owner or link may have changed.
func (f *forwarder) updateOwners(lost []*decide.Command, hasNewOwners bool) {
	unsent, previous := lost, map[uint64]*remoteOwner{}
	for _, owner := range f.owners {
		// Only a reply advances a queue, and none follows once the commands in its window are lost.
		if previous[owner.memberID] = owner; hasNewOwners || owner.link != nil && !owner.isWindowFull() {
			unsent, owner.queue = append(unsent, owner.queue...), nil
		}
	}
	f.owners = nil
	isComplete, hasNewLink := f.table != nil, hasNewOwners
	for _, memberID := range f.table.GetOwners() {
		owner := cmp.Or(previous[memberID], &remoteOwner{memberID: memberID})
		if chosen := f.network.chooseLink(memberID); chosen != owner.link {
			hasNewLink = hasNewLink || owner.link == nil
			unsent, owner.queue, owner.link = append(unsent, owner.queue...), nil, chosen
		}
		owner.replyLink, f.owners = f.network.chooseReplyLink(memberID), append(f.owners, owner)
		isComplete = isComplete && (owner.link != nil || memberID == f.memberID)
	}
	if isComplete {
		f.waiting.probeCount = 0
	}
	if hasNewLink {
		unsent, f.waiting.commands = append(unsent, f.waiting.commands...), nil
	}
	f.unansweredCount -= len(unsent)
	for _, command := range unsent {
		f.routeCommand(command)
	}
}

// checkLostOwners fails a command that was unanswered in two processes when they crashed or hung. It may be the cause.
func (f *forwarder) checkLostOwners(command *decide.Command) error {
	for _, memberID := range command.LostOwnerIDs {
		// A table may drop a crashed owner before all relays have ended its links.
		if memberID == 0 || slices.Contains(f.table.GetOwners(), memberID) || !f.table.GetIsRouting() && f.network.chooseLink(memberID) != nil {
			return nil
		}
	}
	return dcb.Errorf(dcb.CodeOutcomeUnknown,
		"two processes stopped responding while they had the command with idempotency key %q, so it is not sent to a third; it may have committed", command.Key)
}

// hashItems identifies the folds and tags of items, in order. An owner
// runs a command only if its own Query gives the items that the origin's gave.
func hashItems(items []decide.Item) (hash uint64) {
	for _, item := range items {
		hash = 31*(31*hash+item.Fold.CodeHash) + item.Key
	}
	return hash
}

func (o *remoteOwner) getQueueDelay(now time.Duration) time.Duration {
	if len(o.queue) == 0 {
		return 0
	}
	return now - o.queue[0].RoutedAt
}

// recordBacklogs runs in each tick.
func (f *forwarder) recordBacklogs() {
	for _, owner := range f.owners {
		owner.monitor.RecordBacklog(f.now, len(owner.queue), owner.getQueueDelay(f.now))
	}
}

// isOverloaded counts a new command, and reports whether it must be refused.
func (f *forwarder) isOverloaded(command *decide.Command) bool {
	f.outage.RecordState(f.now, f.unansweredCount > 0)
	owner := f.findRemoteOwner(command)
	if owner != nil {
		owner.monitor.RecordArrival()
	}
	isLate := owner != nil && owner.getQueueDelay(f.now) > maxQueueDelay && owner.monitor.IsOverloaded(f.now)
	return isLate && !f.outage.ExcusesBacklog(f.now) || f.unansweredCount >= decide.MaxCommandCount
}

func (f *forwarder) sendCommand(command *decide.Command, owner *remoteOwner) {
	encoded, err := f.config.EncodeCommand(command.Value)
	if err != nil || len(encoded) > MaxPayloadBytes {
		f.handover.executeCommand(command)
		return
	}
	// The token must date from a moment at which the call was running.
	token := command.FenceToken
	if token.IsZero() {
		token = f.config.Executor.GetFenceToken()
	}
	if err := command.Call.Err(); err != nil {
		f.answerCommand(command, decide.Answer{Err: err})
		return
	}
	entry := f.forwards.addEntry(command, owner)
	f.message = tagstorev1.RoutedCommand{
		Id: entry.id, ReplyLinkId: owner.replyLink.id, Command: encoded, IdempotencyKey: append(f.message.IdempotencyKey[:0], command.Key...),
		CallScope: command.CallScope, CallId: command.CallID, CommandHash: command.Hash,
		KeyMayBeUsed: command.KeyMayBeUsed, MayHaveCommitted: command.MayHaveCommitted,
		FencePosition: token.Position, FenceLogIndex: token.LogIndex,
		RouteIndex: uint32(command.RouteIndex), TableVersion: max(f.table.Version, owner.movedVersion), FoldsHash: hashItems(command.Items),
	}
	if command.Deadline != 0 {
		f.message.TimeoutMilliseconds = uint32(min(max(command.Deadline-f.now, 0).Milliseconds()+1, math.MaxUint32))
	}
	entry.size = owner.link.enqueueMessage(commandsField, &f.message)
	owner.unansweredBytes += entry.size
	f.reporter.forwardedBytes += uint64(entry.size)
	f.unansweredCount++
}

func (f *forwarder) handleReplies(s *session, replies []receivedReply) {
	for i := range replies {
		reply := &replies[i]
		if reply.owner, reply.command = f.forwards.takeAnswered(reply.message.Id, s.findLink(reply.senderID)); reply.command != nil {
			f.handleReply(reply)
		}
		for owner := reply.owner; owner != nil && len(owner.queue) > 0 && !owner.isWindowFull(); {
			command := owner.queue[0]
			owner.queue[0], owner.queue = nil, owner.queue[1:]
			f.unansweredCount--
			f.sendCommand(command, owner)
		}
	}
}

func (f *forwarder) handleReply(reply *receivedReply) {
	message, command := &reply.message, reply.command
	f.unansweredCount--
	f.reporter.forwardedBytes += uint64(len(message.Result))
	f.timers.Transit.recordDuration(f.now - command.RoutedAt - time.Duration(message.OwnerMicroseconds)*time.Microsecond)
	command.Answer.ExecutionCount += int(message.ExecutionCount)
	if message.Kind == tagstorev1.ReplyKind_REPLY_KIND_DECLINED && f.config.OnDecline != nil {
		f.config.OnDecline(errDeclined)
	}
	if reply.isAnswer {
		if reply.answer.Verdict != decide.Failed {
			reply.owner.monitor.RecordVerdict()
		}
		f.outage.RecordState(f.now, false)
		f.answerCommand(command, reply.answer)
		f.routes.recordWrites(command)
		return
	}
	if message.MayHaveCommitted {
		markPossiblyCommitted(command)
	}
	if message.Kind == tagstorev1.ReplyKind_REPLY_KIND_MOVED {
		reply.owner.movedVersion = message.TableVersion
		f.routeCommand(command)
		return
	}
	if message.Kind == tagstorev1.ReplyKind_REPLY_KIND_TOKEN_OUTDATED {
		token := dcb.FenceToken{Position: message.FencePosition, LogIndex: message.FenceLogIndex}
		f.config.Executor.RaiseFenceToken(token)
		if command.FenceToken.IsZero() {
			f.routeCommand(command)
		} else {
			failure := dcb.NewFencedError(token, time.Duration(message.FenceAgeNanoseconds))
			failure.IsFenceAssumed, failure.HasEqualCallID = message.IsFenceAssumed, message.HasEqualCallId
			f.answerCommand(command, decide.Answer{Verdict: decide.TokenOutdated, Err: failure})
		}
	} else if cause := command.Call.Err(); cause != nil {
		f.answerCommand(command, decide.Answer{Err: cause})
	} else {
		f.handover.executeCommand(command)
	}
}
