package transport

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
	"github.com/wildgate/tagstore/internal/runtime/memory"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/testing/ports"
)

const testTimeout = 30 * time.Second

type delivery struct {
	from    protocol.Address
	to      protocol.Actor
	message protocol.Message
}

type testNode struct {
	*Transport
	address    protocol.Address
	deliveries chan delivery
}

func openListener(t testing.TB) (net.Listener, protocol.Address) {
	var reservedAddress string
	ports.ReserveForTest(t, &reservedAddress)
	listener, err := net.Listen("tcp", reservedAddress)
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, protocol.Address{Node: protocol.NodeID(listener.Addr().String()), Actor: protocol.ActorReplica}
}

func startTestNode(t testing.TB, clusterID uint64, options ...func(*Config)) *testNode {
	listener, address := openListener(t)
	node := &testNode{address: address, deliveries: make(chan delivery, 1<<16)}
	config := Config{
		Node: address.Node, Listener: listener, ClusterID: clusterID, Logger: slog.New(slog.DiscardHandler),
		Deliver: func(from protocol.Address, to protocol.Actor, message protocol.Message, _ int) {
			node.deliveries <- delivery{from, to, message}
		},
	}
	for _, applyOption := range options {
		applyOption(&config)
	}
	node.Transport = Start(config)
	t.Cleanup(node.Close)
	return node
}

func (n *testNode) receiveDelivery(t testing.TB) delivery {
	select {
	case received := <-n.deliveries:
		return received
	case <-time.After(testTimeout):
		require.FailNow(t, "no message arrived")
		return delivery{}
	}
}

// completeHandshake plays a peer that afterwards sends no keepalives.
func completeHandshake(t *testing.T, connection net.Conn, clusterID uint64) {
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, handshake.Write(connection, handshake.Hello{ClusterID: clusterID, Node: connection.LocalAddr().String()}))
	_, err := handshake.Read(connection)
	require.NoError(t, err)
}

func acceptLink(t *testing.T, listener net.Listener) net.Conn {
	connection, err := listener.Accept()
	require.NoError(t, err)
	completeHandshake(t, connection, 0)
	return connection
}

func readFirstMessage(t *testing.T, connection net.Conn) protocol.Message {
	_, body, _, err := readFrame(connection, connection)
	require.NoError(t, err)
	var messages []protocol.Message
	require.NoError(t, decodeMessages(body, protocol.FirstClusterVersion, func(received envelope, _ int) error { messages = append(messages, received.message); return nil }))
	return messages[0]
}

func TestMessagesArriveInOrderWithTheirAddresses(t *testing.T) {
	sender, receiver := startTestNode(t, 7), startTestNode(t, 0)
	const messageCount = 20000
	for id := range uint64(messageCount) {
		sender.Send(protocol.ActorGateway+1, receiver.address, &protocol.HeadRequest{ID: id})
	}
	from := protocol.Address{Node: sender.address.Node, Actor: protocol.ActorGateway + 1}
	for id := range uint64(messageCount) {
		require.Equal(t, delivery{from, protocol.ActorReplica, &protocol.HeadRequest{ID: id}}, receiver.receiveDelivery(t))
	}
	large := &protocol.EpochRequest{Block: bytes.Repeat([]byte{1, 2, 3}, 3<<20)}
	sender.Send(protocol.ActorGateway, receiver.address, large)
	require.Equal(t, large, receiver.receiveDelivery(t).message)
}

func TestLocalMessageIsNotEncoded(t *testing.T) {
	node, message := startTestNode(t, 1), &protocol.HeadRequest{ID: 1}
	node.Send(protocol.ActorGateway, node.address, message)
	require.Same(t, message, node.receiveDelivery(t).message)
}

func TestHandshakeRefusesAnotherCluster(t *testing.T) {
	sender, receiver := startTestNode(t, 1), startTestNode(t, 2)
	sender.Send(protocol.ActorGateway, receiver.address, &protocol.HeadRequest{})
	require.Eventually(t, func() bool { return sender.Statistics.DroppedMessages.Load() == 1 }, testTimeout, time.Millisecond)
	require.Empty(t, receiver.deliveries)
}

func TestFrameOfClusterJoinedAfterHandshakeIsRefused(t *testing.T) {
	receiver := startTestNode(t, 1)
	connection, err := net.Dial("tcp", string(receiver.address.Node))
	require.NoError(t, err)
	completeHandshake(t, connection, 0)
	frame, _ := encodeFrame(nil, frameLabel{2, protocol.FirstClusterVersion}, []envelope{{message: &protocol.HeadRequest{}}})
	_, err = connection.Write(frame)
	require.NoError(t, err)
	_, err = io.ReadAll(connection)
	require.NoError(t, err, "the receiver must close the connection")
	require.Empty(t, receiver.deliveries)
}

func TestSilentConnectionIsClosedAndReplaced(t *testing.T) {
	sender := startTestNode(t, 1)
	listener, address := openListener(t)
	sender.Send(protocol.ActorGateway, address, &protocol.HeadRequest{ID: 1})
	_, err := io.ReadAll(acceptLink(t, listener))
	require.NoError(t, err, "the sender must close a connection without keepalives")
	sender.Send(protocol.ActorGateway, address, &protocol.HeadRequest{ID: 2})
	require.Equal(t, &protocol.HeadRequest{ID: 2}, readFirstMessage(t, acceptLink(t, listener)))
}

func TestStalledBulkLinkDropsOverflowAndDoesNotBlockControlMessages(t *testing.T) {
	sender := startTestNode(t, 1)
	listener, address := openListener(t)
	chunk := &protocol.SnapshotChunk{Data: make([]byte, 1<<20)}
	for range 4 * maxQueuedBytes / len(chunk.Data) {
		sender.Send(protocol.ActorSequencer, address, chunk)
	}
	require.NotZero(t, sender.Statistics.DroppedMessages.Load())
	acceptLink(t, listener)
	heartbeat := &protocol.RaftMessage{Payload: []byte{1}}
	sender.Send(protocol.ActorSequencer, address, heartbeat)
	require.Equal(t, heartbeat, readFirstMessage(t, acceptLink(t, listener)))
}

func TestLargeRepliesToStalledPeersShareOneBound(t *testing.T) {
	const maxBytes, peerCount, replyBytes = 8 << 20, 3, 1 << 20
	sender, share := startTestNode(t, 1), memory.NewFixedShare(maxBytes)
	sender.config.ReplyMemory = share
	reply := &protocol.EventReply{Chunks: []format.Chunk{make([]byte, replyBytes)}}
	var listeners []net.Listener
	for range peerCount {
		listener, address := openListener(t)
		listeners = append(listeners, listener)
		for range maxQueuedBytes / replyBytes {
			sender.Send(protocol.ActorGateway, address, reply)
		}
	}
	queuedBytes := peerCount*maxQueuedBytes - replyBytes*int(sender.Statistics.DroppedMessages.Load())
	require.LessOrEqual(t, queuedBytes, maxBytes+peerCount*2*(minReplyQueueBytes+replyBytes))
	for _, listener := range listeners {
		require.NoError(t, listener.Close())
	}
	require.Eventually(t, func() bool { return share.GetLimit(0) == maxBytes }, time.Minute, time.Millisecond)
}

func TestEveryFlippedByteOfFrameIsDetected(t *testing.T) {
	frame, messageCount := encodeFrame(nil, frameLabel{9, protocol.FirstClusterVersion}, []envelope{{message: &protocol.HeadRequest{ID: 1}}, {message: &protocol.HeadReply{Head: 2}}})
	require.Equal(t, 2, messageCount)
	for index := range frame {
		damaged := bytes.Clone(frame)
		damaged[index] ^= 0x10
		_, _, err := parseFrame(damaged)
		require.Error(t, err, "byte %d", index)
	}
}

func TestHandshakeNamesWrongVersionAndWrongProtocol(t *testing.T) {
	var buffer bytes.Buffer
	require.NoError(t, handshake.Write(&buffer, handshake.Hello{Node: "mock"}))
	buffer.Bytes()[4]++
	_, err := handshake.Read(&buffer)
	require.ErrorContains(t, err, "wire version")
	_, err = handshake.Read(bytes.NewBufferString("HTTP/1.1 400 Bad Request"))
	require.ErrorContains(t, err, "check the peer port")
}

func FuzzDecodeStream(f *testing.F) {
	frame, _ := encodeFrame(nil, frameLabel{1, protocol.FirstClusterVersion}, []envelope{{message: &protocol.RaftMessage{Payload: []byte("payload")}}})
	f.Add(frame[frameHeaderBytes:])
	var buffer bytes.Buffer
	require.NoError(f, handshake.Write(&buffer, handshake.Hello{ClusterID: 1, Node: "mock"}))
	f.Add(buffer.Bytes())
	f.Fuzz(func(t *testing.T, data []byte) {
		decodedBytes := 0
		if decodeMessages(data, protocol.FirstClusterVersion, func(_ envelope, size int) error { decodedBytes += size; return nil }) == nil {
			require.Len(t, data, decodedBytes)
		}
		if hello, err := handshake.Read(bytes.NewReader(data)); err == nil {
			var encoded bytes.Buffer
			require.NoError(t, handshake.Write(&encoded, hello))
			require.True(t, bytes.HasPrefix(data, encoded.Bytes()))
		}
	})
}

func TestReplyUsesTheConnectionOfItsRequest(t *testing.T) {
	server := startTestNode(t, 1)
	// Nothing listens at the client's address, so the server cannot dial it.
	client := startTestNode(t, 1, func(config *Config) { config.Node = "127.0.0.1:1" })
	client.Send(protocol.ActorGateway, server.address, &protocol.HeadRequest{ID: 1})
	server.Send(protocol.ActorReplica, server.receiveDelivery(t).from, &protocol.HeadReply{ID: 1})
	require.Equal(t, delivery{server.address, protocol.ActorGateway, &protocol.HeadReply{ID: 1}}, client.receiveDelivery(t))
}

func TestNodesThatHaveBothDialedShareOneConnection(t *testing.T) {
	for _, peer := range []protocol.NodeID{"a:1", "c:1"} {
		node := startTestNode(t, 1, func(config *Config) { config.Node = "b:1" })
		dialed, accepted := &connection{ctx: t.Context()}, &connection{ctx: t.Context()}
		node.accepted.Store(peer, accepted)
		control := &link{linkKey: linkKey{peer: peer, class: classControl}, transport: node.Transport, dialed: dialed}
		require.Equal(t, peer == "a:1", control.getConnection() == accepted)
	}
}

func TestKeepalivesPreserveAConnectionWithoutReplies(t *testing.T) {
	sender, receiver := startTestNode(t, 1), startTestNode(t, 1)
	sender.Send(protocol.ActorGateway, receiver.address, &protocol.HeadRequest{ID: 1})
	receiver.receiveDelivery(t)
	accepted, _ := receiver.accepted.Load(sender.address.Node)
	time.Sleep(keepaliveTimeout + keepaliveInterval)
	require.True(t, accepted.(*connection).isAlive())
	require.EqualValues(t, frameHeaderBytes, sender.Statistics.ReceivedBytes.Load(), "a keepalive is not confirmed in turn")
}

type countingConn struct {
	net.Conn
	writeSizes []int
}

func (c *countingConn) Write(data []byte) (int, error) {
	c.writeSizes = append(c.writeSizes, len(data))
	return len(data), nil
}

type splittingConn struct{ net.Conn }

func (c splittingConn) Write(data []byte) (int, error) {
	for record := range slices.Chunk(data, 16<<10) {
		if _, err := c.Conn.Write(record); err != nil {
			return 0, err
		}
	}
	return len(data), nil
}

func TestRecordsOfAFrameShareOneWrite(t *testing.T) {
	network := &countingConn{}
	socket := &coalescingSocket{Conn: network}
	require.NoError(t, socket.writeFrame(splittingConn{socket}, make([]byte, 40<<10)))
	require.Equal(t, []int{40 << 10}, network.writeSizes)
}
