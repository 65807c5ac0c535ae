// Package disk is an in-memory file system with seeded faults. It keeps only
// what POSIX promises: file content after a sync of the file, and names after a
// sync of their directory.
//
// Pebble's vfs.MemFS does not suit a replayable simulation: its crashes draw
// random numbers in map order, and each sync copies the whole file.
package disk

import (
	"bytes"
	"math/rand/v2"
	"strings"
)

// Space is the amount of free space on a Disk.
type Space int

// The amounts of free space.
const (
	SpaceAmple Space = iota
	// SpaceLow reports no free bytes, although writes succeed.
	SpaceLow
	// SpaceExhausted also fails every allocation with ENOSPC.
	SpaceExhausted
)

// Disk outlives the processes that mount it. It is not safe for concurrent use.
type Disk struct {
	Space Space

	root   *inode
	random *rand.Rand
}

// New returns an empty disk whose faults draw from random.
func New(random *rand.Rand) *Disk { return &Disk{root: newDirectory(), random: random} }

// Clone returns a file system snapshot, which includes unsynced changes.
func (d *Disk) Clone() *Disk { return &Disk{root: d.root.cloneTree(), random: d.random} }

// LosePower discards a random part of the unsynced changes. No Mount may be attached.
func (d *Disk) LosePower() {
	d.root.visitTree("/", func(_ string, visited *inode) { visited.tearChanges(d.random) })
}

// FlipBit inverts one bit of a random durable byte in a file whose path starts
// with prefix. It skips zero bytes, most of which are padding. It returns the
// file's path, or "" if it changed nothing.
func (d *Disk) FlipBit(prefix string) (flippedPath string) {
	var target *inode
	fileCount := 0
	d.root.visitTree("/", func(name string, visited *inode) {
		if visited.syncedSize > 0 && strings.HasPrefix(name, prefix) {
			if fileCount++; d.random.IntN(fileCount) == 0 {
				target, flippedPath = visited, name
			}
		}
	})
	for tryCount := 0; target != nil && tryCount < target.syncedSize; tryCount++ {
		if flipped := &target.data[d.random.IntN(target.syncedSize)]; *flipped != 0 {
			*flipped ^= 1 << d.random.IntN(8)
			return flippedPath
		}
	}
	return ""
}

// MeasureBytes sums the sizes of the files whose paths start with prefix.
func (d *Disk) MeasureBytes(prefix string) (byteCount int) {
	d.root.visitTree("/", func(name string, visited *inode) {
		if strings.HasPrefix(name, prefix) {
			byteCount += len(visited.data)
		}
	})
	return byteCount
}

// HoldsDurably reports whether the synced part of a file with a synced path contains content.
func (d *Disk) HoldsDurably(content []byte) bool {
	return d.HasDurableFile(func(_ string, synced []byte) bool { return bytes.Contains(synced, content) })
}

// HasDurableFile reports whether isMatch holds for the base name and the synced part of a file with a synced path.
func (d *Disk) HasDurableFile(isMatch func(name string, synced []byte) bool) bool {
	return d.root.hasDurableFile(isMatch)
}

func (n *inode) hasDurableFile(isMatch func(name string, synced []byte) bool) bool {
	for name, child := range n.syncedEntries {
		if child.hasDurableFile(isMatch) || isMatch(name, child.data[:child.syncedSize]) {
			return true
		}
	}
	return false
}
