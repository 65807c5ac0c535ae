package recordlog

import "github.com/wildgate/tagstore/internal/storage/durablefs"

// NewDiskReader returns a reader of the durable entries as the device holds them. It
// bypasses the tail, the page cache, and the tables and patches of the open files.
// It is safe on any one goroutine, and must be closed.
func (l *Log) NewDiskReader() *Reader {
	return &Reader{codec: l.codec, segments: l.segments, device: &deviceReader{segments: l.segments}}
}

// NewAuditReader is NewDiskReader, except that it reads the entries that are not durable yet from memory.
func (l *Log) NewAuditReader() *Reader {
	reader := l.NewDiskReader()
	reader.startAddress = l.startAddress
	for _, cached := range l.chunks {
		if cached.getEnd() > l.durable {
			start := max(cached.address, l.durable)
			reader.chunks = append(reader.chunks, chunk{start, cached.segment, cached.data[start-cached.address:]})
		}
	}
	return reader
}

// Close releases the file of a reader from NewDiskReader.
func (r *Reader) Close() {
	if r.device != nil {
		r.device.closeSegment()
	}
}

// deviceReader opens segments for itself, and keeps the latest one open.
type deviceReader struct {
	segments *segmentSet
	latest   acquiredSegment
}

func (d *deviceReader) closeSegment() {
	d.latest.releaseFile()
	d.latest = acquiredSegment{}
}

func (d *deviceReader) acquireSegment(address uint64) (acquiredSegment, error) {
	if address < d.latest.base || address >= d.latest.end {
		d.closeSegment()
		opened, err := d.segments.openOnDevice(address)
		if err != nil {
			return acquiredSegment{}, err
		}
		d.latest = opened
	}
	d.latest.referenceCount.Add(1)
	return d.latest, nil
}

// openOnDevice is acquireSegment with a file that is not shared, and reads the device.
func (s *segmentSet) openOnDevice(address uint64) (acquiredSegment, error) {
	for {
		shared, err := s.acquireSegment(address)
		if err != nil {
			return acquiredSegment{}, err
		}
		// A footer is optional, so the known offsets can replace it, and spare a scan.
		opened, err := s.openFileIn(durablefs.DeviceFS{FS: s.fs}, shared.base, shared.suffix, shared.frameOffsets, shared.unlocated)
		isCurrent := s.isCurrentReader(shared)
		shared.releaseFile()
		if isCurrent {
			return acquiredSegment{segmentFile: opened, base: shared.base, end: shared.end}, err
		}
		// A compaction may have removed the file.
		opened.releaseFile()
	}
}

func (s *segmentSet) isCurrentReader(acquired acquiredSegment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.list[s.findIndex(acquired.base)].reader == acquired.segmentFile
}
