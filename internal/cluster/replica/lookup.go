package replica

import (
	"math"
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

const (
	// maxWaitingLookups bounds the lookups queued on the node, and
	// maxPartitionLookups those of one partition, so that a stuck partition
	// leaves room for the others. Further lookups are answered as unavailable.
	maxWaitingLookups   = 512 << 10
	maxPartitionLookups = 32 << 10
	// lookupTimeout is how long a lookup waits for its MinApplied or for its turn.
	lookupTimeout = time.Second
)

type waitingLookup struct {
	request *protocol.Lookup
	reply   *replyBuilder
	// position is the applied position that request needs.
	position uint64
	// isAwaited is set while the lookup counts in reply.awaitedCount.
	isAwaited bool
}

func (l *waitingLookup) stopAwaiting() {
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
	reply := r.openReply(from, len(batch.Lookups))
	for index := range batch.Lookups {
		request := &batch.Lookups[index]
		lookup := waitingLookup{request: request, reply: reply, position: max(request.MinApplied, request.Through)}
		p := r.findPartition(request.Partition)
		if p == nil || !p.canServe() || len(p.lookups) >= maxPartitionLookups || r.waitingLookupCount >= maxWaitingLookups {
			r.addResult(reply, new(lookup.buildRefusal().result), 0)
			continue
		}
		if lookup.isAwaited = lookup.position <= r.feed.cursor; lookup.isAwaited {
			reply.awaitedCount++
		}
		p.lookups, p.minLookupPosition = append(p.lookups, lookup), min(p.minLookupPosition, lookup.position)
		r.waitingLookupCount++
		if request.MaxBytes != 0 && len(request.Item.Tags) == 0 {
			p.expectedEventCount += int(min(uint64(request.MaxEvents), (request.Through-request.After)/uint64(len(r.partitions))))
		}
	}
	// Refusals wait for nothing, so that the gateway can ask another replica.
	r.sendReply(reply)
}

// refuseLookups answers the lookups of p that have timed out or never will be executed.
func (r *Replica) refuseLookups(p *partition) {
	if len(p.lookups) == 0 || p.canServe() && !p.isCopying() && !r.isDue(&p.timeoutCheckDueAt, machine.TickInterval) {
		return
	}
	p.lookups = slices.DeleteFunc(p.lookups, func(lookup waitingLookup) bool {
		// A trimmed feed proves that other replicas are further on, and a copy takes long.
		isRefused := !p.canServe() || r.now >= lookup.reply.receivedAt+lookupTimeout || p.isCopying() && p.listed < lookup.position
		if isRefused {
			r.env.Probe("replica.lookup_abandoned")
			r.collectResults([]finishedLookup{lookup.buildRefusal()})
		}
		return isRefused
	})
}

// takeLookups moves the oldest lookups that need at most applied from p to
// taken, as many as one task can execute.
func (p *partition) takeLookups(taken []waitingLookup, applied uint64) []waitingLookup {
	p.minLookupPosition = math.MaxUint64
	p.lookups = slices.DeleteFunc(p.lookups, func(lookup waitingLookup) bool {
		if lookup.position <= applied && len(taken) < maxLookupCost/lookupBaseCost {
			taken = append(taken, lookup)
			return true
		}
		p.minLookupPosition = min(p.minLookupPosition, lookup.position)
		return false
	})
	p.expectedEventCount = 0
	return taken
}

// finishLookups takes over the outcomes of a task's lookups, and those that it did not execute.
func (r *Replica) finishLookups(p *partition) {
	work := p.work
	r.collectResults(work.results)
	for _, lookup := range work.lookups {
		p.minLookupPosition = min(p.minLookupPosition, lookup.position)
	}
	p.lookups = slices.Insert(p.lookups, 0, work.lookups...)
	for _, planned := range work.scans {
		planned.partition = p
		planned.stopAwaiting()
		p.scans = append(p.scans, planned)
	}
	for _, err := range work.lookupErrors {
		r.recordDamage(p, err)
	}
	clear(work.results)
	clear(work.lookups)
	work.results, work.lookups, work.scans, work.lookupErrors = work.results[:0], work.lookups[:0], nil, nil
}

// collectResults adds results to the replies of their batches.
func (r *Replica) collectResults(results []finishedLookup) {
	for index := range results {
		finished := &results[index]
		finished.stopAwaiting()
		r.addResult(finished.reply, &finished.result, finished.eventBytes)
	}
	r.waitingLookupCount -= len(results)
}
