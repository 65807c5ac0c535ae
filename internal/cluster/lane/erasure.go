package lane

import (
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file gives tombstones their derived names, and the queries that include erasures their derived items.

// summarizeTombstone converts the summary of event, which is valid.
func (b *batch) summarizeTombstone(event *dcb.Event, summary *protocol.EventSummary) {
	erasure, _ := event.GetErasure()
	derived := b.names.deriveErasureItem(protocol.Item{Types: b.names.hashType(erasure.Type), Tags: summary.Tags})
	target := format.NewTarget(erasure.Position-uint64(erasure.IndexInAppend), int(erasure.IndexInAppend))
	*summary = protocol.EventSummary{Type: derived.Types[0], Tags: derived.Tags, Quantity: int64(target)}
}

// hasTombstones reports whether all partitions store r. Any of them may have a copy of an erased event, or of its result.
func (r *row) hasTombstones() bool {
	return slices.ContainsFunc(r.commit.Events, func(event protocol.EventSummary) bool { return event.Type.IsErasureType() })
}

// deriveErasureItem returns the item that matches the tombstones of the events that item matches.
func (f *fingerprinter) deriveErasureItem(item protocol.Item) protocol.Item {
	start := len(f.column)
	for _, eventType := range item.Types {
		f.column = append(f.column, eventType.DeriveErasureType())
	}
	for _, tag := range item.Tags {
		f.column = append(f.column, tag.DeriveErasureTag())
	}
	return protocol.Item{Types: slices.Clip(f.column[start:][:len(item.Types)]), Tags: slices.Clip(f.column[start+len(item.Types):])}
}

// addErasureGuards repeats the condition of r, whose guards begin at start, for the tombstones of its items.
func (b *batch) addErasureGuards(r *row, start int) {
	r.erasureGuardCount = uint16(len(b.guards) - start)
	for index := range int(r.erasureGuardCount) {
		original := &b.guards[start+index]
		guard := protocol.Guard{Item: b.names.deriveErasureItem(original.Item), Checked: original.Checked}
		b.guards, b.ranges = append(b.guards, guard), append(b.ranges, b.ranges[start+index])
		r.commitBytes += int32(commitEntryBytes + nameBytes*(len(guard.Item.Types)+len(guard.Item.Tags)))
	}
	if m := r.member; m != nil && len(m.handoffIDs) > 0 {
		m.handoffIDs = slices.Repeat(m.handoffIDs, 2)
	}
}

// getItemIndex returns the item of the condition to which the guard at guardIndex belongs.
func (r *row) getItemIndex(guardIndex int) int {
	if guardIndex >= int(r.erasureGuardCount) {
		return guardIndex - int(r.erasureGuardCount)
	}
	return guardIndex
}

// repeatsContent reports whether r has the events of use. It ignores metadata, and data that was erased before a restore.
func (r *row) repeatsContent(use *keyUse) bool {
	if len(use.erasedEvents) == 0 {
		return r.contentDigest == use.contentDigest
	}
	return use.hasRemainingContent(r.batch.identity.hasher, r.events)
}

// hasRemainingContent reports whether encoded, a result of protocol.AppendEvents, equals the events of u after the same erasures.
func (u *keyUse) hasRemainingContent(hasher protocol.Hasher, encoded []byte) bool {
	digest, err := protocol.ComputeErasedDigest(hasher, encoded, u.erasedEvents)
	return err == nil && digest == u.contentDigest
}

func (e entry) SubmitPurges(calls []backend.PurgeCall) {
	for _, call := range calls {
		submitQuery(e, call, func(_ *fingerprinter, call backend.PurgeCall) query {
			q := new(purgeQuery)
			q.call = call
			return q
		})
	}
}

// purgeQuery requests heads until one shows a purge that has committed after the first. That of a concurrent call serves too.
type purgeQuery struct {
	queryCall[backend.PurgeOptions, struct{}]
	request *protocol.PurgeRequest
}

func (q *purgeQuery) startQuery(r *reader) {
	q.openCall(r)
	q.awaitHead(q.handleHead)
}

func (q *purgeQuery) handleHead(uint64) {
	if q.request == nil {
		q.request = &protocol.PurgeRequest{ExpectedVersion: q.heads.purgeVersion}
	}
	switch {
	case q.heads.restore.IsReadOnly() && !q.call.Request.AllowsReadOnly:
		q.continueCall(q.heads.restore.ExplainReadOnly())
	case q.heads.purgeVersion != q.request.ExpectedVersion:
		q.finishCall(struct{}{}, nil)
	case q.now-q.startedAt >= replicaTimeout:
		q.continueCall(dcb.Errorf(dcb.CodeUnavailable, "the sequencer has not committed the purge within %v", replicaTimeout))
	default:
		q.heads.leader.sendToVoter(q.heads.leader.node, q.request)
		q.awaitHead(q.handleHead)
	}
}
