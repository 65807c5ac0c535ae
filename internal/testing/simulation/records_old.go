//go:build !columnar

package simulation

import (
	"bytes"
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/backend"
	"github.com/wildgate/tagstore/internal/cluster/gateway"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/replica"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// This file holds all that only the write path without the tag columnar needs.

type (
	storageMachine = replica.Replica
	attemptPart    = protocol.Record
)

func newStorage(env machine.Environment, config replica.Config) (*storageMachine, error) {
	return replica.New(env, config)
}

func newLane(env *environment, config gateway.Config) (machine.Machine, backend.Backend) {
	created := gateway.New(env, config)
	return created, gateway.NewBackend(created, env.postStep)
}

func (c *cluster) getLogSalt(*node) uint32 { return replica.GetLogSalt(c.observer.latestMap.Hasher) }

// attemptContent has a nil keyEntry unless record is split.
type attemptContent struct{ record, keyEntry protocol.Record }

func (a *attempt) isStoredBy(part attemptPart, partition protocol.PartitionID) bool {
	return part.GetKind() == a.getRecord(partition).GetKind()
}

func (c *cluster) observeStorageMessage(sent envelope) {
	switch message := sent.message.(type) {
	case *protocol.PrepareBatch:
		c.observePrepares(sent, message)
	case *protocol.PrepareReply:
		if message.Status == protocol.PrepareStored {
			c.observeAcknowledgments(sent, message.ID, message.Incarnation, message.Ready)
		}
	}
}

func (c *cluster) holdsDurably(n *node, committed *attempt, partition protocol.PartitionID) bool {
	return c.holdsRecord(n, committed.getRecord(partition))
}

func (c *cluster) holdsRecord(n *node, record protocol.Record) bool {
	return n.hasDurableFile(func(name string, stored []byte) bool {
		return bytes.Contains(stored, record) || bytes.Contains(c.decodeFile(n, name, stored).segment, record)
	})
}

// segmentContent is empty, because records are found by their bytes.
type segmentContent struct{}

func parseSegment([]byte) segmentContent { return segmentContent{} }

// getRecord returns the bytes that partition must store.
func (a *attempt) getRecord(partition protocol.PartitionID) protocol.Record {
	if a.record.GetKind() != protocol.WholeRecord && partition == a.keyPartition {
		return a.keyEntry
	}
	return a.record
}

// observePrepares checks that an attempt ID identifies one record and one key entry.
func (c *cluster) observePrepares(sent envelope, batch *protocol.PrepareBatch) {
	var records []preparedPart
	for _, prepared := range batch.Records {
		id := protocol.AttemptID{Lease: batch.Lease, Sequence: prepared.Sequence}
		known := c.observeAttempt(id)
		expected := &known.record
		if prepared.Record.GetKind() == protocol.KeyEntry {
			expected = &known.keyEntry
		}
		if *expected != nil && !bytes.Equal(*expected, prepared.Record) {
			c.reportViolation("attempt %v has two different records", id)
		}
		*expected, records = prepared.Record, append(records, preparedPart{known, prepared.Record})
	}
	c.observer.prepares[prepareID{sent.from, sent.to.Node, batch.ID}] = records
}

// checkLayout verifies that a split record has its home on a tag's partition, no tag
// on the key's partition, and a key entry that answers like the whole record.
func (c *cluster) checkLayout(known *attempt, request *protocol.CommitRequest) {
	if known.record.GetKind() == protocol.WholeRecord && known.keyEntry == nil {
		return
	}
	c.counters["row without events"]++
	hasher := c.observer.latestMap.Hasher
	var tagPartitions protocol.PartitionSet
	for _, event := range request.Events {
		for _, tag := range event.Tags {
			tagPartitions.Add(hasher.GetPartition(tag))
		}
	}
	summary, err := known.record.Summarize(hasher)
	if err != nil || known.record.GetKind() != protocol.SplitRecord || tagPartitions.Contains(known.keyPartition) || !tagPartitions.Contains(known.record.GetHome()) ||
		!bytes.Equal(known.keyEntry, (&protocol.KeyEntryFields{Key: request.Key, Digest: request.Digest, RecordSummary: *summary}).Encode()) {
		c.reportViolation("attempt %v has an invalid layout: record %x, key entry %x", known.id, known.record, known.keyEntry)
	}
}

func (c *cluster) checkReplicaContent(n *node, partition protocol.PartitionID, expected []*attempt) error {
	for after := uint64(0); len(expected) > 0; {
		reply := c.requestCopy(n, &protocol.CopyRequest{ID: c.random.Uint64(), Partitions: []protocol.PartitionID{partition}, After: after, Through: expected[len(expected)-1].position})
		if reply.Copy == nil || reply.Copy.Covered <= after {
			return fmt.Errorf("position %d is not served", expected[0].position)
		}
		for _, served := range reply.Records {
			if served.Commit.Position != expected[0].position || !bytes.Equal(served.Record, expected[0].getRecord(partition)) {
				c.reportViolation("%s served %+v for partition %d, expected %+v", n.info.ID, served, partition, expected[0])
				return c.err
			}
			// The reply may come from memory, so only the scrub finds this damage.
			if n.hasFlippedBits && !c.holdsRecord(n, served.Record) {
				return fmt.Errorf("position %d is damaged on disk", served.Commit.Position)
			}
			expected = expected[1:]
		}
		after = reply.Copy.Covered
	}
	return nil
}

// requestCopy returns the reply of n, or an empty reply if there is none.
func (c *cluster) requestCopy(n *node, request *protocol.CopyRequest) protocol.TransferReply {
	answer := &outcome[protocol.TransferReply]{err: errUnanswered}
	// After a forced recovery a replica answers only registered nodes. It never sends itself a request.
	address := protocol.Address{Node: n.info.ID, Actor: protocol.ActorReplica}
	c.network.intercept = func(sent envelope) bool {
		reply, isReply := sent.message.(*protocol.TransferReply)
		if isReply && reply.ID == request.ID {
			answer.result, answer.err = *reply, nil
		}
		return isReply && sent.from == address && sent.to == address
	}
	c.deliverMessage(envelope{address, address, request})
	reply, _ := waitForAnswer(c, answer)
	return reply
}
