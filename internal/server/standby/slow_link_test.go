package standby_test

import (
	"crypto/rand"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/client"
	"github.com/wildgate/tagstore/dcb"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/server/standby"
	"github.com/wildgate/tagstore/internal/testing/localcluster"
	"github.com/wildgate/tagstore/internal/testing/localcluster/clustertest"
)

// limitedLink forwards connections to one address. Their replies share bytesPerSecond.
type limitedLink struct {
	bytesPerSecond int
	byteCount      atomic.Int64
	mutex          sync.Mutex
	freeAt         time.Time
}

func (l *limitedLink) startListener(t *testing.T, targetAddress string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go l.forwardConnection(accepted, targetAddress)
		}
	}()
	return listener.Addr().String()
}

func (l *limitedLink) forwardConnection(accepted net.Conn, targetAddress string) {
	defer accepted.Close()
	target, err := net.Dial("tcp", targetAddress)
	if err != nil {
		return
	}
	go func() {
		defer target.Close()
		_, _ = io.Copy(target, accepted)
	}()
	for buffer := make([]byte, 32<<10); err == nil; {
		var byteCount int
		if byteCount, err = target.Read(buffer); err == nil {
			time.Sleep(l.reserveTransmission(byteCount))
			_, err = accepted.Write(buffer[:byteCount])
		}
	}
}

func (l *limitedLink) reserveTransmission(byteCount int) (delay time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.byteCount.Add(int64(byteCount))
	delay = max(time.Until(l.freeAt), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond)
	l.freeAt = time.Now().Add(delay)
	return delay
}

// The backlog has a stripe for each copier, and all read ahead while the first stripe takes several stall timeouts.
func TestBacklogCrossesALimitedLinkLessThanTwice(t *testing.T) {
	const appendCount, eventsPerAppend, dataBytes = 96, 1024, 160
	source := startCluster(t)
	for range appendCount {
		events := make([]dcb.Event, eventsPerAppend)
		for index := range events {
			events[index] = dcb.Event{Type: "Sold", Data: make([]byte, dataBytes)}
			_, _ = rand.Read(events[index].Data)
		}
		require.NoError(t, getError(source.Append(t.Context(), dcb.AppendRequest{Events: events})))
	}
	link := &limitedLink{bytesPerSecond: 2_500_000}
	config := client.Config{Endpoints: clustertest.Start(t, localcluster.Config{NodeCount: 3, PartitionCount: 2}).GRPCEndpoints(), RetryTimeout: waitTimeout}
	follower, err := client.Connect(t.Context(), config)
	require.NoError(t, err)
	defer follower.Close()

	const maxBytes = 2 * appendCount * eventsPerAppend * dataBytes
	require.NoError(t, getError(standby.Start(t.Context(), config, protocol.SourceLink{Endpoints: []string{link.startListener(t, source.clientConfig.Endpoints[0])}})))
	waitUntil(t, "the standby has caught up", func() bool {
		head, _ := follower.Head(t.Context())
		return head == appendCount*eventsPerAppend || link.byteCount.Load() >= maxBytes
	})
	require.Less(t, link.byteCount.Load(), int64(maxBytes))
	t.Logf("%d bytes have crossed the link", link.byteCount.Load())
}
