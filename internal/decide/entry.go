package decide

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

const (
	// contentionDuration is how long an observation of another writer counts.
	contentionDuration = 2 * time.Second
	// A decision holds no locks while it reads further than maxLockedPageCount pages.
	maxLockedPageCount = 4
	// An entry keeps a checkpoint every checkpointEventCount events. At maxCheckpointCount, it drops every other one of the older half.
	checkpointEventCount = 1024
	maxCheckpointCount   = 512
)

// version is a state and the number of events folded into it. Their tombstones count too, so equal counts mean equal states.
type version struct {
	state      any
	eventCount uint64
	// id is the stamp of the version's creation, or 0 for the initial state.
	id uint64
}

// entry is the cached state of one item.
type entry struct {
	Item
	inlineTags  [2]string
	inlineWrite [1]tentativeWrite

	// committed is the fold of all committed matching events, and is exact at
	// every position from changedAt through position.
	committed           version
	changedAt, position uint64
	// erasedThrough is a head at or after which all events of committed were read. They lack what the tombstones through it have erased.
	erasedThrough uint64
	// discardedAt is the stamp of the last discardState, or 0. foldFailure is nil unless a fold of the entry has failed.
	discardedAt uint64
	foldFailure *foldFailure
	// tentative has the appends in flight that write to the item, in order. Each depends on
	// the one before it, and can commit only after position: reads are ignored while any
	// exists, so no event is both folded into committed and counted as seen.
	tentative []tentativeWrite
	// handoffID, when not 0, names another writer's append, which is tentative[0].
	handoffID uint64
	// copies is nil unless a version has had NoState.
	copies *stateCopies

	// loadedAt is the stamp of the newest request that advanced position. No run uses the entry until loadedAt exceeds staleAt.
	loadedAt, staleAt uint64
	// grantedAt is that of the last grant that was applied to the entry.
	grantedAt uint64
	// Another writer was seen shortly before sharedUntil, and repeatedly or in a conflict before contendedUntil.
	sharedUntil, contendedUntil time.Duration

	waiters []*decision
	// admittedCount counts the admitted decisions with this route, and starvingCount those that starve. backlog is nil unless others wait.
	admittedCount, starvingCount int32
	backlog                      *routeBacklog
	// lateCount counts the unfinished decisions that have waited long for a turn of this route (wait_bound.go).
	lateCount int32
	// load is nil unless the route has had minRouteLimit decisions.
	load *routeLoad
	// lastCheckIndex is not 0 if the first chain's last member with this route is a check.
	lastCheckIndex uint64
	checkpoints    []checkpoint
	// tracking is nil unless the entry is a route whose events the tag filter records.
	tracking  *tracking
	narrowKey narrowKey
	// watchSet is nil unless decisions with this route watch tags.
	watchSet *watchSet
	// before is 0, except in the private entry of a replay or a refold, which reads only the events that precede it.
	before uint64
	// checkpointOwner is nil, except in the private entry of a refold that starts at the lastImmutable of that entry.
	checkpointOwner *entry

	// slotNumber is the entry's index in the open batch plus 1, or 0.
	slotNumber int32
	// maxRunCount, unless it is 0, bounds the runs with the entry in one batch of a worker (limit_probe.go).
	maxRunCount int32
	// pinCount counts the decisions and locks that use the entry, and lockCount the locks.
	pinCount, lockCount int32
	// isKept is set while the entry is in cache.kept.
	isKept, isRecentlyUsed bool
	// isReused is set for good by a second pinEntry. A suspect or a read may then refer to the entry without a pin.
	isReused bool
	// isReading is set from the request of a read until its events are folded.
	isReading bool
	// isInsidePage is set between the slices of a page, when position may lie inside an append.
	isInsidePage bool
	// wasLastReadSlow is sliceSizer.isPageSlow of the last page that reached the head.
	wasLastReadSlow bool
	// isReadingAhead is set while the entry has a readAhead.
	isReadingAhead bool
	// incompleteReadCount counts the last reads that failed or had more pages. The next one then delays no other entry.
	// A page that is slow to fold counts as more than maxLockedPageCount.
	incompleteReadCount int32
	// oversizedEventCount is 0, or about the event count at which the entry's note was last too large.
	oversizedEventCount uint64
	// readEventCount counts the foreign events that were read since the last request for the lock. foldDuration estimates the time of all folds since then.
	readEventCount int
	foldDuration   time.Duration
	// isRoute is set for good once the item has been a route.
	isRoute bool
	// isNarrow and isReadOnly describe the last decision with the item, and the last accepted one.
	isNarrow, isReadOnly bool
}

type tentativeWrite struct {
	// member is nil for a handoff.
	member *Append
	version
}

// checkpoint is a version that was exact at position.
type checkpoint struct {
	version
	position uint64
}

// newPrivateEntry returns an entry outside the cache, which folds the events between start and the position before.
func newPrivateEntry(item Item, start checkpoint, before uint64) *entry {
	return &entry{Item: item, committed: start.version, changedAt: start.position, position: start.position, before: before, pinCount: 1}
}

func (item *entry) isLoaded() bool { return item.loadedAt > 0 }

func (item *entry) isStale() bool { return item.loadedAt <= item.staleAt || item.isInsidePage }

func (item *entry) isFarBehind() bool { return item.incompleteReadCount > maxLockedPageCount }

// getLatestVersion includes the tentative events.
func (item *entry) getLatestVersion() version {
	if count := len(item.tentative); count > 0 {
		return item.tentative[count-1].version
	}
	return item.committed
}

// getLastWriter returns the member that wrote the latest version, or nil if that is committed or a handoff.
func (item *entry) getLastWriter() *Append {
	if count := len(item.tentative); count > 0 {
		return item.tentative[count-1].member
	}
	return nil
}

// findWrite returns the index of the tentative write with id.
func (item *entry) findWrite(id uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(item.tentative, id, func(write tentativeWrite, id uint64) int { return cmp.Compare(write.id, id) })
}

// replaceVersion makes next the committed version, which is exact at position.
func (item *entry) replaceVersion(next version, position uint64) {
	assert(next.eventCount > item.committed.eventCount && position > item.position, "a committed version does not follow its predecessor")
	if hasState(next.state) && next.eventCount/checkpointEventCount > item.committed.eventCount/checkpointEventCount {
		item.addCheckpoint(checkpoint{next, position})
	}
	if hasState(next.state) && item.copies != nil {
		item.copies.committed = nil
	}
	if !hasState(next.state) && hasState(item.committed.state) && item.committed.eventCount > 0 {
		item.openCopies().lastImmutable = checkpoint{item.committed, item.position}
	}
	item.committed, item.changedAt, item.position = next, position, position
}

// dropWritesThrough removes the tentative writes that a committed version with id includes.
func (item *entry) dropWritesThrough(id uint64) {
	for len(item.tentative) > 0 && item.tentative[0].id <= id {
		item.tentative[0], item.handoffID = tentativeWrite{}, 0
		item.tentative = item.tentative[1:]
	}
	if len(item.tentative) == 0 {
		item.tentative, item.inlineWrite[0] = nil, tentativeWrite{}
	}
}

// dropWritesFrom removes the tentative writes from index on, which will probably not commit.
func (item *entry) dropWritesFrom(index int) {
	item.tentative = slices.Delete(item.tentative, index, len(item.tentative))
	if index == 0 {
		item.handoffID = 0
	}
}

// recordForeignWrite notes that the item has events that this executor did not append.
func (item *entry) recordForeignWrite(now time.Duration) {
	if now < item.sharedUntil {
		item.contendedUntil = now + contentionDuration
	}
	item.sharedUntil = now + contentionDuration
}

func (item *entry) addCheckpoint(next checkpoint) {
	if len(item.checkpoints) == maxCheckpointCount {
		for i := range maxCheckpointCount / 4 {
			item.checkpoints[i] = item.checkpoints[2*i]
		}
		item.checkpoints = slices.Delete(item.checkpoints, maxCheckpointCount/4, maxCheckpointCount/2)
	}
	item.checkpoints = append(item.checkpoints, next)
}

// findCheckpoint returns the latest known version that precedes position.
func (item *entry) findCheckpoint(position uint64) checkpoint {
	if item.changedAt < position && hasState(item.committed.state) {
		return checkpoint{item.committed, min(item.position, position-1)}
	}
	count := sort.Search(len(item.checkpoints), func(i int) bool { return item.checkpoints[i].position >= position })
	if count == 0 {
		return checkpoint{version: version{state: item.Fold.Initial}}
	}
	return item.checkpoints[count-1]
}
