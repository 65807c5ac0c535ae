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
	submitCalls(l, &l.gateway.readQuota, calls, newRecordReadOperation)
}

func (l lane) SubmitRestores(calls []backend.RestoreCall) {
	submitCalls(l, &l.gateway.appendQuota, calls, l.newRestoreOperation)
}

// newRecordReadOperation returns a match-all read in which each append takes
// the role of one event at its first position.
func newRecordReadOperation(hasher protocol.Hasher, call backend.RecordReadCall) *readOperation {
	var stored []protocol.StoredEvent
	r := newReadOperation(hasher, backend.ReadCall{
		Request: &dcb.ReadRequest{After: call.Request.After, Head: call.Request.Through},
		Done: func(page dcb.ReadPage, err error) {
			records := make([]protocol.CommittedRecord, len(stored))
			for index, entry := range stored {
				records[index].Commit = protocol.Commit{Position: entry.Position, Timestamp: entry.Timestamp}
				records[index].Record = protocol.Record(entry.Event).GetWhole()
			}
			call.Done(backend.RecordPage{Records: records, Covered: page.Position}, err)
		},
	})
	r.records = &stored
	return r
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
	if restore.Position != 0 {
		a.commit.Guards = []protocol.Guard{{Checked: restore.Position - 1}}
	}
	a.restoredTimestamp, a.isRestore = restore.Timestamp, true
	return a
}

// setTimestamp sets the timestamp of the request at index, which must follow
// every request that has one.
func (b *commitBatch) setTimestamp(index int, timestamp int64) {
	b.timestamps = append(b.timestamps, make([]int64, index+1-len(b.timestamps))...)
	b.timestamps[index] = timestamp
}
