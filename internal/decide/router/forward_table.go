package router

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/decide"
)

// generationStep separates the IDs of one index. A lost command may still be answered on its other link, so its ID is never used again.
const generationStep = 1 << 24

// forwardTable has the commands that await a reply, at the index that is their ID modulo generationStep.
type forwardTable struct {
	entries      []forward
	freeIDs      []uint64
	lastSequence uint64
	// sweepIndex is where the next search for ended calls starts.
	sweepIndex int
}

type forward struct {
	// owner is nil in a free entry. command is nil too if its call has ended.
	owner   *remoteOwner
	command *decide.Command
	// The command is lost with either link.
	link, replyLink *link
	// size is 0 for a ping.
	size         int
	id, sequence uint64
}

// addEntry returns an entry that is valid until the next call.
func (t *forwardTable) addEntry(command *decide.Command, owner *remoteOwner) *forward {
	id := uint64(len(t.entries))
	if last := len(t.freeIDs) - 1; last >= 0 {
		id, t.freeIDs = t.freeIDs[last], t.freeIDs[:last]
	} else {
		t.entries = append(t.entries, forward{})
	}
	t.lastSequence++
	owner.unansweredCount++
	entry := &t.entries[id%generationStep]
	*entry = forward{owner: owner, command: command, link: owner.link, replyLink: owner.replyLink, id: id, sequence: t.lastSequence}
	return entry
}

// takeAnswered removes the entry that a reply with id on sender belongs to. It returns nil for both if there is none.
func (t *forwardTable) takeAnswered(id uint64, sender *link) (*remoteOwner, *decide.Command) {
	if index := id % generationStep; sender != nil && index < uint64(len(t.entries)) {
		if entry := t.entries[index]; entry.id == id && (sender == entry.link || sender == entry.replyLink) {
			t.freeEntry(id)
			return entry.owner, entry.command
		}
	}
	return nil, nil
}

func (t *forwardTable) freeEntry(nextID uint64) {
	entry := &t.entries[nextID%generationStep]
	entry.owner.unansweredBytes -= entry.size
	entry.owner.unansweredCount--
	entry.owner.awaitsPing = entry.owner.awaitsPing && entry.size > 0
	*entry, t.freeIDs = forward{}, append(t.freeIDs, nextID)
}

// takeLostCommands returns the commands of the links that have ended, in the order in which they were sent.
func (t *forwardTable) takeLostCommands() (commands []*decide.Command) {
	var lost []forward
	for _, entry := range t.entries {
		if entry.owner != nil && (entry.link.hasEnded.Load() || entry.replyLink.hasEnded.Load()) {
			lost = append(lost, entry)
			t.freeEntry(entry.id + generationStep)
		}
	}
	slices.SortFunc(lost, func(a, b forward) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, entry := range lost {
		if entry.command != nil {
			markPossiblyCommitted(entry.command)
			if ids := &entry.command.LostOwnerIDs; ids[0] != entry.link.memberID && !entry.link.isPeerLeaving && !entry.replyLink.isPeerLeaving {
				*ids = [2]uint64{entry.link.memberID, ids[0]}
			}
			commands = append(commands, entry.command)
		}
	}
	return commands
}

// sweepCommands forgets the commands, among the next maxCount, that isDropped accepts. Their IDs stay in use until the owner has replied.
func (t *forwardTable) sweepCommands(maxCount int, isDropped func(*decide.Command) bool) {
	for range min(maxCount, len(t.entries)) {
		t.sweepIndex = (t.sweepIndex + 1) % len(t.entries)
		if entry := &t.entries[t.sweepIndex]; entry.command != nil && isDropped(entry.command) {
			entry.command = nil
		}
	}
}

func markPossiblyCommitted(command *decide.Command) {
	command.KeyMayBeUsed, command.MayHaveCommitted = true, true
}
