package replica

import (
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
	// lookupTimeout is how long a lookup waits for its MinApplied.
	lookupTimeout = time.Second
	// maxReplyBytes ends a reply after the result that reaches it, and defers a
	// partition's remaining lookups to the next Flush.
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
}

type finishedLookup struct {
	result     protocol.LookupResult
	eventBytes int
	reply      *lookupReplyBuilder
}

func (l waitingLookup) finish(result protocol.LookupResult) finishedLookup {
	finished := finishedLookup{result: result, reply: l.reply}
	for index := range result.Events {
		finished.eventBytes += len(result.Events[index].Event)
	}
	return finished
}

func (l waitingLookup) refuse() finishedLookup {
	return l.finish(protocol.LookupResult{ID: l.request.ID, Status: protocol.LookupUnavailable})
}

func (r *Replica) handleLookupBatch(from protocol.Address, batch *protocol.LookupBatch) {
	reply := &lookupReplyBuilder{gateway: from, deadline: r.now + lookupTimeout, unansweredCount: len(batch.Lookups)}
	for index := range batch.Lookups {
		lookup := waitingLookup{request: &batch.Lookups[index], reply: reply}
		p := r.findPartition(lookup.request.Partition)
		if p == nil || !p.canServe() || len(p.lookups) >= maxPartitionLookups || r.waitingLookupCount >= maxWaitingLookups {
			reply.results = append(reply.results, lookup.refuse().result)
			continue
		}
		p.lookups = append(p.lookups, lookup)
		r.waitingLookupCount++
	}
	r.sendLookupReply(reply)
}

// executeLookups removes the lookups that can be answered, or never will be, from p.lookups.
func (r *Replica) executeLookups(p *partition) {
	waiting, totalBytes := p.lookups[:0], 0
	for _, lookup := range p.lookups {
		switch {
		case p.canServe() && max(lookup.request.MinApplied, lookup.request.Through) <= p.applied && totalBytes < maxReplyBytes:
			totalBytes += r.executeLookup(p, lookup)
		case p.canServe() && r.now < lookup.reply.deadline:
			waiting = append(waiting, lookup)
		default:
			r.env.Probe("replica.lookup_abandoned")
			p.results = append(p.results, lookup.refuse())
		}
	}
	clear(p.lookups[len(waiting):])
	p.lookups = waiting
}

// executeLookup adds lookup to p.results or to p.scans, and returns the size of its events.
func (r *Replica) executeLookup(p *partition, lookup waitingLookup) (eventBytes int) {
	result, err := p.index.Lookup(lookup.request, p.applied, r.readTail)
	if errors.Is(err, errNotInTail) {
		planned := queuedScan{waitingLookup: lookup, partition: p}
		if planned.scan, err = p.index.PlanScan(lookup.request, p.applied); err == nil {
			p.scans = append(p.scans, planned)
			return planned.scan.GetReadBytes()
		}
	}
	finished := lookup.finish(result)
	if err != nil {
		r.recordDamage(p, err)
		finished = lookup.refuse()
	}
	p.results = append(p.results, finished)
	return finished.eventBytes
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
