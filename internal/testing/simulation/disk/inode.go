package disk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

const (
	// sectorBytes is the unit in which an unsynced write survives or is lost.
	sectorBytes = 512
	// pageBytes is the unit of writeback and eviction.
	pageBytes = 4096
)

// inode is a file or, if entries is not nil, a directory.
type inode struct {
	// cached is the content that ordinary reads see, and stored is that of the device.
	// They differ in dirty pages, after a failed writeback, and after damage.
	cached, stored []byte
	unsyncedWrites []unsyncedWrite
	// hasFailedWriteback is set while cached may have clean pages that never reached the device.
	hasFailedWriteback bool

	// entries equals syncedEntries after unsyncedChanges.
	entries, syncedEntries map[string]*inode
	unsyncedChanges        []entryChange

	failedSyncCount int
}

type unsyncedWrite struct {
	offset int
	data   []byte
}

// entryChange is an atomic creation, removal or rename. An unused name is empty.
type entryChange struct {
	removedName, addedName string
	target                 *inode
}

func newDirectory() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}}
}

func (c entryChange) applyTo(entries map[string]*inode) {
	delete(entries, c.removedName)
	if c.addedName != "" {
		entries[c.addedName] = c.target
	}
}

func (n *inode) changeEntry(change entryChange) {
	change.applyTo(n.entries)
	n.unsyncedChanges = append(n.unsyncedChanges, change)
}

// extendWithZeros returns data with a length of at least size.
func extendWithZeros(data []byte, size int) []byte {
	if size > cap(data) {
		data = slices.Grow(data, max(size-len(data), len(data)))
	}
	return append(data, make([]byte, max(0, size-len(data)))...)
}

func (n *inode) writeAt(data []byte, offset int) {
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{offset, slices.Clone(data)})
	n.cached = extendWithZeros(n.cached, offset+len(data))
	copy(n.cached[offset:], data)
}

// copyDirtyPages copies the dirty pages of n to target, which starts at targetOffset in the file.
func (n *inode) copyDirtyPages(target []byte, targetOffset int) {
	for _, write := range n.unsyncedWrites {
		start := max(write.offset/pageBytes*pageBytes, targetOffset)
		end := min((write.offset+len(write.data)+pageBytes-1)/pageBytes*pageBytes, len(n.cached), targetOffset+len(target))
		if start < end {
			copy(target[start-targetOffset:], n.cached[start:end])
		}
	}
}

// readDevice returns length bytes at offset as a direct read sees them. Linux writes the dirty pages first.
func (n *inode) readDevice(offset, length int) []byte {
	content := make([]byte, max(0, min(length, len(n.cached)-offset)))
	copy(content, n.stored[min(offset, len(n.stored)):])
	n.copyDirtyPages(content, offset)
	return content
}

// syncChanges writes only dirty pages, and so none whose writeback has failed.
func (n *inode) syncChanges() {
	n.stored = extendWithZeros(n.stored, len(n.cached))
	n.copyDirtyPages(n.stored, 0)
	for _, change := range n.unsyncedChanges {
		change.applyTo(n.syncedEntries)
	}
	n.unsyncedWrites, n.unsyncedChanges = nil, nil
}

// drawSurvival returns a function that keeps none, some or all of the changes for which it is called.
func drawSurvival(random *rand.Rand) (isKept func() bool) {
	keptQuarters := random.IntN(5)
	return func() bool { return random.IntN(4) < keptQuarters }
}

// tearWrites stores a random part of the unsynced sectors, and marks all pages clean.
func (n *inode) tearWrites(random *rand.Rand) {
	if len(n.unsyncedWrites) == 0 {
		return
	}
	size, isKept := len(n.cached), drawSurvival(random)
	if random.IntN(2) == 0 {
		size = len(n.stored) + random.IntN(size-len(n.stored)+1)
	}
	n.stored = extendWithZeros(n.stored, size)
	for _, write := range n.unsyncedWrites {
		for start := 0; start < len(write.data) && write.offset+start < size; {
			end := min(len(write.data), start+sectorBytes-(write.offset+start)%sectorBytes)
			if isKept() {
				copy(n.stored[write.offset+start:], write.data[start:end])
			}
			start = end
		}
	}
	n.unsyncedWrites, n.hasFailedWriteback = nil, true
}

// failWriteback leaves the pages readable and clean. The changes of a directory stay unsynced.
func (n *inode) failWriteback(random *rand.Rand) {
	n.tearWrites(random)
	n.failedSyncCount++
}

// evictPages makes the next reads of the clean pages for which isEvicted returns true see the device.
func (n *inode) evictPages(isEvicted func() bool) {
	for offset := 0; offset < len(n.cached); offset += pageBytes {
		if isEvicted() {
			copy(n.cached[offset:], n.readDevice(offset, pageBytes))
		}
	}
}

func (n *inode) losePower(random *rand.Rand) {
	n.tearWrites(random)
	n.cached, n.hasFailedWriteback = append(n.cached[:0], n.stored...), false
	if len(n.unsyncedChanges) > 0 {
		isKept := drawSurvival(random)
		n.unsyncedChanges = slices.DeleteFunc(n.unsyncedChanges, func(entryChange) bool { return !isKept() })
		n.syncChanges()
		n.entries = maps.Clone(n.syncedEntries)
	}
}

// visitTree visits n and then the descendants that it has after that visit, sorted by name.
func (n *inode) visitTree(name string, visit func(name string, visited *inode)) {
	visit(name, n)
	for _, child := range slices.Sorted(maps.Keys(n.entries)) {
		n.entries[child].visitTree(path.Join(name, child), visit)
	}
}

// cloneTree returns a durable copy of the visible content of n.
func (n *inode) cloneTree() *inode {
	if n.entries == nil {
		return &inode{cached: slices.Clone(n.cached), stored: slices.Clone(n.cached)}
	}
	directory := newDirectory()
	for name, child := range n.entries {
		directory.entries[name] = child.cloneTree()
	}
	directory.syncedEntries = maps.Clone(directory.entries)
	return directory
}
