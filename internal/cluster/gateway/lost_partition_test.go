package gateway

import (
	"errors"
	"slices"
	"testing"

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
