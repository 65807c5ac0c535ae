package recordlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/durablefs"
)

// A segment's file is named by its base address in 16 hexadecimal digits.
const (
	// plainSuffix marks a file whose offsets are addresses minus the base.
	plainSuffix = "log"
	// compactSuffix marks a file that starts with a table of omitted ranges.
	compactSuffix = "compact"
	// patchSuffix marks the repaired entries of a compacted file.
	patchSuffix     = "patch"
	temporarySuffix = "tmp"
)

// maxOpenReaders is the number of open files above which CloseIdleFiles acts.
const maxOpenReaders = 1024

// segment is one file of the log.
type segment struct {
	base uint64
	// end is known only if this process wrote or replayed the segment.
	end       uint64
	compacted bool
	// garbage lists the ranges that a compaction would omit, in any order.
	garbage      []span
	garbageBytes int
	// reader is opened on first use. Guarded by segmentSet.openMutex.
	reader *segmentFile
}

// segmentSet is the files of a log. Only the log's owner modifies list.
type segmentSet struct {
	fs        vfs.FS
	directory string
	list      []*segment
	// mutex is held shared during a read, and exclusively by the owner while it
	// modifies list or closes a reader. It is acquired before openMutex.
	mutex     sync.RWMutex
	openMutex sync.Mutex
	// opened lists the segments that have a reader, oldest first. Guarded by openMutex.
	opened []*segment
	// recentReadCount counts the reads of recent segments since the last one started.
	recentReadCount atomic.Int64
}

// openSegmentSet lists the segments, removes what an interrupted compaction
// left, and returns the address at which the last segment ends.
func openSegmentSet(fs vfs.FS, directory string) (set *segmentSet, end uint64, err error) {
	set = &segmentSet{fs: fs, directory: directory}
	names, err := fs.List(directory)
	// A killed process may have left a renamed or created file unsynced.
	if err = errors.Join(err, durablefs.SyncDirectory(set.fs, set.directory)); err != nil {
		return nil, 0, err
	}
	slices.Sort(names)
	for _, name := range names {
		digits, suffix, _ := strings.Cut(name, ".")
		base, parseError := strconv.ParseUint(digits, 16, 64)
		switch isReplaced := len(set.list) > 0 && set.list[len(set.list)-1].base == base; {
		case parseError != nil:
		case strings.HasSuffix(suffix, temporarySuffix) || suffix == plainSuffix && isReplaced:
			err = errors.Join(err, fs.Remove(fs.PathJoin(directory, name)))
		case suffix == plainSuffix || suffix == compactSuffix:
			set.list = append(set.list, &segment{base: base, compacted: suffix == compactSuffix})
		}
	}
	if err != nil || len(set.list) == 0 {
		return set, 0, err
	}
	end, err = set.sealSegment(set.list[len(set.list)-1])
	return set, end, err
}

// sealSegment syncs what a killed process wrote, since replay is about to
// treat it as durable, and returns the segment's end.
func (s *segmentSet) sealSegment(last *segment) (end uint64, err error) {
	file, err := s.fs.OpenReadWrite(s.getSegmentPath(last), vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	info, err := file.Stat()
	if err = errors.Join(err, file.Sync(), file.Close()); err != nil {
		return 0, err
	}
	// An empty file still takes an address, so that bases stay distinct.
	return last.base + uint64(max(info.Size(), 1)), nil
}

func (s *segmentSet) getPath(base uint64, suffix string) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%016x.%s", base, suffix))
}

func (s *segmentSet) getSegmentPath(target *segment) string {
	if target.compacted {
		return s.getPath(target.base, compactSuffix)
	}
	return s.getPath(target.base, plainSuffix)
}

func (s *segmentSet) addSegment(base uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list = append(s.list, &segment{base: base})
}

// findIndex returns the index of the segment that holds address, or -1.
func (s *segmentSet) findIndex(address uint64) int {
	return sort.Search(len(s.list), func(index int) bool { return s.list[index].base > address }) - 1
}

func (s *segmentSet) findSegment(address uint64) (*segment, error) {
	index := s.findIndex(address)
	if index < 0 {
		return nil, errors.New("no segment holds the address")
	}
	return s.list[index], nil
}

// readSuffix reads the plain segment base from the address start to its end.
func (s *segmentSet) readSuffix(base, start uint64) (data []byte, err error) {
	file, err := s.fs.Open(s.getPath(base, plainSuffix))
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	info, err := file.Stat()
	if err != nil || info.Size() <= int64(start-base) {
		return nil, err
	}
	data = make([]byte, info.Size()-int64(start-base))
	return data, readFull(file, data, int64(start-base))
}

func (s *segmentSet) readAt(data []byte, address uint64, isScrub bool) error {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	target, reader, offset, err := s.locate(address, len(data))
	if err != nil {
		return err
	}
	if !isScrub {
		s.recordRead(target, reader, offset)
	}
	if reader.readPatched(data, address-target.base) {
		return nil
	}
	return readFull(reader.content, data, offset)
}

// locate returns the file and the offset in its content of length bytes at address.
func (s *segmentSet) locate(address uint64, length int) (target *segment, reader *segmentFile, offset int64, err error) {
	if target, err = s.findSegment(address); err != nil {
		return nil, nil, 0, err
	}
	if reader, err = s.getReader(target); err != nil {
		return nil, nil, 0, err
	}
	offset, err = reader.translateOffset(address-target.base, length)
	return target, reader, offset, err
}

func (s *segmentSet) getReader(target *segment) (*segmentFile, error) {
	s.openMutex.Lock()
	defer s.openMutex.Unlock()
	if target.reader != nil {
		return target.reader, nil
	}
	reader, err := openSegmentFile(s.fs, s.getSegmentPath(target))
	if err != nil {
		return nil, err
	}
	target.reader = reader
	s.opened = append(s.opened, target)
	return reader, nil
}

// closeReaders closes all but the keepCount most recently opened readers.
func (s *segmentSet) closeReaders(keepCount int) (err error) {
	s.openMutex.Lock()
	excess := slices.Clone(s.opened[:max(0, len(s.opened)-keepCount)])
	s.openMutex.Unlock()
	for _, target := range excess {
		s.mutex.Lock()
		err = errors.Join(err, s.closeReader(target))
		s.mutex.Unlock()
	}
	return err
}

// closeReader requires mutex to be held exclusively.
func (s *segmentSet) closeReader(target *segment) error {
	reader := target.reader
	if reader == nil {
		return nil
	}
	target.reader = nil
	s.opened = slices.DeleteFunc(s.opened, func(opened *segment) bool { return opened == target })
	return reader.file.Close()
}

func readFull(file io.ReaderAt, data []byte, offset int64) error {
	if count, err := file.ReadAt(data, offset); count < len(data) {
		return err
	}
	return nil
}
