package replica

import (
	"cmp"
	"errors"
	"time"

	"github.com/wildgate/tagstore/internal/protocol"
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
	// maxLookupCost defers a partition's remaining lookups to the next parallel
	// phase, so that a backlog of them cannot starve prepares and the feed. The
	// unit of cost is one byte of a returned event.
	maxLookupCost  = 128 << 10
	lookupBaseCost = 1 << 10
	postingCost    = 16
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
		p.lookups = append(p.lookups, lookup)
		r.waitingLookupCount++
		if request.MaxBytes != 0 && len(request.Item.Tags) == 0 {
			p.expectedEventCount += int(min(uint64(request.MaxEvents), (request.Through-request.After)/uint64(len(r.partitions))))
		}
	}
	r.sendLookupReply(reply)
}

// executeLookups removes from p.lookups, oldest first, those that can be
// answered or never will be, until it has spent maxLookupCost.
func (r *Replica) executeLookups(p *partition) {
	waiting, rest := p.lookups[:0], p.lookups
	for cost := 0; len(rest) > 0 && cost < maxLookupCost; rest = rest[1:] {
		switch lookup := rest[0]; {
		// A trimmed feed proves that other replicas are further on, and a copy takes long.
		case !p.canServe() || r.now >= lookup.reply.deadline || p.needsCopy() && p.listed < lookup.position:
			r.env.Probe("replica.lookup_abandoned")
			p.results = append(p.results, lookup.buildRefusal())
		case lookup.position > p.applied:
			waiting = append(waiting, lookup)
		default:
			cost += lookupBaseCost + r.executeLookup(p, lookup)
		}
	}
	p.blockedLookupCount, p.expectedEventCount = len(waiting), 0
	waiting = append(waiting, rest...)
	clear(p.lookups[len(waiting):])
	p.lookups = waiting
}

// executeLookup adds lookup to p.results or to p.scans, and returns its variable cost.
func (r *Replica) executeLookup(p *partition, lookup waitingLookup) (cost int) {
	// A backup always reads in the background, where its size delays nothing else.
	result, err := protocol.LookupResult{}, errNotInTail
	if lookup.request.Kind != protocol.LookupRecords {
		result, err = p.index.Lookup(lookup.request, p.applied, r.readTail)
	}
	if errors.Is(err, errNotInTail) {
		planned := queuedScan{waitingLookup: lookup, partition: p}
		if planned.scan, err = p.index.PlanScan(lookup.request, p.applied); err == nil {
			p.scans = append(p.scans, planned)
			return planned.scan.GetReadBytes()
		}
	}
	finished := lookup.attachResult(result)
	if err != nil {
		r.recordDamage(p, err)
		finished = lookup.buildRefusal()
	}
	p.results = append(p.results, finished)
	return finished.eventBytes + postingCost*int(min(result.PostingCount, uint64(cmp.Or(lookup.request.MaxPostings, maxLookupCost))))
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
