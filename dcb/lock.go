package dcb

import (
	"cmp"
	"time"
)

const (
	// MaxLockNoteBytes bounds LockNote.Data.
	MaxLockNoteBytes = 64 << 10
	// LockYieldTimeout is how long a chain may keep a lock that another writer waits for.
	// Package internal/cluster/contention lists the cases with more time, and the one with less: a token that has just exceeded it.
	LockYieldTimeout = 500 * time.Millisecond
	// LockRequestTimeout ends a request without a grant. An equal request within LockYieldTimeout keeps its position in the queue.
	LockRequestTimeout = 3 * time.Second
)

// LockName identifies an advisory lock: that of a tag or, for query items
// without tags, that of an event type. Exactly one field is set.
type LockName struct{ Tag, Type string }

// Compare orders names by Tag, and then by Type.
func (n LockName) Compare(other LockName) int {
	return cmp.Or(cmp.Compare(n.Tag, other.Tag), cmp.Compare(n.Type, other.Type))
}

// LockRequest queues a chain for a lock. While the chain holds it, the appends
// of other writers wait if they have a matching event. A lock only prevents
// conflicts: it can be lost at any time, and every condition is still checked.
//
// A request for a lock that the chain holds or waits for replaces the earlier one.
type LockRequest struct {
	// ChainID is the ChainLink.ID of the holder's appends.
	ChainID uint64
	Name    LockName
	// Types, when not empty, restricts the events that match the lock of a tag.
	Types []string
	// After is the position through which the chain knows the matching events.
	After uint64
	// ClusterID names the history of After.
	ClusterID string
	// NoteFormat identifies the code that reads the note. 0 declines notes.
	NoteFormat uint64
	// AcceptsHandoff allows a grant before the previous holder's appends have
	// committed, if that holder left a note; see LockNote.HandoffID.
	AcceptsHandoff bool
	// AwaitsVerdict delays such a grant until the sequencer has accepted those appends. It
	// suits a long chain, which would otherwise stall or fail whenever they do.
	AwaitsVerdict bool
	// ReturnMissedEvents asks for LockGrant.Missed.
	ReturnMissedEvents bool
	// IncludesErasures is as in Query, for the missed events.
	IncludesErasures bool `json:",omitzero"`
	// ContinuesSet puts the chain's next request into one set with this one. A set enters all its queues
	// at once, so chains that keep its locks only while they wait for the rest of it cannot deadlock.
	ContinuesSet bool
}

// GetItem returns the query item of the events that match the lock.
func (r *LockRequest) GetItem() QueryItem {
	if r.Name.Tag == "" {
		return QueryItem{Types: []string{r.Name.Type}}
	}
	return QueryItem{Types: r.Types, Tags: []string{r.Name.Tag}}
}

// LockGrant answers a LockRequest.
type LockGrant struct {
	// No matching event lies in (ChangedAt, Position], so a state at ChangedAt or
	// later is also the state at Position. Position has committed, but may be
	// older than the request: it cannot confirm a refusal. Both are 0 with a handoff.
	ChangedAt, Position uint64
	// Note is the latest one that was left with the same token and NoteFormat. It
	// is zero if there is none, or if it is not newer than LockRequest.After.
	Note LockNote
	// MustYield is set if another writer already waits. No yield notice follows.
	MustYield bool
	// Missed is the first page of the matching events after LockRequest.After and
	// Note.Position, through Position. It is nil if the chain lacks no event, and
	// otherwise set on a best-effort basis.
	Missed *ReadPage
}

// LockNote is a holder's state, which the store does not interpret.
type LockNote struct {
	Data []byte
	// Position is the committed position that Data describes, or 0 with a handoff.
	Position uint64
	// HandoffID, when not 0, names an append of an earlier holder that may not
	// have committed yet. Data describes the state just after it. An append that
	// relies on Data lists the ID in ChainLink.HandoffIDs.
	HandoffID uint64
}

// IsZero reports whether n is absent.
func (n LockNote) IsZero() bool { return n.Position == 0 && n.HandoffID == 0 }

// LockRelease gives up a lock, or cancels the request for it. It has no result.
type LockRelease struct {
	ChainID uint64
	Name    LockName
	// LastIndex, when not 0, is the chain's last member that needs the lock. It
	// must have been sent, and need not have been answered. Other writers wait
	// until the sequencer has decided it, unless they accept a handoff.
	LastIndex uint64
	// Note, when not empty, replaces the lock's note, with the NoteFormat of the
	// request. It is the state just after member LastIndex, whose condition must
	// cover every item of that state; it is dropped unless that member commits.
	// If LastIndex is 0, it is the state at the committed position NotePosition.
	Note         []byte
	NotePosition uint64
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *LockRequest) Validate() error {
	if err := validateLock(r.ChainID, r.Name); err != nil {
		return err
	}
	if r.Name.Tag == "" && len(r.Types) > 0 {
		return newInvalidError("types has %d entries; it is valid only with tag", len(r.Types))
	}
	if err := validateNames(r.Types, MaxItemTypes); err != nil {
		return prependPath(err, "types")
	}
	return nil
}

// Validate returns a CodeInvalidArgument error that names the first invalid field.
func (r *LockRelease) Validate() error {
	if err := validateLock(r.ChainID, r.Name); err != nil {
		return err
	}
	if err := validateSize(len(r.Note), MaxLockNoteBytes); err != nil {
		return prependPath(err, "note")
	}
	return nil
}

func validateLock(chainID uint64, name LockName) *Error {
	switch {
	case chainID == 0:
		return newInvalidError("chainId is 0; it must be greater than 0")
	case (name.Tag == "") == (name.Type == ""):
		return newInvalidError("tag is %.40q and type is %.40q; exactly one of them must be set", name.Tag, name.Type)
	case name.Tag != "":
		return prependPath(validateName(name.Tag), "tag")
	default:
		return prependPath(validateName(name.Type), "type")
	}
}
