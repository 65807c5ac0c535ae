package gateway

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/credit"
	"github.com/wildgate/tagstore/internal/runtime/machine"
)

// setReplicas installs a map with one partition per element of sets, in which each letter is a node.
func (h *harness) setReplicas(sets ...string) {
	next := *h.clusterMap
	next.Version, next.Hasher.PartitionCount, next.Partitions, next.Nodes = next.Version+1, uint16(len(sets)), make([]protocol.Partition, len(sets)), nil
	for _, letter := range "abcdef" {
		next.Nodes = append(next.Nodes, protocol.Node{NodeInfo: protocol.NodeInfo{ID: protocol.NodeID(letter)}, Incarnation: 1})
	}
	for index, set := range sets {
		for _, letter := range set {
			next.Partitions[index].Replicas = append(next.Partitions[index].Replicas, protocol.NodeID(letter))
		}
	}
	h.clusterMap = &next
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
}

func (h *harness) findName(hash func(string) protocol.Fingerprint, suffix string, partition protocol.PartitionID) string {
	for number := 0; ; number++ {
		if name := fmt.Sprint(number) + suffix; h.clusterMap.Hasher.GetPartition(hash(name)) == partition {
			return name
		}
	}
}

// newRequestOn returns an append with its key on partition 0, and a tag on each of tagPartitions.
func (h *harness) newRequestOn(tagPartitions ...protocol.PartitionID) *dcb.AppendRequest {
	hasher := h.clusterMap.Hasher
	event := dcb.Event{Type: "T", Data: make([]byte, 100)}
	for _, partition := range tagPartitions {
		event.Tags = append(event.Tags, h.findName(hasher.HashTag, "", partition))
	}
	return &dcb.AppendRequest{IdempotencyKey: h.findName(hasher.HashKey, h.generateKey(initialHead), 0), Events: []dcb.Event{event}}
}

// describeBatches returns, for nodes a to f, the kinds that each receives: whole, split or key entry.
func describeBatches(batches map[protocol.NodeID]*protocol.PrepareBatch) (descriptions []string) {
	for _, letter := range "abcdef" {
		description := ""
		if batch := batches[protocol.NodeID(letter)]; batch != nil {
			for _, prepared := range batch.Records {
				description += map[protocol.RecordKind]string{protocol.WholeRecord: "w", protocol.SplitRecord: "s", protocol.KeyEntry: "k"}[prepared.Record.GetKind()]
			}
		}
		descriptions = append(descriptions, description)
	}
	return descriptions
}

func TestLayoutOfAnAppend(t *testing.T) {
	for name, test := range map[string]struct {
		tagPartitions []protocol.PartitionID
		isTiny        bool
		expected      []string
	}{
		"disjoint replicas":            {[]protocol.PartitionID{1}, false, []string{"k", "k", "k", "s", "s", "s"}},
		"overlapping replicas":         {[]protocol.PartitionID{2}, false, []string{"k", "k", "sk", "s", "s", ""}},
		"equal replicas":               {[]protocol.PartitionID{1, 3}, false, []string{"w", "w", "w", "w", "w", "w"}},
		"a tag on the key's partition": {[]protocol.PartitionID{0, 1}, false, []string{"w", "w", "w", "w", "w", "w"}},
		"no tags":                      {nil, false, []string{"w", "w", "w", "", "", ""}},
		"smaller than a key entry":     {[]protocol.PartitionID{1}, true, []string{"w", "w", "w", "w", "w", "w"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t)
			h.setReplicas("abc", "def", "cde", "abc")
			request := h.newRequestOn(test.tagPartitions...)
			if test.isTiny {
				request.Events[0].Data, request.IdempotencyKey = nil, h.findName(h.clusterMap.Hasher.HashKey, "", 0)
			}
			h.submitAppend(request)
			require.Equal(t, test.expected, describeBatches(h.takePrepares()))
		})
	}
}

func TestHomeAvoidsThePartitionOfAHotTag(t *testing.T) {
	h := newHarness(t)
	h.setReplicas(append([]string{"abc"}, slices.Repeat([]string{"def"}, 4)...)...)
	homeCounts := make([]int, 5)
	for index := range protocol.PartitionID(40) {
		h.submitAppend(h.newRequestOn(1, 2+index%3))
		h.advanceTime(machine.TickInterval / 2)
		for _, prepared := range h.takePrepares()["d"].Records {
			homeCounts[prepared.Record.GetHome()]++
		}
		h.gateway.appends.getElement(h.gateway.appends.getEnd()-1).failOperation(h.gateway, credit.NewRefusal("ended by the test"))
	}
	require.InDeltaSlice(t, []int{0, 10, 10, 10, 10}, homeCounts, 1)
}

func TestAcknowledgedKeyEntryDoesNotCountForAMovedTagPartition(t *testing.T) {
	h := newHarness(t)
	h.setReplicas("abc", "def")
	h.submitAppend(h.newRequestOn(1))
	batches := h.takePrepares()
	h.setReplicas("abc", "abc")
	acknowledgeBatches := func() {
		for _, node := range []protocol.NodeID{"a", "b", "c"} {
			h.deliverMessage(node, &protocol.PrepareReply{ID: batches[node].ID, Incarnation: 1, Ready: protocol.PartitionSet{3}})
		}
	}
	acknowledgeBatches()
	require.Empty(t, h.takeCommitBatches())
	h.advanceTime(prepareResendDelay + 5*machine.TickInterval)
	batches = h.takePrepares()
	require.Equal(t, []string{"s", "s", "s", "", "", ""}, describeBatches(batches), "the layout outlasts the map")
	acknowledgeBatches()
	require.Len(t, h.takeCommitBatch().Requests, 1)
}

func TestEpochListsEachRecordOnce(t *testing.T) {
	var table prepareTable
	record, keyEntry := protocol.Record("record"), protocol.Record("entry")
	left, right := &peer{prepare: &prepareBatch{}}, &peer{prepare: &prepareBatch{}}
	table.addRecord(left, 1, record)
	table.addRecord(right, 1, keyEntry)
	table.addRecord(right, 1, record)
	require.Len(t, table.records, 2)
	require.Equal(t, []protocol.PreparedRecord{{Sequence: 1, Record: keyEntry}, {Sequence: 1, Record: record}}, selectRecords(table.records, right.recordIndexes))
}
