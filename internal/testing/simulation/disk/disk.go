// Package disk is an in-memory file system with seeded faults. It keeps only
// what POSIX promises: file content after a sync of the file, and names after a
// sync of their directory.
//
// Each file has a page cache, as on Linux. It outlives processes, keeps the pages
// of a failed writeback readable and clean, and hides damage to the device.
// Direct writes are treated as buffered ones, which some file systems do too.
//
// Pebble's vfs.MemFS does not suit a replayable simulation: its crashes draw
// random numbers in map order, and each sync copies the whole file.
package disk

import (
	"bytes"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
)

// Space is the amount of free space on a Disk.
type Space int

// The amounts of free space.
const (
	SpaceSufficient Space = iota
	// SpaceLow reports no free bytes, although writes succeed.
	SpaceLow
	// SpaceExhausted also fails every allocation with ENOSPC.
	SpaceExhausted
	// SpaceOverQuota reports sufficient free bytes, but fails every allocation with EDQUOT.
	SpaceOverQuota
)

// Disk outlives the processes that mount it. It is not safe for concurrent use.
type Disk struct {
	Space Space
	// TransientError, unless 0, is the result of TransientErrorPercent of the reads. If it
	// is not EIO, then also of the operations that open a file or a directory.
	TransientError        syscall.Errno
	TransientErrorPercent int

	root   *inode
	random *rand.Rand
}

// New returns an empty disk whose faults draw from random.
func New(random *rand.Rand) *Disk { return &Disk{root: newDirectory(), random: random} }

// Clone returns a file system snapshot, which includes unsynced changes.
func (d *Disk) Clone() *Disk { return &Disk{root: d.root.cloneTree(), random: d.random} }

// LosePower discards a random part of the unsynced changes, and the page cache. No Mount may be attached.
func (d *Disk) LosePower() {
	d.root.visitTree("/", func(_ string, visited *inode) { visited.losePower(d.random) })
}

// FailWriteback makes the kernel's background writeback of every dirty file fail.
func (d *Disk) FailWriteback() {
	d.root.visitTree("/", func(_ string, visited *inode) {
		if len(visited.unsyncedWrites) > 0 {
			visited.failWriteback(d.random)
		}
	})
}

// HasFailedWriteback reports whether a file's page cache may hold bytes that no sync will store.
func (d *Disk) HasFailedWriteback() (found bool) {
	d.root.visitTree("/", func(_ string, visited *inode) { found = found || visited.hasFailedWriteback })
	return found
}

// EvictPages drops percent of the clean pages from the page cache.
func (d *Disk) EvictPages(percent int) {
	d.root.visitTree("/", func(_ string, visited *inode) {
		visited.evictPages(func() bool { return d.random.IntN(100) < percent })
	})
}

// getAllocationError returns nil if the disk has space.
func (d *Disk) getAllocationError(operation, name string) error {
	switch d.Space {
	case SpaceExhausted:
		return &fs.PathError{Op: operation, Path: name, Err: syscall.ENOSPC}
	case SpaceOverQuota:
		return &fs.PathError{Op: operation, Path: name, Err: syscall.EDQUOT}
	default:
		return nil
	}
}

// drawFile returns a file with durable bytes whose path starts with prefix, or nil.
func (d *Disk) drawFile(prefix string) (target *inode, targetPath string) {
	fileCount := 0
	d.root.visitTree("/", func(name string, visited *inode) {
		if len(visited.stored) > 0 && strings.HasPrefix(name, prefix) {
			if fileCount++; d.random.IntN(fileCount) == 0 {
				target, targetPath = visited, name
			}
		}
	})
	return target, targetPath
}

// TruncateFile shortens a random file whose path starts with prefix, also in the page cache. It returns the file's path, or "".
func (d *Disk) TruncateFile(prefix string) string {
	target, targetPath := d.drawFile(prefix)
	if target != nil {
		length := d.random.IntN(max(1, len(bytes.TrimRight(target.stored, "\x00"))))
		target.stored, target.cached = slices.Clone(target.stored[:length]), slices.Clone(target.cached[:min(length, len(target.cached))])
		target.unsyncedWrites = nil
	}
	return targetPath
}

// RemoveFile durably removes a random file whose path starts with prefix. Open descriptors keep its content. It returns the file's path, or "".
func (d *Disk) RemoveFile(prefix string) string {
	target, targetPath := d.drawFile(prefix)
	d.root.visitTree("/", func(_ string, visited *inode) {
		isTarget := func(_ string, child *inode) bool { return child == target }
		maps.DeleteFunc(visited.entries, isTarget)
		maps.DeleteFunc(visited.syncedEntries, isTarget)
	})
	return targetPath
}

// FlipBit inverts one bit of a random durable byte in a file whose path starts
// with prefix. It skips zero bytes, most of which are padding. It returns the
// file's path, or "" if it changed nothing. The page cache hides the damage.
func (d *Disk) FlipBit(prefix string) (flippedPath string) {
	target, flippedPath := d.drawFile(prefix)
	for tryCount := 0; target != nil && tryCount < len(target.stored); tryCount++ {
		if flipped := &target.stored[d.random.IntN(len(target.stored))]; *flipped != 0 {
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
			byteCount += len(visited.cached)
		}
	})
	return byteCount
}

// HasDurableFile reports whether isMatch holds for the base name and the device's content of a file with a synced path.
func (d *Disk) HasDurableFile(isMatch func(name string, synced []byte) bool) bool {
	return d.root.hasDurableFile(isMatch)
}

func (n *inode) hasDurableFile(isMatch func(name string, synced []byte) bool) bool {
	for name, child := range n.syncedEntries {
		if child.hasDurableFile(isMatch) || isMatch(name, child.stored) {
			return true
		}
	}
	return false
}
