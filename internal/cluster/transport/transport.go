package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/runtime/tcp"
)

const (
	// handshakeTimeout bounds the TLS and protocol handshakes.
	handshakeTimeout = 3 * time.Second
	// While data arrives, the receiving end writes at least one frame per keepaliveInterval.
	// The sending end closes a connection if nothing arrives within keepaliveTimeout
	// of a write, instead of waiting through TCP's exponential retransmission backoff.
	keepaliveInterval = 500 * time.Millisecond
	keepaliveTimeout  = 2 * time.Second
	// IdleTimeout closes a link that has had nothing to send.
	IdleTimeout = 30 * time.Second
	// A link closes its connection within three times IdleTimeout of the last frame,
	// so a peer that is quiet for maxQuietDuration has vanished or leaked it.
	maxQuietDuration = 4 * IdleTimeout
	// warningInterval limits the rate of log records about bad connections.
	warningInterval = 5 * time.Second
)

// Config connects a transport to its node.
type Config struct {
	Node     protocol.NodeID
	Listener net.Listener
	// ClusterID is 0 until the node has joined a cluster.
	ClusterID uint64
	// Nonce is that of the process's registration. With 0, peers do not tell it from other processes of Node.
	Nonce uint64
	// Versions are those that the binary supports. VersionStore may be nil.
	Versions     protocol.VersionRange
	VersionStore VersionStore
	// Seeds are the names at which any node may answer a Discover message.
	Seeds []string
	// UsesRawSyscalls selects tcp.UseRawSyscalls for dialed connections.
	UsesRawSyscalls bool
	// Resolve returns at least one IP address with port for a "host:port". It defaults to tcp.Resolve.
	Resolve func(ctx context.Context, name string) ([]string, error)
	// TLS, if set, returns the current configuration for both dialing and
	// accepting. A connection is closed when the trust that it started with ends.
	TLS    func() (config *tls.Config, trust context.Context)
	Logger *slog.Logger
	// ReplyMemory, if set, bounds the large replies to reads that wait in all links together. A link with a short queue exceeds it.
	ReplyMemory *memory.Share
	// Deliver receives each message with its approximate size in bytes. It is
	// called concurrently and must not block.
	Deliver func(from protocol.Address, to protocol.Actor, message protocol.Message, size int)
	// OnLaterRegistration, if set, is called under the same rules when peer dials this node, and its map has a later incarnation
	// than this process's. That peer delivers nothing to this process.
	OnLaterRegistration func(peer protocol.NodeID, incarnation uint64)
}

// Statistics are totals since the start. They exclude local messages.
type Statistics struct {
	SentBytes, ReceivedBytes, SentFrames, SentMessages, DroppedMessages atomic.Uint64
}

// Transport is one node's end of all peer connections.
type Transport struct {
	Statistics Statistics

	config         Config
	clusterID      atomic.Uint64
	foreignPeer    atomic.Pointer[handshake.Hello]
	versionRefusal atomic.Pointer[error]
	warnings       rate.Sometimes
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup

	// accepted maps a protocol.NodeID to the latest control *connection that it dialed.
	accepted  sync.Map
	processes processTable

	mutex sync.Mutex // guards links and their queues
	links map[linkKey]*link
}

// Start accepts connections on config.Listener until Close.
func Start(config Config) *Transport {
	if config.Resolve == nil {
		config.Resolve = tcp.Resolve
	}
	if config.VersionStore == nil {
		config.VersionStore = unstoredVersion{}
	}
	t := &Transport{
		config:   config,
		warnings: rate.Sometimes{Interval: warningInterval},
		links:    map[linkKey]*link{},
		processes: processTable{
			own:         handshake.Process{Nonce: config.Nonce},
			connections: map[protocol.NodeID]map[*connection]handshake.Process{}, peers: map[protocol.NodeID]peerProcesses{},
		},
	}
	t.clusterID.Store(config.ClusterID)
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.goroutines.Go(t.acceptConnections)
	return t
}

// SetClusterID makes the transport refuse the nodes of every other cluster.
func (t *Transport) SetClusterID(clusterID uint64) { t.clusterID.Store(clusterID) }

// Send queues message and never blocks. A local message is not encoded.
func (t *Transport) Send(from protocol.Actor, to protocol.Address, message protocol.Message) {
	class, size := classifyMessage(message)
	if to.Node == t.config.Node {
		t.config.Deliver(protocol.Address{Node: to.Node, Actor: from}, to.Actor, message, size)
		return
	}
	if _, isDiscover := message.(*protocol.Discover); isDiscover && slices.Contains(t.config.Seeds, string(to.Node)) {
		class = classSeed
	}
	t.sendEnvelope(linkKey{peer: to.Node, class: class}, envelope{from: from, to: to.Actor, message: message}, size)
}

func (t *Transport) sendEnvelope(key linkKey, next envelope, size int) {
	target := t.enqueueEnvelope(key, next, size)
	if target == nil {
		t.Statistics.DroppedMessages.Add(1)
		return
	}
	select {
	case target.wakeup <- struct{}{}:
	default:
	}
}

// enqueueEnvelope returns the link that took next, or nil if next was dropped.
func (t *Transport) enqueueEnvelope(key linkKey, next envelope, size int) *link {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	target := t.links[key]
	if target == nil {
		if t.ctx.Err() != nil {
			return nil
		}
		target = &link{linkKey: key, transport: t, wakeup: make(chan struct{}, 1)}
		t.links[key] = target
		t.goroutines.Go(target.runSender)
	}
	if target.queuedBytes >= maxQueuedBytes {
		return nil
	}
	if _, isReply := next.message.(*protocol.EventReply); isReply && size >= payloadThresholdBytes && t.config.ReplyMemory != nil {
		if target.queuedBytes < minReplyQueueBytes {
			t.config.ReplyMemory.AddBytes(int64(size))
		} else if !t.config.ReplyMemory.TryAddBytes(int64(size)) {
			return nil
		}
		next.chargedBytes = size
	}
	target.queue = append(target.queue, next)
	target.queuedBytes += size
	return target
}

// Close ends all connections and discards queued messages.
func (t *Transport) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	_ = t.config.Listener.Close()
	t.goroutines.Wait()
}

// exchangeHello runs the handshake, which is the same at both ends. dialed is empty at the accepting one.
func (t *Transport) exchangeHello(connection *connection, dialed protocol.NodeID, isShared bool) (hello handshake.Hello, err error) {
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return hello, err
	}
	own := handshake.Hello{ClusterID: t.clusterID.Load(), Node: string(t.config.Node), IsShared: isShared, Process: t.processes.getOwnProcess()}
	own.DialedNode, own.DialedIncarnation = string(dialed), t.processes.getIncarnation(dialed, own.Process.HistoryID)
	own.Versions, own.ClusterVersion = t.config.Versions, t.config.VersionStore.GetVersion()
	if err := handshake.Write(connection, own); err != nil {
		return hello, err
	}
	if hello, err = handshake.Read(connection.Conn); err != nil {
		return hello, err
	}
	if err := t.checkClusterID(hello.ClusterID); err != nil {
		t.foreignPeer.Store(new(hello))
		return hello, err
	}
	if connection.versions, err = t.negotiateVersions(own, hello); err != nil {
		return hello, err
	}
	return hello, connection.SetDeadline(time.Time{})
}

// GetForeignPeer returns the latest peer that was refused because it belongs to another cluster, or nil.
func (t *Transport) GetForeignPeer() *handshake.Hello { return t.foreignPeer.Load() }

func (t *Transport) checkClusterID(remote uint64) error {
	if local := t.clusterID.Load(); local != 0 && remote != 0 && local != remote {
		return fmt.Errorf("peer belongs to cluster %016x, this node to cluster %016x", remote, local)
	}
	return nil
}

func (t *Transport) logWarning(message, peer string, err error) {
	if t.ctx.Err() == nil {
		t.warnings.Do(func() { t.config.Logger.Warn(message, "peer", peer, "error", err) })
	}
}

// sleepUnlessClosed returns false if the transport was closed meanwhile.
func (t *Transport) sleepUnlessClosed(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-t.ctx.Done():
		return false
	}
}
