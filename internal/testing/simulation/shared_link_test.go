package simulation

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/testing/knownbug"
)

// limitInboundBandwidth passes all messages from other nodes to receiver through one queue.
func (s scenario) limitInboundBandwidth(receiver protocol.NodeID, bytesPerSecond int) {
	var idleAt time.Duration
	s.network.intercept = func(sent envelope) bool {
		if sent.to.Node != receiver || sent.from.Node == receiver {
			return false
		}
		encoded := protocol.AppendMessage(nil, sent.message)
		decoded, err := protocol.DecodeMessage(encoded)
		s.NoError(err)
		idleAt = max(idleAt, s.now) + time.Duration(len(encoded))*time.Second/time.Duration(bytesPerSecond)
		s.scheduleAction(idleAt-s.now+s.settings.networkLatency, func() { s.deliverMessage(envelope{sent.from, sent.to, decoded}) })
		return true
	}
}

// See journal/bug-long-reads-delay-acknowledgments.md.
func TestLongReadsDoNotDelayAppendsOnASharedLink(t *testing.T) {
	const maxAppendLatency = 50 * time.Millisecond
	t.Parallel()
	s := newScenario(t, 0, listSeparateRoles(3, 3, 1))
	measureMaxLatency := func() (maxLatency time.Duration) {
		for range 10 {
			start := s.now
			s.requireCommit(s.buildAppend("small"))
			maxLatency = max(maxLatency, s.now-start)
		}
		return maxLatency
	}
	var checkError error
	s.NoError(s.runScript(func() {
		s.waitUntilConverged()
		for index := range byte(32) {
			request := s.buildAppend(fmt.Sprint("large", index))
			padding := make([]byte, 64<<10)
			_, _ = rand.NewChaCha8([32]byte{index}).Read(padding)
			request.Events[0].Data = append(request.Events[0].Data, padding...)
			s.requireCommit(request)
		}
		s.limitInboundBandwidth(s.getGateway().node.info.ID, 100_000_000)
		s.Less(measureMaxLatency(), maxAppendLatency)
		// Equal reads would share their lookups.
		for after := range uint64(8) {
			s.submitRead(s.getGateway().lanes[0], &dcb.ReadRequest{After: after})
		}
		if latency := measureMaxLatency(); latency > maxAppendLatency {
			checkError = fmt.Errorf("an append waited behind the reads for %v", latency)
		}
		s.advanceTime(time.Second)
		s.network.intercept = nil
	}).Err)
	knownbug.Expect(t, "an append waited behind the reads", checkError)
}
