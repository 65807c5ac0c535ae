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
	// maxReplyBytes ends a reply after the result that reaches it.
	maxReplyBytes = 2 << 20
)

// lookupReplyBuilder collects the results for one LookupBatch.
type lookupReplyBuilder struct {
	gateway         protocol.Address
	deadline        time.Duration
	unansweredCount int
	results         []protocol.LookupResult
	eventBytes      int
}

type waitingLookup struct {
	request *protocol.Lookup
	reply   *lookupReplyBuilder
	// position is the applied position that request needs.
	position uint64
}

type finishedLookup struct {
	result     protocol.LookupResult
	eventBytes int
	reply      *lookupReplyBuilder
}

func (l waitingLookup) attachResult(result protocol.LookupResult) finishedLookup {
	finished := finishedLookup{result: result, reply: l.reply}
	for index := range result.Events {
		finished.eventBytes += len(result.Events[index].Event)
	}
	return finished
}

func (l waitingLookup) buildRefusal() finishedLookup {
	return l.attachResult(protocol.LookupResult{ID: l.request.ID, Status: protocol.LookupUnavailable})
}

func (r *Replica) handleLookupBatch(from protocol.Address, batch *protocol.LookupBatch) {
	reply := &lookupReplyBuilder{gateway: from, deadline: r.now + lookupTimeout, unansweredCount: len(batch.Lookups)}
	for index := range batch.Lookups {
		request := &batch.Lookups[index]
		lookup := waitingLookup{request: request, reply: reply, position: max(request.MinApplied, request.Through)}
		p := r.findPartition(request.Partition)
		if p == nil || !p.canServe() || len(p.lookups) >= maxPartitionLookups || r.waitingLookupCount >= maxWaitingLookups {
			reply.results = append(reply.results, lookup.buildRefusal().result)
			continue
		}
		p.lookups, p.minLookupPosition = append(p.lookups, lookup), min(p.minLookupPosition, lookup.position)
		r.waitingLookupCount++
		if request.MaxBytes != 0 && len(request.Item.Tags) == 0 {
			p.expectedEventCount += int(min(uint64(request.MaxEvents), (request.Through-request.After)/uint64(len(r.partitions))))
		}
	}
	r.sendLookupReply(reply)
}

// refuseLookups answers the lookups of p that have timed out or never will be executed.
func (r *Replica) refuseLookups(p *partition) {
	if len(p.lookups) == 0 || p.canServe() && !p.needsCopy() && !r.isDue(&p.timeoutCheckDueAt, machine.TickInterval) {
		return
	}
	p.lookups = slices.DeleteFunc(p.lookups, func(lookup waitingLookup) bool {
		// A trimmed feed proves that other replicas are further on, and a copy takes long.
		isRefused := !p.canServe() || r.now >= lookup.reply.deadline || p.needsCopy() && p.listed < lookup.position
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
		p.scans = append(p.scans, planned)
	}
	for _, err := range work.lookupErrors {
		r.recordDamage(p, err)
	}
	clear(work.results)
	clear(work.lookups)
	work.results, work.lookups, work.scans, work.lookupErrors = work.results[:0], work.lookups[:0], nil, nil
}

// collectResults adds results to the replies of their batches, which sendLookupReplies sends.
func (r *Replica) collectResults(results []finishedLookup) {
	for index := range results {
		reply := results[index].reply
		if reply.results == nil {
			reply.results = make([]protocol.LookupResult, 0, reply.unansweredCount)
			r.unsentReplies = append(r.unsentReplies, reply)
		}
		reply.results = append(reply.results, results[index].result)
		if reply.eventBytes += results[index].eventBytes; reply.eventBytes >= maxReplyBytes {
			r.sendLookupReply(reply)
		}
	}
	r.waitingLookupCount -= len(results)
}

func (r *Replica) sendLookupReplies() {
	for _, reply := range r.unsentReplies {
		r.sendLookupReply(reply)
	}
	clear(r.unsentReplies)
	r.unsentReplies = r.unsentReplies[:0]
}

func (r *Replica) sendLookupReply(reply *lookupReplyBuilder) {
	if len(reply.results) > 0 {
		r.env.Send(reply.gateway, &protocol.LookupReply{Results: reply.results})
		reply.unansweredCount -= len(reply.results)
		reply.results, reply.eventBytes = nil, 0
	}
}
