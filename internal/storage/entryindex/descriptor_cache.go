package entryindex

import (
	"container/list"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// descriptorCache bounds the open descriptors of sealed files, and closes the least recently used one to open another.
// It is safe for concurrent use. A descriptor is in use for one read at a time, so a wait for a free one always ends.
type descriptorCache struct {
	mutex sync.Mutex
	// changed signals the end of an open, and of a use.
	changed             sync.Cond
	openCount, maxCount int
	// used has each open *descriptor, the most recently acquired first.
	used list.List
}

// descriptor is the entry of one file. The mutex of its cache guards all fields.
type descriptor struct {
	// file and element are nil unless the file is open.
	file      vfs.File
	element   *list.Element
	userCount int
	isOpening bool
}

func newDescriptorCache(maxCount int) *descriptorCache {
	c := &descriptorCache{maxCount: maxCount}
	c.changed.L = &c.mutex
	return c
}

// acquireFile returns the file of d, for which it calls open if necessary. After a success, the caller must call releaseFile.
func (c *descriptorCache) acquireFile(d *descriptor, open func() (vfs.File, error)) (vfs.File, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for d.file == nil {
		if d.isOpening {
			c.changed.Wait()
		} else if err := c.openFile(d, open); err != nil {
			return nil, err
		}
	}
	d.userCount++
	c.used.MoveToFront(d.element)
	return d.file, nil
}

// openFile releases the mutex while it waits, closes and opens.
func (c *descriptorCache) openFile(d *descriptor, open func() (vfs.File, error)) error {
	d.isOpening = true
	var evicted vfs.File
	for c.openCount == c.maxCount {
		if evicted = c.evictFile(); evicted == nil {
			c.changed.Wait()
		}
	}
	c.openCount++
	c.mutex.Unlock()
	closeReadOnlyFile(evicted)
	file, err := open()
	c.mutex.Lock()
	if d.isOpening = false; err == nil {
		d.file, d.element = file, c.used.PushFront(d)
	} else {
		c.openCount--
	}
	c.changed.Broadcast()
	return err
}

// evictFile returns the least recently used file without a user for the caller to close, or nil.
func (c *descriptorCache) evictFile() vfs.File {
	for element := c.used.Back(); element != nil; element = element.Prev() {
		if d := element.Value.(*descriptor); d.userCount == 0 {
			c.openCount--
			return c.takeFile(d)
		}
	}
	return nil
}

func (c *descriptorCache) takeFile(d *descriptor) vfs.File {
	file := d.file
	c.used.Remove(d.element)
	d.file, d.element = nil, nil
	return file
}

func (c *descriptorCache) releaseFile(d *descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	d.userCount--
	c.changed.Broadcast()
}

// closeFile closes the file of d if it is open. It must have no user.
func (c *descriptorCache) closeFile(d *descriptor) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if d.file == nil {
		return
	}
	file := c.takeFile(d)
	c.mutex.Unlock()
	closeReadOnlyFile(file)
	c.mutex.Lock()
	c.openCount--
	c.changed.Broadcast()
}

// closeReadOnlyFile accepts nil. Nothing was written, so an error loses nothing.
func closeReadOnlyFile(file vfs.File) {
	if file != nil {
		_ = file.Close()
	}
}
