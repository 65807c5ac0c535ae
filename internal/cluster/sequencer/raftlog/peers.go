package raftlog

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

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
	sequence         atomic.Uint64
	// isUnreadable is set by the scrub, and makes the next StorePeers replace the file.
	isUnreadable atomic.Bool
}

type peersSlot struct {
	sequence uint64
	peers    protocol.PeerProcessList
	epochs   protocol.ProcessEpochs
}

func (s *peersSlot) Code(c *protocol.Codec) {
	c.Uvarint(&s.sequence)
	s.peers.Code(c)
	s.epochs.Code(c)
}

// LoadPeers returns the latest intact arguments of StorePeers, which may not be durable yet, or nil. It creates a missing file.
func (l *Log) LoadPeers() (protocol.PeerProcessList, protocol.ProcessEpochs, error) {
	data, err := l.directory.readFile(peersFileName)
	if err != nil {
		return nil, nil, err
	}
	if l.peers.exists = len(data) == peersSlotCount*peersSlotBytes; !l.peers.exists {
		// Earlier releases reserved no space for this file.
		if durablefs.IsOutOfSpace(l.createPeersFile()) {
			l.directory.borrowLogReserve(func() { _ = l.createPeersFile() }) // StorePeers repeats it, and reports the error.
		}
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
func (l *Log) syncPeersFile(file vfs.File) error {
	// Joined with a transient error of the directory, a failed sync would count as transient too.
	if err := file.SyncData(); err != nil {
		return err
	}
	if err := durablefs.SyncDirectory(l.directory.fs, l.directory.path); err != nil {
		return err
	}
	data, err := l.directory.readPeersFromDevice()
	l.peers.sequence.Store(findLatestSlot(data).sequence)
	l.peers.isSynced = err == nil
	return err
}

// HasUnreadablePeers reports whether the next start would fail to read the peers file, or one of its slots. StorePeers repairs that.
func (l *Log) HasUnreadablePeers() bool { return l.peers.isUnreadable.Load() }

// scrubPeers may mistake a concurrent write for damage, which costs one replacement.
func (l *Log) scrubPeers() {
	sequence := l.peers.sequence.Load()
	data, err := l.directory.readPeersFromDevice()
	isIncomplete := durablefs.IsMissingData(err) || err == nil && (len(data) < peersSlotCount*peersSlotBytes || findLatestSlot(data).sequence < sequence)
	l.peers.isUnreadable.Store(sequence > 0 && isIncomplete || durablefs.IsDeviceError(err) || err == nil && hasDamagedSlot(data))
}

func hasDamagedSlot(data []byte) bool {
	for content := range slices.Chunk(data, peersSlotBytes) {
		if findLatestSlot(content).sequence == 0 && len(bytes.TrimLeft(content, "\x00")) > 0 {
			return true
		}
	}
	return false
}

func (d directory) readPeersFromDevice() ([]byte, error) {
	return durablefs.ReadFile(durablefs.DeviceFS{FS: d.fs}, d.fs.PathJoin(d.path, peersFileName), peersSlotCount*peersSlotBytes)
}

// replacePeersFile takes a slot with the latest sequence, so that after a failure the next write suits either file.
func (l *Log) replacePeersFile(slot *peersSlot) error {
	encoded, offset, err := encodeSlot(slot)
	if err != nil {
		return err
	}
	content := make([]byte, peersSlotCount*peersSlotBytes)
	copy(content[offset:], encoded)
	l.peers.sequence.Store(slot.sequence)
	return l.writePeersFile(content)
}

func (l *Log) createPeersFile() error {
	return l.writePeersFile(make([]byte, peersSlotCount*peersSlotBytes))
}

func (l *Log) writePeersFile(content []byte) error {
	file, err := l.directory.replaceFile(peersFileName, content)
	if err != nil {
		return err
	}
	l.peers.exists = true
	return file.Close()
}

// StorePeers blocks until peers and epochs are durable. It must follow LoadPeers. One call at a time may run in the background.
func (l *Log) StorePeers(peers protocol.PeerProcessList, epochs protocol.ProcessEpochs) error {
	if l.peers.isUnreadable.Swap(false) {
		return l.replacePeersFile(&peersSlot{max(l.peers.sequence.Load(), 1), peers, epochs})
	}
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
		err = l.syncPeersFile(file)
	}
	if err == nil {
		err = l.writeNextSlot(file, peers, epochs)
	}
	return errors.Join(err, file.Close())
}

func (l *Log) writeNextSlot(file vfs.File, peers protocol.PeerProcessList, epochs protocol.ProcessEpochs) error {
	sequence := l.peers.sequence.Load() + 1
	content, offset, err := encodeSlot(&peersSlot{sequence, peers, epochs})
	if err != nil {
		return err
	}
	if err = writeAndSync(file, content, offset); err == nil {
		l.peers.sequence.Store(sequence)
	}
	return err
}

// encodeSlot returns the bytes of slot, and their offset in the file.
func encodeSlot(slot *peersSlot) (content []byte, offset int, err error) {
	frame := encodeFrame(nil, slot)
	if len(frame) > peersSlotBytes-slotLengthBytes {
		return nil, 0, fmt.Errorf("%d peers take %d bytes, and a slot has %d", len(slot.peers), len(frame), peersSlotBytes)
	}
	content = make([]byte, peersSlotBytes)
	binary.LittleEndian.PutUint32(content, uint32(len(frame)))
	copy(content[slotLengthBytes:], frame)
	return content, int(slot.sequence%peersSlotCount) * peersSlotBytes, nil
}
