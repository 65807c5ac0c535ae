package protocol

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/dcb"
)

// A standby is a restore that has no end, and serves reads. Its Restore.Histories has the list of the source, and then the
// source itself with OpenFork. The sequencer admits a list only if that proves that the source has all events of the standby.

// OpenFork is the fork of the history that a standby follows. A promotion lowers it to the head.
const OpenFork = math.MaxUint64

// Standby is the replicated state of a cluster that follows another.
type Standby struct {
	// SourceID is the history that is followed.
	SourceID string
	Link     SourceLink
	// Copiers are the gateways that share the copying. No guarantee depends on them, so their changes keep Restore.Version.
	Copiers []NodeID
}

// MaxCopierCount bounds Standby.Copiers.
const MaxCopierCount = 8

// SourceLink is what a node needs to read from the source.
type SourceLink struct {
	Endpoints []string
	UsesTLS   bool
	// Authority has PEM certificates. If it is empty, TLS uses those of the system.
	Authority string
	// Token never leaves the cluster, except to Endpoints.
	Token string
}

// StandbyAction is the kind of a StandbyChange.
type StandbyAction uint8

// The actions.
const (
	// ActionFollow makes the cluster a standby of ClusterID.
	ActionFollow StandbyAction = iota
	// ActionPromote ends a standby that has all events of its read-only source.
	ActionPromote
	// ActionPromoteWithLoss ends a standby at any head.
	ActionPromoteWithLoss
	// ActionSetSuccessor makes the cluster read-only in favour of ClusterID, or writable again if that is empty.
	ActionSetSuccessor
	// ActionFence only voids the changes of a standby that are in flight.
	ActionFence
	// ActionAddCopier and ActionRemoveCopier apply to Copier.
	ActionAddCopier
	ActionRemoveCopier
)

// StandbyChange is the content of a RestoreChange that concerns a standby or its source.
type StandbyChange struct {
	Action    StandbyAction
	ClusterID string
	// SourceHead and Histories are those of the source, for ActionFollow and ActionPromote.
	SourceHead uint64
	Histories  dcb.Histories
	// Link, if set for ActionFollow, replaces that of the standby.
	Link   *SourceLink
	Copier NodeID
}

// ListHistories returns the histories that a standby of the source continues.
func (m *StandbyChange) ListHistories() dcb.Histories {
	fork := m.SourceHead
	if m.Action == ActionFollow {
		fork = OpenFork
	}
	return m.Histories.Merge(dcb.History{ClusterID: m.ClusterID, ForkPosition: fork, IsComplete: true})
}

// MergeHistories returns the list of the cluster ownID after change, which has a source, at head.
// The source's entries come first and unchanged, so that each event has the same dcb.SequencedEvent.HistoryID in both clusters.
func (r *Restore) MergeHistories(change *StandbyChange, head uint64, ownID string) dcb.Histories {
	merged := change.ListHistories()
	for _, own := range r.Histories.Truncate(head) {
		if _, exists := merged.Find(own.ClusterID); !exists {
			merged = append(merged, own)
		}
	}
	return merged.Remove(ownID)
}

// IsPromotion reports whether m ends a standby.
func (m *RestoreChange) IsPromotion() bool {
	return m.Standby != nil && (m.Standby.Action == ActionPromote || m.Standby.Action == ActionPromoteWithLoss)
}

// IsReadOnly reports whether another cluster may have later events of this history.
func (r *Restore) IsReadOnly() bool { return r.Standby != nil || r.SuccessorID != "" }

// ExplainReadOnly returns nil unless IsReadOnly.
func (r *Restore) ExplainReadOnly() *dcb.Error {
	switch {
	case r.Standby != nil:
		return dcb.Errorf(dcb.CodeReadOnly, "this cluster is a standby of cluster %s; send the call there", r.Standby.SourceID)
	case r.SuccessorID != "":
		return dcb.Errorf(dcb.CodeReadOnly, "this cluster is read-only, because cluster %s takes over from it; send the call there", r.SuccessorID)
	}
	return nil
}

// GetClosedHistories returns Histories without a fork of a standby beyond head.
func (r *Restore) GetClosedHistories(head uint64) dcb.Histories {
	if r.Standby == nil {
		return r.Histories
	}
	return r.Histories.Truncate(head)
}

func (r *Restore) admitsStandbyChange(change *StandbyChange, head uint64) bool {
	hasSameSource := r.Standby != nil && r.Standby.SourceID == change.ClusterID
	switch change.Action {
	case ActionFollow:
		// The list of a source that is a standby itself has a fork beyond its head.
		isPrefix := hasSameSource || head <= min(change.SourceHead, r.Histories.FindSharedPosition(change.ListHistories()))
		// A source names its successor for good, so a cluster that has taken part in a promotion could be promoted twice.
		return isPrefix && r.PredecessorID == "" && r.SuccessorID == "" && (change.Link != nil || r.Standby != nil)
	case ActionPromote:
		return hasSameSource && head == change.SourceHead
	case ActionPromoteWithLoss, ActionFence:
		return r.Standby != nil
	case ActionSetSuccessor:
		return r.Standby == nil && !r.IsInProgress()
	case ActionAddCopier:
		return r.Standby != nil && len(r.Standby.Copiers) < MaxCopierCount && !slices.Contains(r.Standby.Copiers, change.Copier)
	case ActionRemoveCopier:
		return r.Standby != nil && slices.Contains(r.Standby.Copiers, change.Copier)
	}
	return false
}

// applyStandbyChange requires that change is admitted. index is that of its log entry, and ownID the cluster's history.
func (r *Restore) applyStandbyChange(change *StandbyChange, index, head uint64, ownID string) {
	switch change.Action {
	case ActionFollow:
		link := change.Link
		if link == nil {
			link = &r.Standby.Link
		}
		*r = Restore{Version: index, Position: head, Histories: r.MergeHistories(change, head, ownID), Standby: &Standby{SourceID: change.ClusterID, Link: *link}}
	case ActionPromote:
		r.Histories = r.MergeHistories(change, head, ownID)
		fallthrough
	case ActionPromoteWithLoss:
		*r = Restore{Version: index, Position: head, Histories: r.Histories.Truncate(head), PredecessorID: r.Standby.SourceID}
	case ActionSetSuccessor:
		r.Version, r.SuccessorID = index, change.ClusterID
	case ActionFence:
		r.Version = index
	case ActionAddCopier, ActionRemoveCopier:
		r.Standby = new(*r.Standby)
		r.Standby.Copiers = slices.DeleteFunc(slices.Clone(r.Standby.Copiers), func(id NodeID) bool { return id == change.Copier })
		if change.Action == ActionAddCopier {
			r.Standby.Copiers = append(r.Standby.Copiers, change.Copier)
		}
	}
}

// StandbyReport is what a node that watches the source knows.
type StandbyReport struct {
	SourceHead uint64
	// Lag is dcb.StandbyStatus.LagSeconds.
	Lag        time.Duration
	IsLagKnown bool
}

// Code implements Codable.
func (s *Standby) Code(c *Codec) {
	CodeString(c, &s.SourceID)
	s.Link.Code(c)
	CodeSlice(c, &s.Copiers, (*NodeID).Code)
}

// Code implements Codable.
func (l *SourceLink) Code(c *Codec) {
	CodeSlice(c, &l.Endpoints, func(endpoint *string, c *Codec) { CodeString(c, endpoint) })
	c.Bool(&l.UsesTLS)
	CodeString(c, &l.Authority)
	CodeString(c, &l.Token)
}

// Code implements Codable.
func (m *StandbyChange) Code(c *Codec) {
	CodeUint(c, &m.Action)
	CodeString(c, &m.ClusterID)
	c.Uvarint(&m.SourceHead)
	codeHistories(&m.Histories, c)
	CodeOptional(c, &m.Link, (*SourceLink).Code)
	m.Copier.Code(c)
}

// Code implements Codable.
func (r *StandbyReport) Code(c *Codec) {
	c.Uvarint(&r.SourceHead)
	c.Varint((*int64)(&r.Lag))
	c.Bool(&r.IsLagKnown)
}
