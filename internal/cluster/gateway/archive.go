package gateway

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// NewArchive returns the backup and restore entry point of g. post is as for NewBackend.
func NewArchive(g *Gateway, post func(func())) backend.Archive {
	return lane{gateway: g, post: post}
}

func (l lane) SubmitRecordReads(calls []backend.RecordReadCall) {
	submitCalls(l, calls, newRecordReadOperation)
}

func (l lane) SubmitRestores(calls []backend.RestoreCall) {
	submitCalls(l, calls, l.newRestoreOperation)
}

// newRecordReadOperation returns a match-all read in which each append takes
// the role of one event at its first position.
func newRecordReadOperation(hasher protocol.Hasher, call backend.RecordReadCall) *readOperation {
	var stored []protocol.StoredEvent
	r := newReadOperation(hasher, backend.ReadCall{
		Request: &dcb.ReadRequest{After: call.Request.After, Head: call.Request.Through},
		Done: func(page dcb.ReadPage, err error) {
			appends := make([]backend.StoredAppend, len(stored))
			for index := 0; index < len(stored) && err == nil; index++ {
				if appends[index], err = decodeRecord(stored[index]); err != nil {
					err = dcb.Errorf(dcb.CodeUnavailable, "append at position %d: %v", stored[index].Position, err)
				}
			}
			call.Done(backend.RecordPage{Appends: appends, Covered: page.Position}, err)
		},
	})
	r.records, r.runsDuringRestore = &stored, true
	return r
}

func decodeRecord(stored protocol.StoredEvent) (backend.StoredAppend, error) {
	reader, err := protocol.Record(stored.Event).Open()
	events := make([]dcb.Event, reader.EventCount)
	for index := 0; index < len(events) && err == nil; index++ {
		var encoded protocol.EncodedEvent
		if encoded, _, err = reader.ReadEvent(); err == nil {
			events[index], err = encoded.Decode()
		}
	}
	return backend.StoredAppend{Position: stored.Position, Timestamp: stored.Timestamp, Key: reader.Key, Receipt: reader.Receipt, Events: events}, err
}

// newRestoreOperation returns a chain member with at most one guard. A
// match-all guard checked at Position-1 passes only if that is the head: a
// lower head is VerdictBeyondHead, and a higher one a conflict. The window
// alone decides that, so the guard is added after routing and makes no
// partition a participant.
func (l lane) newRestoreOperation(hasher protocol.Hasher, call backend.RestoreCall) *appendOperation {
	restore, request := call.Request, call.Request.Append
	a := l.newAppendOperation(hasher, backend.AppendCall{Request: &request, Done: call.Done})
	request.Condition, a.commit.Writer.Chain = &dcb.AppendCondition{Chain: &restore.Link}, restore.Link.ID
	a.restored, a.isRestore = protocol.RestoredAppend{Version: restore.RestoreVersion, Timestamp: restore.Timestamp}, true
	if restore.Position != 0 {
		a.commit.Guards, a.restored.KeyAfter = []protocol.Guard{{Checked: restore.Position - 1}}, restore.Position-1
	}
	return a
}

// setRestored extends the request at index, which must follow every extended one.
func (b *commitBatch) setRestored(index int, restored protocol.RestoredAppend) {
	b.restored = append(b.restored, make([]protocol.RestoredAppend, index+1-len(b.restored))...)
	b.restored[index] = restored
}

func (l lane) SubmitRestoreChanges(calls []backend.RestoreChangeCall) {
	submitCalls(l, calls, func(_ protocol.Hasher, call backend.RestoreChangeCall) *restoreChangeOperation {
		return &restoreChangeOperation{operation: operation{runsDuringRestore: true}, call: call}
	})
}

// restoreChangeOperation requests heads until one shows that its change has taken effect or is void.
type restoreChangeOperation struct {
	operation
	call backend.RestoreChangeCall
}

func (r *restoreChangeOperation) startOperation(g *Gateway) { g.requestHead(r) }

func (r *restoreChangeOperation) handleHead(g *Gateway, head uint64) {
	if change := r.call.Request; change != nil && g.heads.restore.AdmitsChange(change, head) {
		g.sendToSequencer(g.leader.node, change)
		g.requestHead(r)
		return
	}
	r.closeOperation(g)
	r.call.Done(backend.RestoreState{Restore: g.heads.restore, Head: head}, nil)
}

// handleScanResult is never called, because the operation starts no scan.
func (*restoreChangeOperation) handleScanResult(*Gateway, *scan, *protocol.LookupResult) {}

func (r *restoreChangeOperation) failOperation(g *Gateway, err *dcb.Error) {
	r.closeOperation(g)
	r.call.Done(backend.RestoreState{}, err)
}

func (g *Gateway) handleRestoreMismatch(a *appendOperation) {
	err := backend.NewRestoreInProgressError()
	if a.isRestore {
		err = dcb.Errorf(dcb.CodeFenced, "another command has started, taken over or ended a restore or import on this cluster")
	}
	g.leaveCommitBatch(a)
	a.failOperation(g, err)
}
