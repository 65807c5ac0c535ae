// Package handshake encodes the first bytes that each end of a peer connection sends:
//
//	"TAGS" layout:uint16 cluster:uint64 length:uint16 shared:uint8 node nonce:uint64 history:uint64 incarnation:uint64
//	dialed-incarnation:uint64 min-version:uint16 max-version:uint16 cluster-version:uint16 length:uint16 dialed-node
//
// Integers are little-endian. The layout must stay as it is, so that any two releases can name the reason of a refusal.
package handshake

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

const (
	magic       = "TAGS"
	headerBytes = 17
	// layoutNumber exceeds the wire versions of the releases before cluster versions.
	layoutNumber = 11
)

// Hello identifies one end of a connection.
type Hello struct {
	// ClusterID is 0 while the node has not joined a cluster.
	ClusterID uint64
	// Node is the advertised peer address.
	Node string
	// IsShared permits the accepting end to send its control messages on this connection.
	IsShared bool
	Process  Process
	// DialedNode is empty at the accepting end. DialedIncarnation is its registration in the sender's map, or 0.
	DialedNode        string
	DialedIncarnation uint64
	// Versions are those of the binary. ClusterVersion is the highest that the node has learned, or 0.
	Versions       protocol.VersionRange
	ClusterVersion protocol.ClusterVersion
}

// Process tells apart the processes that have run as one node.
type Process struct {
	// Nonce is that of the process's registration.
	Nonce uint64
	// HistoryID and Incarnation are 0 until the process knows that it has registered.
	HistoryID, Incarnation uint64
}

// CheckNode fails unless the sender of h is expected. After nodes exchange IP
// addresses, a name leads to the wrong one until its DNS record is current.
func (h Hello) CheckNode(expected protocol.NodeID) error {
	if h.Node != string(expected) {
		return fmt.Errorf("the address of %s leads to node %s", expected, h.Node)
	}
	return nil
}

// Write sends hello.
func Write(writer io.Writer, hello Hello) error {
	buffer := binary.LittleEndian.AppendUint16([]byte(magic), layoutNumber)
	buffer = binary.LittleEndian.AppendUint64(buffer, hello.ClusterID)
	buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(hello.Node)))
	if buffer = append(buffer, 0); hello.IsShared {
		buffer[headerBytes-1] = 1
	}
	buffer, err := binary.Append(append(buffer, hello.Node...), binary.LittleEndian, hello.Process)
	if err == nil {
		buffer = binary.LittleEndian.AppendUint64(buffer, hello.DialedIncarnation)
		for _, version := range []protocol.ClusterVersion{hello.Versions.Min, hello.Versions.Max, hello.ClusterVersion} {
			buffer = binary.LittleEndian.AppendUint16(buffer, uint16(version))
		}
		buffer = binary.LittleEndian.AppendUint16(buffer, uint16(len(hello.DialedNode)))
		_, err = writer.Write(append(buffer, hello.DialedNode...))
	}
	return err
}

// Read consumes exactly one Hello.
func Read(reader io.Reader) (Hello, error) {
	var header [headerBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return Hello{}, err
	}
	if prefix := string(header[:len(magic)]); prefix != magic {
		return Hello{}, fmt.Errorf("handshake starts with %q, expected %q: check the peer port and that both nodes agree on TLS", prefix, magic)
	}
	if version := binary.LittleEndian.Uint16(header[4:]); version != layoutNumber {
		return Hello{}, fmt.Errorf("peer has wire version %d, expected %d: its release has no rolling upgrade, so stop all nodes and start them with one release", version, layoutNumber)
	}
	node := make([]byte, binary.LittleEndian.Uint16(header[14:]))
	if _, err := io.ReadFull(reader, node); err != nil {
		return Hello{}, err
	}
	hello := Hello{ClusterID: binary.LittleEndian.Uint64(header[6:]), Node: string(node), IsShared: header[headerBytes-1] != 0}
	var trailer struct {
		Process           Process
		DialedIncarnation uint64
		Versions          protocol.VersionRange
		ClusterVersion    protocol.ClusterVersion
		DialedNodeBytes   uint16
	}
	if err := binary.Read(reader, binary.LittleEndian, &trailer); err != nil {
		return Hello{}, err
	}
	dialedNode := make([]byte, trailer.DialedNodeBytes)
	if _, err := io.ReadFull(reader, dialedNode); err != nil {
		return Hello{}, err
	}
	hello.Process, hello.DialedNode, hello.DialedIncarnation = trailer.Process, string(dialedNode), trailer.DialedIncarnation
	hello.Versions, hello.ClusterVersion = trailer.Versions, trailer.ClusterVersion
	return hello, nil
}
