package lane

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/translate"
)

// An attempt is stored in the round trip that looks up its key, so a retry of an erased append puts that data on disk again.
// Such a retry is answered only once a purge has committed. A later tombstone purges the attempt by itself.

// usedKeyRow is a row whose attempt has ended, and whose key the append at position holds.
type usedKeyRow struct {
	*row
	// through includes position, and a head that was requested after the attempt.
	position, through uint64
	// hasEqualDigest includes the metadata. If it is not set, the header of that append tells whether anything else differs, and where it ends.
	hasEqualDigest bool
}

// mayBeStored reports whether an attempt of r may have reached a disk.
func (r *row) mayBeStored() bool { return !r.skipsWrite || r.isRetried }

// answerUsedKey takes the fields of a usedKeyRow, and finishes r.
func answerUsedKey(n *intake, keys *reader, r *row, position uint64, hasEqualDigest bool) {
	if r.endLongCheck(); r.keyFence != nil {
		r.commit.Events = r.keyFence.events
	}
	if restored := r.getRestored(); restored != nil {
		restored.answerUsedKey(n, keys, r, position, hasEqualDigest)
		return
	}
	used := usedKeyRow{row: r, position: position, hasEqualDigest: hasEqualDigest && len(r.commit.Events) > 0}
	// The key's partition of a key fence has no quorum, and cannot tell whether the append is erased.
	if used.hasEqualDigest && (!r.mayBeStored() || r.keyFence != nil) {
		n.acknowledgeRow(r, position, true)
		return
	}
	// A tombstone beyond the known head may have erased the append, and the result that a check returns.
	keys.heads.requestHead(func(head uint64, err *dcb.Error) {
		if err != nil {
			n.failRow(r, err)
			return
		}
		if used.through = max(head, position); !used.hasEqualDigest {
			used.inspectAppend(n, keys)
		} else {
			keys.duplicates = append(keys.duplicates, used)
		}
	})
}

// answerDuplicates needs one lookup for all of them if no tombstone follows the oldest, as for the resends after an outage.
func answerDuplicates(n *intake, keys *reader) {
	duplicates := keys.duplicates
	if keys.duplicates = nil; len(duplicates) == 0 {
		return
	}
	oldest := slices.MinFunc(duplicates, func(a, b usedKeyRow) int { return cmp.Compare(a.position, b.position) })
	through := slices.MaxFunc(duplicates, func(a, b usedKeyRow) int { return cmp.Compare(a.through, b.through) }).through
	keys.findKeyUse(oldest.commit.Key, through, n.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
		for _, used := range duplicates {
			if err == nil && use.status.FirstPosition == oldest.position && use.followsAllTombstones {
				n.acknowledgeRow(used.row, used.position, true)
			} else {
				used.inspectAppend(n, keys)
			}
		}
	})
}

func (u usedKeyRow) inspectAppend(n *intake, keys *reader) {
	keys.findKeyStatus(u.commit.Key, u.through, n.now+replicaTimeout, func(use keyUse, err *dcb.Error) {
		switch {
		case err != nil:
			n.failRow(u.row, err)
		case use.status.FirstPosition != u.position:
			n.failRow(u.row, translate.NewMissingAppendError(u.keyPartition))
		case u.call.Label.IsCheck:
			n.finishRow(u.row, dcb.AppendResult{}, nil).Key = &use.status
		case use.status.Receipt.IsErased && u.mayBeStored():
			u.purgeAttempts(n, keys, &use)
		default:
			u.answerAppend(n, &use)
		}
	})
}

func (u usedKeyRow) purgeAttempts(n *intake, keys *reader, use *keyUse) {
	purge := new(purgeQuery)
	purge.call = backend.PurgeCall{Request: backend.PurgeOptions{AllowsReadOnly: true}, Done: func(_ struct{}, err error) {
		if err != nil {
			n.failRow(u.row, dcb.ConvertError(err))
		} else {
			u.answerAppend(n, use)
		}
	}}
	purge.startQuery(keys)
}

func (u usedKeyRow) answerAppend(n *intake, use *keyUse) {
	if u.hasEqualDigest || u.repeatsContent(use) {
		n.acknowledgeRow(u.row, u.position, true)
	} else {
		n.finishRow(u.row, dcb.AppendResult{}, dcb.NewKeyReusedError(u.getKey(), u.position, use.status.LastPosition))
	}
}
