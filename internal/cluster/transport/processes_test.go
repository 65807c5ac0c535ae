package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

const replacedNode = "replaced:1"

// connectProcess plays a process of replacedNode.
func (n *testNode) connectProcess(t *testing.T, process handshake.Process) net.Conn {
	socket, err := net.Dial("tcp", string(n.address.Node))
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	require.NoError(t, handshake.Write(socket, handshake.Hello{Node: replacedNode, IsShared: true, Process: process}))
	_, err = handshake.Read(socket)
	require.NoError(t, err)
	return socket
}

func (n *testNode) registerProcess(nonce, incarnation uint64) {
	replaced := protocol.Node{NodeInfo: protocol.NodeInfo{ID: replacedNode}, Nonce: nonce, Incarnation: incarnation}
	n.SetView(&protocol.View{Map: &protocol.ClusterMap{ClusterID: 1, Nodes: []protocol.Node{replaced}}, Incarnation: 1})
}

func (n *testNode) requireConnected(t *testing.T, socket net.Conn) {
	frame, _ := encodeFrame(nil, frameLabel{0, protocol.FirstClusterVersion}, []envelope{{message: &protocol.HeadRequest{ID: 7}}})
	_, err := socket.Write(frame)
	require.NoError(t, err)
	require.Equal(t, &protocol.HeadRequest{ID: 7}, n.receiveDelivery(t).message)
}

func requireDisconnected(t *testing.T, socket net.Conn) {
	_, err := io.Copy(io.Discard, socket)
	require.NoError(t, err)
}

func TestOnlyTheLatestProcessOfAPeerStaysConnected(t *testing.T) {
	node := startTestNode(t, 1)
	original := node.connectProcess(t, handshake.Process{Nonce: 11})
	node.requireConnected(t, original)
	node.registerProcess(11, 5)
	node.requireConnected(t, original)
	resumed := handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}

	// The replacement votes before it registers.
	replacement := node.connectProcess(t, handshake.Process{Nonce: 22})
	node.requireConnected(t, replacement)
	requireDisconnected(t, original)
	requireDisconnected(t, node.connectProcess(t, resumed))

	node.registerProcess(22, 9)
	node.requireConnected(t, replacement)
	require.NoError(t, replacement.(*net.TCPConn).CloseWrite())
	requireDisconnected(t, replacement)
	requireDisconnected(t, node.connectProcess(t, resumed))
}

func TestProcessThatNeverRegisteredDoesNotExcludeALaterOne(t *testing.T) {
	node := startTestNode(t, 1)
	node.registerProcess(11, 5)
	vanished := node.connectProcess(t, handshake.Process{Nonce: 22})
	node.requireConnected(t, vanished)
	node.registerProcess(33, 9)
	requireDisconnected(t, vanished)
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 33, HistoryID: 1, Incarnation: 9}))
}

func TestIncarnationOfAnotherHistoryIsNotOutdated(t *testing.T) {
	node := startTestNode(t, 1)
	node.registerProcess(11, 500)
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 22, HistoryID: 2, Incarnation: 9}))
}

func TestRefusedProcessLearnsOfTheLaterRegistration(t *testing.T) {
	incarnations := make(chan uint64, 1<<10)
	refused, peer := startTestNode(t, 1, func(config *Config) {
		config.Nonce, config.OnLaterRegistration = 11, func(_ protocol.NodeID, incarnation uint64) { incarnations <- incarnation }
	}), startTestNode(t, 1)
	buildView := func(nonce, incarnation uint64) *protocol.View {
		registered := protocol.Node{NodeInfo: protocol.NodeInfo{ID: refused.address.Node}, Nonce: nonce, Incarnation: incarnation}
		return &protocol.View{Map: &protocol.ClusterMap{ClusterID: 1, Nodes: []protocol.Node{registered}}, Incarnation: incarnation}
	}
	refused.SetView(buildView(11, 5))
	peer.SetView(buildView(22, 9))

	name, process := string(refused.address.Node), refused.processes.getOwnProcess()
	for _, hello := range []handshake.Hello{
		{DialedNode: name, DialedIncarnation: 5, Process: process},
		{DialedNode: "other:1", DialedIncarnation: 6, Process: process},
		{DialedNode: name, DialedIncarnation: 7, Process: handshake.Process{HistoryID: process.HistoryID + 1}},
	} {
		refused.reportLaterRegistration(&hello)
	}
	peer.Send(protocol.ActorSequencer, refused.address, &protocol.HeadRequest{})
	select {
	case incarnation := <-incarnations:
		require.EqualValues(t, 9, incarnation)
	case <-time.After(testTimeout):
		require.FailNow(t, "the refused process has learned nothing")
	}
}
