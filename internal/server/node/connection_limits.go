package node

import (
	"time"

	"github.com/wildgate/tagstore/internal/runtime/connlimit"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

const (
	// Storage and peers keep 1/reservedDescriptorDivisor of the descriptor limit, and
	// at least minReservedDescriptorCount unless that is more than half of the limit.
	reservedDescriptorDivisor  = 4
	minReservedDescriptorCount = 4096
	// Unfinished peer handshakes get 1/peerHandshakeDivisor of those descriptors.
	peerHandshakeDivisor = 4
	// The open files of the index and of the log get these shares of the same descriptors.
	indexDescriptorDivisor = 2
	logDescriptorDivisor   = 8
	// grpcUserTimeout is the TCP_USER_TIMEOUT that gRPC would set if the limiter did not hide the *net.TCPConn.
	grpcUserTimeout = 20 * time.Second
)

func countReservedDescriptors(descriptorLimit int) int {
	return min(max(descriptorLimit/reservedDescriptorDivisor, minReservedDescriptorCount), descriptorLimit/2)
}

// getOpenFileLimits returns the number of files that the index and the log may keep open.
func getOpenFileLimits() (indexCount, logCount int) {
	reservedCount := countReservedDescriptors(connlimit.GetDescriptorLimit())
	return reservedCount / indexDescriptorDivisor, reservedCount / logDescriptorDivisor
}

// limitConnections gives peers a limiter of their own, so that no number of clients delays them.
func (n *Node) limitConnections() {
	descriptorLimit := connlimit.GetDescriptorLimit()
	reservedCount := countReservedDescriptors(descriptorLimit)
	l := &n.listeners
	l.clientLimiter = connlimit.New(connlimit.Config{
		MaxCount: descriptorLimit - reservedCount, AnonymousMemory: n.memory.AnonymousConnections, AuthenticatedMemory: n.memory.Connections, UsesTLS: n.credentials.usesTLS(),
		UsesRawSyscalls: true,
	})
	peerLimiter := connlimit.New(connlimit.Config{
		MaxCount: reservedCount / peerHandshakeDivisor, AnonymousMemory: n.memory.PeerHandshakes, UsesTLS: n.credentials.usesTLS(), UsesRawSyscalls: true,
	})
	l.grpc = tcp.WithUserTimeout(l.grpc, grpcUserTimeout)
	l.http, l.grpc, l.peer = l.clientLimiter.WrapListener(l.http), l.clientLimiter.WrapListener(l.grpc), peerLimiter.WrapListener(l.peer)
}

func (n *Node) collectConnectionMetrics(sink metricSink) {
	statistics := n.listeners.clientLimiter.GetStatistics()
	sink.addGauge("client_connections", "Client connections that have authenticated.", float64(statistics.AuthenticatedCount))
	sink.addGauge("client_connections_limit", "Limit of client_connections.", float64(statistics.MaxAuthenticatedCount))
	sink.addGauge("anonymous_connections", "Client connections that have not authenticated.", float64(statistics.AnonymousCount))
	sink.addCounter("evicted_connections_total", "Client connections closed to keep a limit.", statistics.EvictedCount)
}
