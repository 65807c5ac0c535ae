package transport

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/cluster/transport/handshake"
)

// closeProcess returns once the node has dropped the connection.
func closeProcess(t *testing.T, socket net.Conn) {
	require.NoError(t, socket.(*net.TCPConn).CloseWrite())
	requireDisconnected(t, socket)
}

func TestReplacedProcessStaysExcludedWithoutItsReplacement(t *testing.T) {
	original := handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}
	for name, replacement := range map[string]handshake.Process{"unregistered": {Nonce: 22}, "registered": {Nonce: 22, HistoryID: 1, Incarnation: 9}} {
		for _, hasMap := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				node := startTestNode(t, 1)
				if hasMap {
					node.registerProcess(11, 5)
				} else {
					node.requireConnected(t, node.connectProcess(t, original))
				}
				socket := node.connectProcess(t, replacement)
				node.requireConnected(t, socket)
				closeProcess(t, socket)
				requireDisconnected(t, node.connectProcess(t, original))
				node.requireConnected(t, node.connectProcess(t, replacement))
			})
		}
	}
}

// A paused node finds the handshakes of dead processes in its backlog.
func TestHandshakeAloneExcludesNoProcessForLong(t *testing.T) {
	node := startTestNode(t, 1)
	node.registerProcess(33, 9)
	closeProcess(t, node.connectProcess(t, handshake.Process{Nonce: 22}))
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 33, HistoryID: 1, Incarnation: 9}))
}

// The node lags, and learns of the original process's registration only after it has reported to the replacement.
func TestLateMapReadmitsNoSupersededProcess(t *testing.T) {
	node := startTestNode(t, 1)
	node.registerProcess(11, 5)
	original := node.connectProcess(t, handshake.Process{Nonce: 22})
	node.requireConnected(t, original)
	replacement := node.connectProcess(t, handshake.Process{Nonce: 33})
	node.requireConnected(t, replacement)
	requireDisconnected(t, original)
	closeProcess(t, replacement)
	node.registerProcess(22, 9)
	resumed := node.connectProcess(t, handshake.Process{Nonce: 22, HistoryID: 1, Incarnation: 9})
	require.Contains(t, node.GetPeerProcesses(replacedNode).SupersededNonces, uint64(22))
	requireDisconnected(t, resumed)
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 44}))
}

func TestStoredMapExcludesAReplacedProcessBeforeTheFirstView(t *testing.T) {
	node := startTestNode(t, 1)
	replaced := protocol.Node{NodeInfo: protocol.NodeInfo{ID: replacedNode}, Nonce: 22, Incarnation: 9}
	node.SetStoredMap(&protocol.ClusterMap{ClusterID: 1, Nodes: []protocol.Node{replaced}})
	requireDisconnected(t, node.connectProcess(t, handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}))
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 33, HistoryID: 1, Incarnation: 12}))
}

// The node restarts before its log has the registration of the replacement.
func TestSupersededProcessStaysExcludedAfterARestart(t *testing.T) {
	original := protocol.Node{NodeInfo: protocol.NodeInfo{ID: replacedNode}, Nonce: 11, Incarnation: 5}
	node := startTestNode(t, 1)
	node.registerProcess(original.Nonce, original.Incarnation)
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 22}))

	restarted := startTestNode(t, 1)
	restarted.SetStoredMap(&protocol.ClusterMap{ClusterID: 1, Nodes: []protocol.Node{original}})
	early := restarted.connectProcess(t, handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5})
	restarted.requireConnected(t, early)
	restarted.SetStoredPeers(protocol.PeerProcessList{node.GetPeerProcesses(replacedNode)})
	requireDisconnected(t, early)
	requireDisconnected(t, restarted.connectProcess(t, handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}))
	restarted.requireConnected(t, restarted.connectProcess(t, handshake.Process{Nonce: 22}))
}

// The node has reported to the original process, and restarted before it logged that one's registration.
func TestStoredProcessIsSupersededAfterARestart(t *testing.T) {
	node := startTestNode(t, 1)
	node.SetStoredPeers(protocol.PeerProcessList{{Node: replacedNode, LatestNonce: 11, LatestRank: unregisteredRank}})
	replacement := node.connectProcess(t, handshake.Process{Nonce: 22})
	node.requireConnected(t, replacement)
	closeProcess(t, replacement)
	requireDisconnected(t, node.connectProcess(t, handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}))
}

// The node sends its hello first, so a process can send a frame, die, and have both arrive after its successor.
func TestDelayedFrameOfADeadProcessDoesNotSupersedeItsSuccessor(t *testing.T) {
	for _, successor := range []handshake.Process{{Nonce: 33}, {Nonce: 33, HistoryID: 1, Incarnation: 9}} {
		node := startTestNode(t, 1)
		node.registerProcess(11, 5)
		delayed, err := net.Dial("tcp", string(node.address.Node))
		require.NoError(t, err)
		_, err = handshake.Read(delayed)
		require.NoError(t, err)
		node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 33}))
		if successor.Incarnation != 0 {
			node.registerProcess(successor.Nonce, successor.Incarnation)
		}
		require.NoError(t, handshake.Write(delayed, handshake.Hello{Node: replacedNode, Process: handshake.Process{Nonce: 22}}))
		node.requireConnected(t, delayed)
		closeProcess(t, delayed)
		require.NoError(t, delayed.Close())
		node.requireConnected(t, node.connectProcess(t, successor))
	}
}

// The node has seen the registration of the original process in a view, and restarts before it has logged it.
func TestRegisteredSuccessorSupersedesAStoredProcess(t *testing.T) {
	node := startTestNode(t, 1)
	node.registerProcess(7, 3)
	node.requireConnected(t, node.connectProcess(t, handshake.Process{Nonce: 11}))
	node.registerProcess(11, 5)

	restarted := startTestNode(t, 1)
	restarted.SetStoredPeers(protocol.PeerProcessList{node.GetPeerProcesses(replacedNode)})
	successor := restarted.connectProcess(t, handshake.Process{Nonce: 22, HistoryID: 1, Incarnation: 9})
	restarted.requireConnected(t, successor)
	closeProcess(t, successor)
	require.Contains(t, restarted.GetPeerProcesses(replacedNode).SupersededNonces, uint64(11))
	requireDisconnected(t, restarted.connectProcess(t, handshake.Process{Nonce: 11, HistoryID: 1, Incarnation: 5}))
}
