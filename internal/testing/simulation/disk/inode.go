package disk

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
)

// sectorBytes is the unit in which an unsynced write survives or is lost.
const sectorBytes = 512

// inode is a file or, if entries is not nil, a directory.
type inode struct {
	// data is the content that reads see. Undoing unsyncedWrites and truncating
	// to syncedSize gives the durable content.
	data           []byte
	syncedSize     int
	unsyncedWrites []unsyncedWrite

	// entries equals syncedEntries after unsyncedChanges.
	entries, syncedEntries map[string]*inode
	unsyncedChanges        []entryChange

	failedSyncCount int
}

// unsyncedWrite replaced previous, which is shorter than length if the file grew.
type unsyncedWrite struct {
	offset, length int
	previous       []byte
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

func (n *inode) writeAt(data []byte, offset int) {
	end, size := offset+len(data), len(n.data)
	n.unsyncedWrites = append(n.unsyncedWrites, unsyncedWrite{offset, len(data), slices.Clone(n.data[min(offset, size):min(end, size)])})
	if end > cap(n.data) {
		n.data = slices.Grow(n.data, max(end-size, size))
	}
	n.data = append(n.data, make([]byte, max(0, end-size))...)
	copy(n.data[offset:], data)
}

// settleChanges makes each unsynced sector and entry change durable if
// isKept returns true for it, and otherwise undoes it.
func (n *inode) settleChanges(isKept func() bool) {
	for _, write := range slices.Backward(n.unsyncedWrites) {
		for start := 0; start < write.length; {
			end := min(write.length, start+sectorBytes-(write.offset+start)%sectorBytes)
			if sector := n.data[write.offset+start : write.offset+end]; !isKept() {
				clear(sector)
				copy(sector, write.previous[min(start, len(write.previous)):])
			}
			start = end
		}
	}
	hasLostChange := false
	for _, change := range n.unsyncedChanges {
		if isKept() {
			change.applyTo(n.syncedEntries)
		} else {
			hasLostChange = true
		}
	}
	if hasLostChange {
		n.entries = maps.Clone(n.syncedEntries)
	}
	n.syncedSize, n.unsyncedWrites, n.unsyncedChanges = len(n.data), nil, nil
}

func (n *inode) syncChanges() { n.settleChanges(func() bool { return true }) }

// tearChanges keeps none, some or all of the unsynced changes of n.
func (n *inode) tearChanges(random *rand.Rand) {
	size := len(n.data)
	if random.IntN(2) == 0 {
		size = n.syncedSize + random.IntN(size-n.syncedSize+1)
	}
	keptQuarters := random.IntN(5)
	n.settleChanges(func() bool { return random.IntN(4) < keptQuarters })
	n.data, n.syncedSize = n.data[:size], size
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
		return &inode{data: slices.Clone(n.data), syncedSize: len(n.data)}
	}
	directory := newDirectory()
	for name, child := range n.entries {
		directory.entries[name] = child.cloneTree()
	}
	directory.syncedEntries = maps.Clone(directory.entries)
	return directory
}
