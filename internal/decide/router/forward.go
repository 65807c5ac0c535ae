package router

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/decide"
	tagstorev1 "github.com/wildgate/tagstore/proto/tagstore/v1"
)

const (
	// An owner's window is divided among the links of a relay. It bounds the unanswered commands of all members at one owner. So
	// a burst, or the backlog of an outage, stays in the senders' queues instead of flooding the relay and the owner's loop.
	ownerWindowBytes, ownerWindowCount = 32 << 20, 1 << 15
	// A link refuses new commands while the oldest in its queue has waited for maxQueueDelay, as an executor does.
	maxQueueDelay = time.Second
)

// forwardTable has the commands that await a reply, at the index that is their ID.
type forwardTable struct {
	entries      []forward
	freeIDs      []uint64
	lastSequence uint64
	// sweepIndex is where the next search for ended calls starts.
	sweepIndex int
}

type forward struct {
	// link is nil in a free entry. command is nil too if its call has ended.
	link     *link
	command  *decide.Command
	size     int
	sequence uint64
}

func (t *forwardTable) allocateID() (id uint64) {
	if len(t.freeIDs) == 0 {
		t.entries = append(t.entries, forward{})
		return uint64(len(t.entries) - 1)
	}
	id, t.freeIDs = t.freeIDs[len(t.freeIDs)-1], t.freeIDs[:len(t.freeIDs)-1]
	return id
}

func (t *forwardTable) takeEntry(id uint64) forward {
	entry := t.entries[id]
	t.entries[id], t.freeIDs = forward{}, append(t.freeIDs, id)
	entry.link.unansweredBytes -= entry.size
	entry.link.unansweredCount--
	return entry
}

// takeLostCommands returns the commands of the links that have ended, in the order in which they were sent.
func (t *forwardTable) takeLostCommands() (commands []*decide.Command) {
	var lost []forward
	for id, entry := range t.entries {
		if entry.link != nil && entry.link.hasEnded {
			lost = append(lost, t.takeEntry(uint64(id)))
		}
	}
	slices.SortFunc(lost, func(a, b forward) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, entry := range lost {
		if entry.command != nil {
			markPossiblyCommitted(entry.command)
			if ids := &entry.command.LostOwnerIDs; ids[0] != entry.link.memberID {
				*ids = [2]uint64{entry.link.memberID, ids[0]}
			}
			commands = append(commands, entry.command)
		}
	}
	return commands
}

// checkLostOwners fails a command that was unanswered in two processes when they crashed or hung. It may be the cause.
func (r *Router) checkLostOwners(command *decide.Command) error {
	for _, memberID := range command.LostOwnerIDs {
		// A table may drop a crashed owner before all relays have ended its links.
		if memberID == 0 || slices.Contains(r.table.GetOwners(), memberID) || !r.table.GetIsRouting() && r.chooseLink(memberID) != nil {
			return nil
		}
	}
	return dcb.Errorf(dcb.CodeOutcomeUnknown,
		"two processes stopped responding while they had the command with idempotency key %q, so it is not sent to a third; it may have committed", command.Key)
}

func markPossiblyCommitted(command *decide.Command) {
	command.KeyMayBeUsed, command.MayHaveCommitted = true, true
}

// hashItems identifies the folds and tags of items, in order. Equal code does not imply equal
// rules, so an owner runs a command only if its own Query gives the items that the origin's gave.
func hashItems(items []decide.Item) (hash uint64) {
	for _, item := range items {
		hash = 31*(31*hash+item.Fold.CodeHash) + item.Key
	}
	return hash
}

func (l *link) isWindowFull() bool {
	return l.unansweredBytes*len(l.session.links) >= ownerWindowBytes || l.unansweredCount*len(l.session.links) >= ownerWindowCount
}

// isOverloaded reports whether a new command must be refused.
func (r *Router) isOverloaded(command *decide.Command) bool {
	if owner := r.findOwner(getSlot(command)); owner != noOwner {
		if l := r.ownerLinks[owner]; l != nil && len(l.queue) > 0 && r.now-l.queue[0].RoutedAt > maxQueueDelay {
			return true
		}
	}
	return r.unansweredCount >= decide.MaxCommandCount
}

func (r *Router) forwardCommand(command *decide.Command, target *link) {
	if len(target.queue) > 0 || target.isWindowFull() {
		r.unansweredCount++
		target.queue = append(target.queue, command)
	} else {
		r.sendCommand(command, target)
	}
}

func (r *Router) sendCommand(command *decide.Command, target *link) {
	if r.comparer.isDifferent(target) {
		r.recordDecline()
		r.executeCommand(command)
		return
	}
	encoded, err := r.config.EncodeCommand(command.Value)
	if err != nil || len(encoded) > MaxPayloadBytes {
		r.executeCommand(command)
		return
	}
	// The token must date from a moment at which the call was running.
	token := command.FenceToken
	if token.IsZero() {
		token = r.config.Executor.GetFenceToken()
	}
	if err := command.Call.Err(); err != nil {
		r.answerCommand(command, decide.Answer{Err: err})
		return
	}
	id := r.forwards.allocateID()
	r.encoder.command = tagstorev1.RoutedCommand{
		Id: id, Command: encoded, IdempotencyKey: append(r.encoder.command.IdempotencyKey[:0], command.Key...),
		CallId: command.CallID, CommandHash: command.Hash,
		KeyMayBeUsed: command.KeyMayBeUsed, MayHaveCommitted: command.MayHaveCommitted,
		FencePosition: token.Position, FenceLogIndex: token.LogIndex,
		RouteIndex: uint32(command.RouteIndex), TableVersion: max(r.table.Version, target.movedVersion), FoldsHash: hashItems(command.Items),
	}
	if command.Deadline != 0 {
		r.encoder.command.TimeoutMilliseconds = uint32(min(max(command.Deadline-r.now, 0).Milliseconds()+1, math.MaxUint32))
	}
	size := r.encoder.enqueueCommand(target)
	target.trials.recordCommand(id, command)
	r.forwards.lastSequence++
	r.forwards.entries[id] = forward{link: target, command: command, size: size, sequence: r.forwards.lastSequence}
	target.unansweredBytes += size
	target.unansweredCount++
	r.reporter.forwardedBytes += uint64(size)
	r.unansweredCount++
}

func (r *Router) sendQueuedCommands(l *link) {
	for len(l.queue) > 0 && !l.isWindowFull() {
		command := l.queue[0]
		l.queue[0], l.queue = nil, l.queue[1:]
		r.unansweredCount--
		r.sendCommand(command, l)
	}
}

func (r *Router) recordDecline() {
	if r.config.OnDecline != nil {
		r.config.OnDecline(ErrDifferentRules)
	}
}

func (r *Router) handleReplies(sender *link, replies []receivedReply) {
	for i := range replies {
		if id := replies[i].message.Id; id < uint64(len(r.forwards.entries)) && r.forwards.entries[id].link == sender {
			replies[i].command = r.forwards.takeEntry(id).command
		}
	}
	r.comparer.checkReplies(sender, replies)
	for i := range replies {
		if replies[i].command != nil {
			r.handleReply(sender, &replies[i])
		}
	}
}

func (r *Router) handleReply(sender *link, reply *receivedReply) {
	message, command := reply.message, reply.command
	r.unansweredCount--
	r.reporter.forwardedBytes += uint64(len(message.Result))
	r.timers.Transit.recordDuration(r.now - command.RoutedAt - time.Duration(message.OwnerMicroseconds)*time.Microsecond)
	command.Answer.ExecutionCount += int(message.ExecutionCount)
	if reply.isDeclined {
		r.recordDecline()
	}
	if reply.isAnswer {
		r.answerCommand(command, reply.answer)
		r.routes.recordWrites(command)
		return
	}
	if message.MayHaveCommitted {
		markPossiblyCommitted(command)
	}
	if message.Kind == tagstorev1.ReplyKind_REPLY_KIND_MOVED {
		sender.movedVersion = message.TableVersion
		r.routeCommand(command)
		return
	}
	if message.Kind == tagstorev1.ReplyKind_REPLY_KIND_TOKEN_OUTDATED {
		token := dcb.FenceToken{Position: message.FencePosition, LogIndex: message.FenceLogIndex}
		r.config.Executor.RaiseFenceToken(token)
		if command.FenceToken.IsZero() {
			r.routeCommand(command)
		} else {
			r.answerCommand(command, decide.Answer{Verdict: decide.TokenOutdated, Err: dcb.NewFencedError(token, time.Duration(message.FenceAgeNanoseconds))})
		}
	} else if cause := command.Call.Err(); cause != nil {
		r.answerCommand(command, decide.Answer{Err: cause})
	} else {
		r.executeCommand(command)
	}
}
