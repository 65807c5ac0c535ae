package replica

import (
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

func newUnavailableResult(lookup *protocol.Lookup) protocol.LookupResult {
	return protocol.LookupResult{ID: lookup.ID, Status: protocol.LookupUnavailable}
}

func (r *Replica) handleLookupBatch(from protocol.Address, batch *protocol.LookupBatch) {
	reply := &lookupReplyBuilder{gateway: from, deadline: r.now + lookupTimeout, unansweredCount: len(batch.Lookups)}
	for index := range batch.Lookups {
		lookup := &batch.Lookups[index]
		p := r.findPartition(lookup.Partition)
		if p == nil || !p.canServe() || len(p.lookups) >= maxPartitionLookups || r.waitingLookupCount >= maxWaitingLookups {
			reply.results = append(reply.results, newUnavailableResult(lookup))
			continue
		}
		p.lookups = append(p.lookups, waitingLookup{request: lookup, reply: reply})
		r.waitingLookupCount++
	}
	r.sendLookupReply(reply)
}

// executeLookups moves the lookups that can be answered, or never will be, to p.results.
func (r *Replica) executeLookups(p *partition) {
	waiting, totalBytes := p.lookups[:0], 0
	for _, lookup := range p.lookups {
		finished := finishedLookup{reply: lookup.reply}
		switch {
		case p.canServe() && lookup.request.MinApplied <= p.applied && lookup.request.Through <= p.applied && totalBytes < maxReplyBytes:
			finished.result = r.executeLookup(p, lookup.request)
		case p.canServe() && r.now < lookup.reply.deadline:
			waiting = append(waiting, lookup)
			continue
		default:
			r.env.Probe("replica.lookup_abandoned")
			finished.result = newUnavailableResult(lookup.request)
		}
		for index := range finished.result.Events {
			finished.eventBytes += len(finished.result.Events[index].Event)
		}
		totalBytes += finished.eventBytes
		p.results = append(p.results, finished)
	}
	clear(p.lookups[len(waiting):])
	p.lookups = waiting
}

func (r *Replica) executeLookup(p *partition, lookup *protocol.Lookup) protocol.LookupResult {
	result, err := p.index.Lookup(lookup, p.applied, r.log.Read)
	if err != nil {
		r.recordDamage(p, err)
		return newUnavailableResult(lookup)
	}
	return result
}

// sendLookupResults sends the results of partitions, grouped by their batch.
func (r *Replica) sendLookupResults(partitions []*partition) {
	var replies []*lookupReplyBuilder
	for _, p := range partitions {
		for index := range p.results {
			finished := &p.results[index]
			reply := finished.reply
			if reply.results == nil {
				reply.results = make([]protocol.LookupResult, 0, reply.unansweredCount)
				replies = append(replies, reply)
			}
			reply.results = append(reply.results, finished.result)
			if reply.eventBytes += finished.eventBytes; reply.eventBytes >= maxReplyBytes {
				r.sendLookupReply(reply)
			}
		}
		r.waitingLookupCount -= len(p.results)
		clear(p.results)
		p.results = p.results[:0]
	}
	for _, reply := range replies {
		r.sendLookupReply(reply)
	}
}

func (r *Replica) sendLookupReply(reply *lookupReplyBuilder) {
	if len(reply.results) > 0 {
		r.env.Send(reply.gateway, &protocol.LookupReply{Results: reply.results})
		reply.unansweredCount -= len(reply.results)
		reply.results, reply.eventBytes = nil, 0
	}
}
