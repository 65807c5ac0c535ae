package lane

import (
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file has the queries of the Backup service, which alone may see the incomplete history of a restore.
// archive_read.go reads whole appends, and archive_write.go restores them.

// NewArchive returns the backup and restore entry point of l. post is as for NewBackend.
func NewArchive(l *Lane, post func(func())) backend.Archive { return entry{lane: l, post: post} }

// awaitArchiveHead is awaitHead, except that a restore in progress does not fail the call.
func (q *queryCall[Request, Result]) awaitArchiveHead(handleHead func(uint64)) {
	q.heads.requestHead(func(head uint64, err *dcb.Error) {
		if err == errRestoreInProgress {
			err = nil
		}
		if q.continueCall(err) {
			handleHead(head)
		}
	})
}

func (e entry) SubmitRestoreChanges(calls []backend.RestoreChangeCall) {
	for _, call := range calls {
		submitQuery(e, call, func(_ *fingerprinter, call backend.RestoreChangeCall) query {
			q := &restoreChangeQuery{chains: &e.lane.chains}
			q.call = call
			return q
		})
	}
}

// restoreChangeQuery requests heads until one shows that its change has taken effect or is void.
type restoreChangeQuery struct {
	queryCall[*protocol.RestoreChange, backend.RestoreState]
	chains *chainTable
}

func (q *restoreChangeQuery) startQuery(r *reader) {
	q.openCall(r)
	q.awaitArchiveHead(q.handleHead)
}

func (q *restoreChangeQuery) handleHead(head uint64) {
	q.chains.wakeHeadWaiters()
	switch change := q.call.Request; {
	case change == nil || !q.heads.restore.AdmitsChange(change, head):
		q.finishCall(backend.RestoreState{
			Restore: q.heads.restore, Head: head, FormerClusterIDs: q.topology.clusterMap.ListFormerHistoryIDs(), PurgeVersion: q.heads.purgeVersion,
		}, nil)
	case q.now-q.startedAt >= replicaTimeout:
		q.continueCall(dcb.Errorf(dcb.CodeOutcomeUnknown, "the sequencer has not applied the change of the restore state within %v", replicaTimeout))
	default:
		q.heads.leader.sendToVoter(q.heads.leader.node, change)
		q.awaitArchiveHead(q.handleHead)
	}
}

// SubmitKeyUses answers all calls together, with one lookup for each replica set.
func (e entry) SubmitKeyUses(calls []backend.KeyUseCall) {
	requests, callbacks := make([]*backend.RestoreRequest, len(calls)), make([]func(backend.KeyUse, error), len(calls))
	for index, call := range calls {
		requests[index], callbacks[index] = call.Request, call.Done
	}
	submitQuery(e, keyUsesCall{Request: requests, Done: func(uses []backend.KeyUse, err error) {
		for index, callback := range callbacks {
			if err != nil {
				callback(backend.KeyUse{}, err)
			} else {
				callback(uses[index], nil)
			}
		}
	}}, newKeyUsesQuery)
}

type keyUsesCall = backend.Call[[]*backend.RestoreRequest, []backend.KeyUse]

// keyUsesQuery tells an import how the store would answer appends because of their keys. Its slices are parallel to the requests.
type keyUsesQuery struct {
	queryCall[[]*backend.RestoreRequest, []backend.KeyUse]
	keys         []protocol.Fingerprint
	digests      []uint64
	uses         []backend.KeyUse
	head         uint64
	pendingCount int
}

func newKeyUsesQuery(names *fingerprinter, call keyUsesCall) query {
	q := &keyUsesQuery{uses: make([]backend.KeyUse, len(call.Request))}
	q.call = call
	var encoded []byte
	for _, request := range call.Request {
		encoded = protocol.AppendEvents(encoded[:0], request.Append.Events)
		q.keys, q.digests = append(q.keys, names.hasher.HashKey(request.Append.IdempotencyKey)), append(q.digests, names.hasher.HashEvents(encoded))
	}
	return q
}

func (q *keyUsesQuery) startQuery(r *reader) {
	q.openCall(r)
	q.awaitArchiveHead(func(head uint64) {
		indexes := make([]int, len(q.keys))
		for index := range indexes {
			indexes[index] = index
		}
		q.head, q.pendingCount = head, 1
		q.lookUpKeys(indexes)
		q.finishLookup(nil)
	})
}

func (q *keyUsesQuery) lookUpKeys(indexes []int) {
	indexesBySet := make([][]int, len(q.topology.sets))
	for _, index := range indexes {
		set := q.topology.findSet(q.keys[index])
		indexesBySet[set.index] = append(indexesBySet[set.index], index)
	}
	for setIndex, indexes := range indexesBySet {
		if len(indexes) == 0 {
			continue
		}
		request := &protocol.EpochRequest{ID: q.lookups.takeID(), MinApplied: q.head}
		for _, index := range indexes {
			request.Keys = append(request.Keys, format.Fingerprint(q.keys[index]))
		}
		q.pendingCount++
		q.lookups.queueLookup(&lookup{request: request, id: request.ID, set: q.topology.sets[setIndex], layoutVersion: q.topology.layoutVersion, class: readClass, done: func(message protocol.Message, err *dcb.Error) {
			reply, _ := message.(*protocol.EpochReply)
			if err == errMapChanged && q.now-q.startedAt < replicaTimeout {
				q.lookUpKeys(indexes)
				err = nil
			} else if err == nil {
				err = q.recordUsedKeys(indexes, request, reply)
			}
			q.finishLookup(err)
		}})
	}
}

func (q *keyUsesQuery) recordUsedKeys(indexes []int, request *protocol.EpochRequest, reply *protocol.EpochReply) *dcb.Error {
	if err := checkReplyShape(request, reply); err != nil {
		return err
	}
	for _, used := range reply.UsedKeys {
		index := indexes[used.Index]
		sought := &q.call.Request[index].Append
		if q.uses[index] = (backend.KeyUse{Position: used.Position, HasSameEvents: used.Digest == q.digests[index]}); q.uses[index].HasSameEvents && sought.Receipt.CommandHash == 0 {
			continue
		}
		q.pendingCount++
		q.findKeyUse(q.keys[index], used.Position, q.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
			if sought.Receipt.CommandHash != 0 {
				q.uses[index].CommandHash = use.status.Receipt.CommandHash
			}
			if len(use.erasedEvents) > 0 {
				q.uses[index].HasSameEvents = use.hasRemainingContent(q.topology.clusterMap.Hasher, protocol.AppendEvents(nil, sought.Events))
			}
			q.finishLookup(err)
		})
	}
	return nil
}

func (q *keyUsesQuery) finishLookup(err *dcb.Error) {
	if q.pendingCount--; err != nil || q.pendingCount == 0 {
		q.finishCall(q.uses, err)
	}
}
