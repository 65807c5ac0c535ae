package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// The peers file is independent of the others. It changes at each restart of another voter, also on a full disk, and a replacement
// would free space that another program can take. So it has two slots, which are overwritten in turn:
//
//	slot = length:uint32 frame(sequence peers) padding
const (
	peersFileName   = "peers"
	peersSlotBytes  = 16 << 10
	peersSlotCount  = 2
	slotLengthBytes = 4
)

// peersFile is the state of that file. sequence is that of its latest slot.
type peersFile struct {
	exists   bool
	sequence uint64
}

type peersSlot struct {
	sequence uint64
	peers    protocol.PeerProcessList
}

func (s *peersSlot) Code(c *protocol.Codec) {
	c.Uvarint(&s.sequence)
	s.peers.Code(c)
}

// LoadPeers returns the latest intact argument of StorePeers, which may not be durable yet, or nil. It creates a missing file.
func (l *Log) LoadPeers() (protocol.PeerProcessList, error) {
	data, err := l.directory.readFile(peersFileName)
	if err != nil {
		return nil, err
	}
	if l.peers.exists = len(data) == peersSlotCount*peersSlotBytes; !l.peers.exists {
		_ = l.createPeersFile() // StorePeers repeats it, and reports the error.
		return nil, nil
	}
	var latest peersSlot
	for ; len(data) > 0; data = data[peersSlotBytes:] {
		var slot peersSlot
		frame := data[slotLengthBytes:][:min(binary.LittleEndian.Uint32(data), peersSlotBytes-slotLengthBytes)]
		if isSingleFrame(frame) && decodeFrame(frame, &slot) == nil && slot.sequence > latest.sequence {
			latest = slot
		}
	}
	l.peers.sequence = latest.sequence
	return latest.peers, nil
}

func (l *Log) createPeersFile() error {
	file, err := l.directory.replaceFile(peersFileName, make([]byte, peersSlotCount*peersSlotBytes))
	if err != nil {
		return err
	}
	l.peers.exists = true
	return file.Close()
}

// StorePeers blocks until peers are durable. It must follow LoadPeers. One call at a time may run in the background.
func (l *Log) StorePeers(peers protocol.PeerProcessList) error {
	sequence := l.peers.sequence + 1
	frame := encodeFrame(nil, &peersSlot{sequence, peers})
	if len(frame) > peersSlotBytes-slotLengthBytes {
		return fmt.Errorf("%d peers take %d bytes, and a slot has %d", len(peers), len(frame), peersSlotBytes)
	}
	if !l.peers.exists {
		if err := l.createPeersFile(); err != nil {
			return err
		}
	}
	file, err := l.directory.fs.OpenReadWrite(l.directory.fs.PathJoin(l.directory.path, peersFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	content := append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...)
	if err = errors.Join(writeAndSync(file, content, int(sequence%peersSlotCount)*peersSlotBytes), file.Close()); err == nil {
		l.peers.sequence = sequence
	}
	return err
}
