package gateway

import (
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// See journal/bug-reads-of-lost-partition-delay-other-calls.md.
func TestReadOfALostPartitionEndsBeforeItsTimeout(t *testing.T) {
	h := newHarness(t)
	next := *h.clusterMap
	next.Version, next.Nodes = next.Version+1, slices.Clone(next.Nodes)
	for index := range next.Nodes {
		next.Nodes[index].Down = true
	}
	h.deliverMessage("a", &protocol.View{Map: &next, Leader: "a"})
	read := h.submitRead(dcb.ReadRequest{})
	h.answerHeads(initialHead)
	h.advanceTime(replicaTimeout / 3)
	var checkError error
	if !read.done {
		checkError = errors.New("the read is still running")
	}
	knownbug.Expect(t, "still running", checkError)
}

func TestFewReadsWaitForALostPartitionAfterOneTimeout(t *testing.T) {
	const readCount = 100
	h := newHarnessOn(t, "gateway")
	countWaitingReads := func(distinctCount int) int {
		var reads []*outcome[dcb.ReadPage]
		for index := range readCount {
			reads = append(reads, h.submitRead(dcb.ReadRequest{After: uint64(index % distinctCount), Head: initialHead}))
		}
		h.advanceTime(replicaTimeout / 3)
		waiting := slices.DeleteFunc(slices.Clone(reads), func(read *outcome[dcb.ReadPage]) bool { return read.done })
		h.advanceTime(2 * replicaTimeout)
		for _, read := range reads {
			require.ErrorContains(t, read.err, "no current replica of partition 0")
		}
		return len(waiting)
	}
	h.setDownNodes("a", "b", "c")
	require.Equal(t, readCount, countWaitingReads(readCount), "no request has timed out, so the replicas may be restarting")
	require.Equal(t, maxLateLookupCount, countWaitingReads(readCount))
	require.Zero(t, countWaitingReads(1), "equal reads share a lookup")
	h.setDownNodes("a", "b")
	require.Equal(t, readCount, countWaitingReads(readCount), "a replica has registered again")
	h.setDownNodes("a", "b", "c")
	require.Equal(t, maxLateLookupCount, countWaitingReads(readCount))
	h.deliverMessage("c", &protocol.LookupReply{})
	require.Equal(t, readCount, countWaitingReads(readCount), "a replica answers although it is marked down")
}
