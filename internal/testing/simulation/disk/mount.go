package disk

import (
	"errors"
	"io/fs"
	"maps"
	"path"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// capacityBytes is the free space that a disk with SpaceSufficient reports.
const capacityBytes = 1 << 40

// ErrDetached is the result of every change through a detached Mount.
var ErrDetached = errors.New("the process that mounted the disk has ended")

// Mount is one process's access to a Disk.
type Mount struct {
	// FS is nil, so a method that the product does not use yet panics.
	vfs.FS
	// FailsNextSync makes one sync of a path that ends with FailingSuffix return
	// EIO and fail its writeback.
	FailsNextSync bool
	FailingSuffix string
	// HasFailedSync is set once that has happened.
	HasFailedSync bool
	// HasTransientError is set once an operation has returned Disk.TransientError.
	HasTransientError bool
	// DeviceErrorPaths lists the files for which that error was EIO.
	DeviceErrorPaths []string

	disk         *Disk
	beforeChange func(isSync bool)
	isDetached   bool
}

// Mount attaches a process. beforeChange runs before each change or sync, and
// may suspend the caller or call Detach.
func (d *Disk) Mount(beforeChange func(isSync bool)) *Mount {
	return &Mount{disk: d, beforeChange: beforeChange}
}

// Detach ends the process's access: its later changes fail without effect.
func (m *Mount) Detach() { m.isDetached = true }

func (m *Mount) beginChange(isSync bool) error {
	if !m.isDetached {
		m.beforeChange(isSync)
	}
	if m.isDetached {
		return ErrDetached
	}
	return nil
}

func (m *Mount) drawTransientError(operation, name string) error {
	d := m.disk
	if d.TransientError == 0 || d.TransientError == syscall.EIO && operation != "read" || d.random.IntN(100) >= d.TransientErrorPercent {
		return nil
	}
	m.HasTransientError = true
	if d.TransientError == syscall.EIO && !slices.Contains(m.DeviceErrorPaths, name) {
		m.DeviceErrorPaths = append(m.DeviceErrorPaths, name)
	}
	return &fs.PathError{Op: operation, Path: name, Err: d.TransientError}
}

func (m *Mount) findInode(name string) (*inode, error) {
	current := m.disk.root
	for part := range strings.SplitSeq(name, "/") {
		if part == "" || part == "." {
			continue
		}
		if current = current.entries[part]; current == nil {
			return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.ENOENT}
		}
	}
	return current, nil
}

// changeEntry applies change to the directory that contains name.
func (m *Mount) changeEntry(name string, change entryChange) error {
	if err := m.beginChange(false); err != nil {
		return err
	}
	parent, err := m.findInode(path.Dir(name))
	if err != nil {
		return err
	}
	if change.removedName != "" {
		if change.target, err = m.findInode(name); err != nil {
			return err
		}
	} else if change.target.entries != nil && parent.entries[change.addedName] != nil {
		return nil // Another task has created the directory during beginChange.
	} else if err := m.disk.getAllocationError("create", name); err != nil {
		return err
	}
	parent.changeEntry(change)
	return nil
}

// Create implements vfs.FS.
func (m *Mount) Create(name string, _ vfs.DiskWriteCategory) (vfs.File, error) {
	if err := m.drawTransientError("open", name); err != nil {
		return nil, err
	}
	if err := m.changeEntry(name, entryChange{addedName: path.Base(name), target: &inode{}}); err != nil {
		return nil, err
	}
	return m.openFile(name)
}

// Open implements vfs.FS.
func (m *Mount) Open(name string, _ ...vfs.OpenOption) (vfs.File, error) {
	if err := m.drawTransientError("open", name); err != nil {
		return nil, err
	}
	return m.openFile(name)
}

func (m *Mount) openFile(name string) (vfs.File, error) {
	found, err := m.findInode(name)
	if err != nil {
		return nil, err
	}
	return &file{mount: m, inode: found, name: name, failedSyncCount: found.failedSyncCount}, nil
}

// OpenReadWrite implements vfs.FS.
func (m *Mount) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	if opened, err := m.Open(name); !errors.Is(err, fs.ErrNotExist) {
		return opened, err
	}
	return m.Create(name, category)
}

// OpenDir implements vfs.FS.
func (m *Mount) OpenDir(name string) (vfs.File, error) { return m.Open(name) }

// Remove implements vfs.FS.
func (m *Mount) Remove(name string) error {
	return m.changeEntry(name, entryChange{removedName: path.Base(name)})
}

// RemoveAll implements vfs.FS. A crash can interrupt it between two files.
func (m *Mount) RemoveAll(name string) error {
	children, err := m.List(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for _, child := range children {
		if err := m.RemoveAll(path.Join(name, child)); err != nil {
			return err
		}
	}
	return m.Remove(name)
}

// Rename implements vfs.FS within one directory.
func (m *Mount) Rename(oldName, newName string) error {
	if path.Dir(oldName) != path.Dir(newName) {
		return &fs.PathError{Op: "rename", Path: newName, Err: syscall.EXDEV}
	}
	return m.changeEntry(oldName, entryChange{removedName: path.Base(oldName), addedName: path.Base(newName)})
}

// MkdirAll implements vfs.FS.
func (m *Mount) MkdirAll(name string, mode fs.FileMode) error {
	if _, err := m.findInode(name); err == nil {
		return nil
	}
	if err := m.MkdirAll(path.Dir(name), mode); err != nil {
		return err
	}
	return m.changeEntry(name, entryChange{addedName: path.Base(name), target: newDirectory()})
}

// List implements vfs.FS. The order of the names is random.
func (m *Mount) List(name string) ([]string, error) {
	if err := m.drawTransientError("open", name); err != nil {
		return nil, err
	}
	directory, err := m.findInode(name)
	if err != nil {
		return nil, err
	}
	names := slices.Sorted(maps.Keys(directory.entries))
	m.disk.random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names, nil
}

// Stat implements vfs.FS.
func (m *Mount) Stat(name string) (vfs.FileInfo, error) {
	opened, err := m.openFile(name)
	if err != nil {
		return nil, err
	}
	return opened.Stat()
}

// GetDiskUsage implements vfs.FS.
func (m *Mount) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if m.disk.Space == SpaceLow || m.disk.Space == SpaceExhausted {
		return vfs.DiskUsage{TotalBytes: capacityBytes, UsedBytes: capacityBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: capacityBytes, AvailBytes: capacityBytes}, nil
}

// PathBase implements vfs.FS.
func (*Mount) PathBase(name string) string { return path.Base(name) }

// PathJoin implements vfs.FS.
func (*Mount) PathJoin(parts ...string) string { return path.Join(parts...) }

// PathDir implements vfs.FS.
func (*Mount) PathDir(name string) string { return path.Dir(name) }
