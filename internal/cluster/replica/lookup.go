package replica

import (
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	// maxWaitingLookups bounds the lookups queued on the node, and
	// maxPartitionLookups those of one partition, so that a stuck partition
	// leaves room for the others. Further lookups are answered as unavailable.
	maxWaitingLookups   = 512 << 10
	maxPartitionLookups = 32 << 10
	// lookupTimeout is how long a lookup waits for its MinApplied or for its turn.
	lookupTimeout = time.Second
	// maxAwaitedReadCount disk reads take about as long as an fsync, so their result still shares the frame of the acknowledgment.
	maxAwaitedReadCount = 4
	// timeoutCheckInterval bounds the number of times that a waiting lookup is visited.
	timeoutCheckInterval = lookupTimeout / 4
)

type waitingLookup struct {
	request *protocol.Lookup
	reply   *replyBuilder
	// position is the applied position that request needs.
	position uint64
	// isAwaited is set while the lookup counts in reply.awaitedCount.
	isAwaited bool
	// longWork is 0 unless the lookup is known to be long. admittedBy is set once it counts as running there.
	longWork   int
	admittedBy *longLookupQueue
}

// stopAwaiting ends the wait of other lookups for l: in its reply, and in the queue of long lookups.
func (l *waitingLookup) stopAwaiting() {
	if l.admittedBy != nil {
		l.admittedBy.runningWork -= l.longWork
	}
	if l.isAwaited {
		l.isAwaited = false
		l.reply.awaitedCount--
	}
}

type finishedLookup struct {
	result     protocol.LookupResult
	eventBytes int
	waitingLookup
}

func (l waitingLookup) attachResult(result protocol.LookupResult) finishedLookup {
	finished := finishedLookup{result: result, waitingLookup: l}
	for index := range result.Events {
		finished.eventBytes += len(result.Events[index].Event)
	}
	return finished
}

func (l waitingLookup) buildRefusal() finishedLookup {
	return l.attachResult(protocol.LookupResult{ID: l.request.ID, Status: protocol.LookupUnavailable})
}

func (r *Replica) handleLookupBatch(from protocol.Address, batch *protocol.LookupBatch) {
	reply := r.replies.openReply(from, len(batch.Lookups), r.writes.prepares, r.writes.group.getStartTime(r.now))
	for index := range batch.Lookups {
		request := &batch.Lookups[index]
		lookup := waitingLookup{request: request, reply: reply, position: max(request.MinApplied, request.Through)}
		p := r.findPartition(request.Partition)
		if p == nil || !p.canAnswer(lookup.position) || p.lookups.getLength() >= maxPartitionLookups || r.replies.unansweredCount > maxWaitingLookups {
			r.replies.addResults(lookup.buildRefusal())
			continue
		}
		lookup.longWork = estimateKnownWork(request, len(r.partitions))
		if lookup.isAwaited = lookup.longWork == 0 && lookup.position <= r.feed.cursor; lookup.isAwaited {
			reply.awaitedCount++
		}
		p.lookups.addLookup(lookup, p.applied)
		if lookup.longWork == 0 && request.MaxBytes != 0 && len(request.Item.Tags) == 0 {
			p.expectedEventCount += int(min(uint64(request.MaxEvents), (request.Through-request.After)/uint64(len(r.partitions))))
		}
	}
	// Refusals wait for nothing, so that the gateway can ask another replica.
	r.replies.sendReply(reply)
}

// canAnswer is false for a position beyond a gap: a trimmed feed proves that
// other replicas are further on, and a copy takes long.
func (p *partition) canAnswer(position uint64) bool {
	return p.canServe() && (position <= p.listed || !p.isCopying())
}

// abandonLookups answers the lookups of p that have timed out or never will be executed.
func (t *taskScheduler) abandonLookups(p *partition) {
	if p.lookups.getLength() == 0 || p.canAnswer(p.lookups.maxPosition) && !t.isDue(&p.timeoutCheckDueAt, timeoutCheckInterval) {
		return
	}
	for _, lookup := range p.lookups.removeLookups(func(lookup waitingLookup) bool {
		return !p.canAnswer(lookup.position) || t.now >= lookup.reply.receivedAt+lookupTimeout
	}) {
		t.env.Probe("replica.lookup_abandoned")
		t.replies.addResults(lookup.buildRefusal())
	}
}

// finishLookups takes over the outcomes of a task's lookups, and those that it did not execute.
func (t *taskScheduler) finishLookups(p *partition) {
	work := p.work
	t.replies.addResults(work.results...)
	p.lookups.returnLookups(work.lookups, p.applied)
	for _, planned := range work.scans {
		sharesFrame := planned.reply.hasPrepares && planned.scan != nil && planned.scan.GetReadCount() <= maxAwaitedReadCount
		if planned.partition = p; planned.admittedBy == nil && !sharesFrame {
			planned.stopAwaiting()
		}
		p.scans = append(p.scans, planned)
	}
	for _, err := range work.lookupErrors {
		t.scrub.recordDamage(p, err)
	}
	clear(work.results)
	clear(work.lookups)
	work.results, work.lookups, work.scans, work.lookupErrors = work.results[:0], work.lookups[:0], nil, nil
}
