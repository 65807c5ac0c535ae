package transport

import (
	"fmt"
	"testing"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

func BenchmarkLink(b *testing.B) {
	for _, load := range []struct{ recordCount, inFlightCount int }{{1, 1}, {1, 1024}, {256, 16}} {
		b.Run(fmt.Sprintf("records=%d/inflight=%d", load.recordCount, load.inFlightCount), func(b *testing.B) {
			sender, receiver := startTestNode(b, 1), startTestNode(b, 1)
			message := &protocol.EpochRequest{Block: make([]byte, 300*load.recordCount)}
			b.SetBytes(int64(len(message.Block)))
			for range load.inFlightCount {
				sender.Send(protocol.ActorGateway, receiver.address, message)
			}
			for b.Loop() {
				<-receiver.deliveries
				sender.Send(protocol.ActorGateway, receiver.address, message)
			}
			b.ReportMetric(float64(b.N)/float64(sender.Statistics.SentFrames.Load()), "messages/frame")
		})
	}
}
