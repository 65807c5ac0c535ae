package sequencer

import (
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/prefetch"
)

const (
	fenceBucketCount = 1 << 16
	// maxFenceChainLength bounds a search in a bucket whose key was refused again and again. The remaining fences are then assumed to have its key.
	maxFenceChainLength = 1 << 10
	// fenceIndexBits hold the index of a fence in its group, which has far fewer.
	fenceIndexBits = 24
)

// fenceLink is the number of an indexedGroup, followed by the index of one of its fences.
type fenceLink uint64

// indexedGroup has, for each fence, the previous one of its bucket.
type indexedGroup struct {
	*fenceGroup
	previous []fenceLink
}

// fenceIndex lets the leader search the fences by key. It has the proposed groups, and those of applied.
// A bucket is a chain from the latest fence backwards, so dropping a group changes no bucket.
type fenceIndex struct {
	applied *keyFences
	// groups are numbered from firstNumber, which is at least 1. If isOpen is set, the last belongs to the open command.
	groups      []indexedGroup
	firstNumber uint64
	isOpen      bool
	// droppedToken is that of the latest group before groups.
	droppedToken dcb.FenceToken
	// latestPositions has the position of the latest fence of each bucket. It spares nearly all appends the search.
	latestPositions [fenceBucketCount]uint64
	latestLinks     [fenceBucketCount]fenceLink
}

func newFenceIndex(applied *keyFences) *fenceIndex {
	f := &fenceIndex{applied: applied, firstNumber: 1, droppedToken: applied.getSummarizedToken()}
	links := make([]fenceLink, applied.keyCount)
	for _, group := range applied.groups {
		f.groups, links = append(f.groups, indexedGroup{group, links[:0]}), links[len(group.fences):]
		for _, added := range group.fences {
			f.indexKey(added.keyHash)
		}
	}
	return f
}

// getLastIndex returns the log index of the latest fence.
func (f *fenceIndex) getLastIndex() uint64 {
	if len(f.groups) == 0 {
		return f.droppedToken.LogIndex
	}
	return f.groups[len(f.groups)-1].token.LogIndex
}

// prefetchKeys overlaps the cache misses of isFenced.
func (f *fenceIndex) prefetchKeys(q *prefetch.Queue, keys []protocol.Identity) {
	addresses := q.Addresses
	for index := range keys {
		addresses = append(addresses, f.getBucketAddress(keys[index].GetKey()))
	}
	q.Addresses = addresses
}

func (f *fenceIndex) getBucketAddress(key protocol.Fingerprint) uintptr {
	return prefetch.GetAddress(&f.latestPositions[key.Low%fenceBucketCount])
}

// indexKey links the next fence of the last group.
func (f *fenceIndex) indexKey(keyHash uint64) {
	group, bucket := &f.groups[len(f.groups)-1], keyHash%fenceBucketCount
	link := fenceLink((f.firstNumber+uint64(len(f.groups)-1))<<fenceIndexBits + uint64(len(group.previous)))
	group.previous = append(group.previous, f.latestLinks[bucket])
	f.latestLinks[bucket], f.latestPositions[bucket] = link, group.token.Position
}

// addFence takes the token of the open command.
func (f *fenceIndex) addFence(added fence, token dcb.FenceToken, now time.Duration) {
	if !f.isOpen {
		f.groups, f.isOpen = append(f.groups, indexedGroup{fenceGroup: &fenceGroup{token: token, isTimeExact: true}}), true
	}
	open := f.groups[len(f.groups)-1]
	open.fences, open.knownAt = append(open.fences, added), now
	f.indexKey(added.keyHash)
}

// closeGroup returns the fences of the open command. It drops the groups that applied has summarized.
func (f *fenceIndex) closeGroup() []fence {
	if !f.isOpen {
		return nil
	}
	for f.droppedToken = f.applied.getSummarizedToken(); !f.droppedToken.Precedes(f.groups[0].token); f.firstNumber++ {
		f.groups[0], f.groups = indexedGroup{}, f.groups[1:]
	}
	f.isOpen = false
	return f.groups[len(f.groups)-1].fences
}

// countUnfenced returns how many of the first maxCount requests of run precede one that may be fenced.
func (f *fenceIndex) countUnfenced(run *protocol.RequestRun, maxCount int) int {
	summaries := run.Summaries[:maxCount]
	for index := range run.Identities[:len(summaries)] {
		keyHash := run.Identities[index].GetKey().Low
		if position, hasToken := run.GetTokenPosition(&summaries[index]); position <= max(f.droppedToken.Position, f.latestPositions[keyHash%fenceBucketCount]) &&
			hasToken && (position == 0 || f.isFenced(keyHash, dcb.FenceToken{Position: position})) {
			return index
		}
	}
	return maxCount
}

// isFenced reports whether token may precede a fence of a key.
func (f *fenceIndex) isFenced(keyHash uint64, token dcb.FenceToken) bool {
	if token.IsZero() || token.Position > max(f.droppedToken.Position, f.latestPositions[keyHash%fenceBucketCount]) {
		return false
	}
	if token.Precedes(f.applied.floor.token) {
		return true
	}
	found, _ := f.findFence(keyHash, token, callID{})
	return found != nil
}

// findFence returns the latest fence of a key that follows token and may belong to another call
// than id, or a bound of it, or nil if there is none. hasSkipped is set if a later one has id.
func (f *fenceIndex) findFence(keyHash uint64, token dcb.FenceToken, id callID) (found *fenceGroup, hasSkipped bool) {
	link := f.latestLinks[keyHash%fenceBucketCount]
	for length := 0; uint64(link>>fenceIndexBits) >= f.firstNumber; length++ {
		group, index := &f.groups[uint64(link>>fenceIndexBits)-f.firstNumber], link%(1<<fenceIndexBits)
		switch visited := group.fences[index]; {
		case !token.Precedes(group.token):
			return nil, hasSkipped
		case length == maxFenceChainLength:
			return new(group.omitKeys()), hasSkipped
		case visited.keyHash != keyHash:
		case id.isSameCall(visited.callID):
			hasSkipped = true
		default:
			return group.fenceGroup, hasSkipped
		}
		link = group.previous[index]
	}
	if !token.Precedes(f.droppedToken) {
		return nil, hasSkipped
	}
	return f.applied.findSummarizedFence(keyHash, token), hasSkipped
}
