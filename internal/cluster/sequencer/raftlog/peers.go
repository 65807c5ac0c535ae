package raftlog

import "github.com/wildgate/tagstore/internal/cluster/protocol"

// peersFileName is one frame with a protocol.PeerProcessList. It is independent of the other files.
const peersFileName = "peers"

// LoadPeers returns what StorePeers has stored, or nil if the file is missing or damaged.
func (l *Log) LoadPeers() (peers protocol.PeerProcessList, err error) {
	err = l.directory.readOptionalFrame(peersFileName, &peers)
	return peers, err
}

// StorePeers blocks until peers are durable. One call at a time may run in the background.
func (l *Log) StorePeers(peers protocol.PeerProcessList) error {
	return l.directory.writeFrame(peersFileName, &peers)
}
