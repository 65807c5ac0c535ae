package raftlog

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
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

// peersFile is the state of that file. sequence is that of its latest durable slot, once isSynced is set.
type peersFile struct {
	exists, isSynced bool
	sequence         uint64
}

type peersSlot struct {
	sequence uint64
	peers    protocol.PeerProcessList
	epochs   protocol.Epochs
}

func (s *peersSlot) Code(c *protocol.Codec) {
	c.Uvarint(&s.sequence)
	s.peers.Code(c)
	s.epochs.Code(c)
}

// LoadPeers returns the latest intact arguments of StorePeers, which may not be durable yet, or nil. It creates a missing file.
func (l *Log) LoadPeers() (protocol.PeerProcessList, protocol.Epochs, error) {
	data, err := l.directory.readFile(peersFileName)
	if err != nil {
		return nil, nil, err
	}
	if l.peers.exists = len(data) == peersSlotCount*peersSlotBytes; !l.peers.exists {
		_ = l.createPeersFile() // StorePeers repeats it, and reports the error.
		return nil, nil, nil
	}
	slot := findLatestSlot(data)
	return slot.peers, slot.epochs, nil
}

func findLatestSlot(data []byte) (latest peersSlot) {
	for ; len(data) >= peersSlotBytes; data = data[peersSlotBytes:] {
		var slot peersSlot
		frame := data[slotLengthBytes:][:min(binary.LittleEndian.Uint32(data), peersSlotBytes-slotLengthBytes)]
		if isSingleFrame(frame) && decodeFrame(frame, &slot) == nil && slot.sequence > latest.sequence {
			latest = slot
		}
	}
	return latest
}

// syncPeersFile finds the slot that the first write must not overwrite. An earlier
// process may have ended before its sync, or after a failed one, so the page cache does not tell.
func (l *Log) syncPeersFile(file vfs.File, path string) error {
	if err := errors.Join(file.SyncData(), durablefs.SyncDirectory(l.directory.fs, l.directory.path)); err != nil {
		return err
	}
	data, err := durablefs.ReadFile(durablefs.DeviceFS{FS: l.directory.fs}, path, peersSlotCount*peersSlotBytes)
	l.peers.sequence, l.peers.isSynced = findLatestSlot(data).sequence, err == nil
	return err
}

func (l *Log) createPeersFile() error {
	file, err := l.directory.replaceFile(peersFileName, make([]byte, peersSlotCount*peersSlotBytes))
	if err != nil {
		return err
	}
	l.peers.exists = true
	return file.Close()
}

// StorePeers blocks until peers and epochs are durable. It must follow LoadPeers. One call at a time may run in the background.
func (l *Log) StorePeers(peers protocol.PeerProcessList, epochs protocol.Epochs) error {
	if !l.peers.exists {
		if err := l.createPeersFile(); err != nil {
			return err
		}
	}
	path := l.directory.fs.PathJoin(l.directory.path, peersFileName)
	file, err := l.directory.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if !l.peers.isSynced {
		err = l.syncPeersFile(file, path)
	}
	if err == nil {
		err = l.writeNextSlot(file, peers, epochs)
	}
	return errors.Join(err, file.Close())
}

func (l *Log) writeNextSlot(file vfs.File, peers protocol.PeerProcessList, epochs protocol.Epochs) error {
	sequence := l.peers.sequence + 1
	frame := encodeFrame(nil, &peersSlot{sequence, peers, epochs})
	if len(frame) > peersSlotBytes-slotLengthBytes {
		return fmt.Errorf("%d peers take %d bytes, and a slot has %d", len(peers), len(frame), peersSlotBytes)
	}
	content := append(binary.LittleEndian.AppendUint32(nil, uint32(len(frame))), frame...)
	err := writeAndSync(file, content, int(sequence%peersSlotCount)*peersSlotBytes)
	if err == nil {
		l.peers.sequence = sequence
	}
	return err
}
