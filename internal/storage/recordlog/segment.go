package recordlog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sort"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A segment's file is named by its base address in 16 hexadecimal digits.
const (
	// framedSuffix marks a segment as it was first written.
	framedSuffix = "frames"
	// plainSuffix marks an uncompressed file, as data format 1 wrote it. Its offsets are addresses minus the base.
	plainSuffix = "log"
	// compactSuffix ends the name of a file that starts with a table of omitted ranges. Since data format 6 the
	// generation of the file and the hash of its content precede it, so a rename to that name replaces nothing else.
	compactSuffix = "compact"
	// patchSuffix marks the repaired entries of a segment of any format.
	patchSuffix     = "patch"
	temporarySuffix = "tmp"
)

func isOriginalSuffix(suffix string) bool { return suffix == framedSuffix || suffix == plainSuffix }

func isCompactedSuffix(suffix string) bool { return strings.HasSuffix(suffix, compactSuffix) }

func isSegmentSuffix(suffix string) bool {
	return isOriginalSuffix(suffix) || isCompactedSuffix(suffix)
}

// formatCompactedSuffix adds lastAddress if the file holds later segments than that of base.
func formatCompactedSuffix(base, lastAddress, generation, contentHash uint64) string {
	if lastAddress > base {
		return fmt.Sprintf("%d-%016x-%016x.%s", generation, contentHash, lastAddress, compactSuffix)
	}
	return fmt.Sprintf("%d-%016x.%s", generation, contentHash, compactSuffix)
}

// parseLastAddress returns the last address of the segments that were merged into the file, or base.
func parseLastAddress(base uint64, suffix string) uint64 {
	fields, _, _ := strings.Cut(suffix, ".")
	_, fields, _ = strings.Cut(fields, "-")
	if _, digits, isMerged := strings.Cut(fields, "-"); isMerged {
		if lastAddress, err := strconv.ParseUint(digits, 16, 64); err == nil {
			return max(base, lastAddress)
		}
	}
	return base
}

// parseContentHash returns 0 if suffix has none.
func parseContentHash(suffix string) uint64 {
	_, fields, _ := strings.Cut(strings.TrimSuffix(suffix, "."+compactSuffix), "-")
	if digits, _, _ := strings.Cut(fields, "-"); digits != "" {
		if contentHash, err := strconv.ParseUint(digits, 16, 64); err == nil {
			return contentHash
		}
	}
	return 0
}

// parseGeneration orders the files of one segment. The highest is used.
func parseGeneration(suffix string) uint64 {
	digits, _, _ := strings.Cut(suffix, "-")
	if generation, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return generation
	} else if isCompactedSuffix(suffix) {
		return 1
	}
	return 0
}

// compareFileNames sorts by base, and then by descending generation.
func compareFileNames(a, b string) int {
	baseA, suffixA, _ := parseFileName(a)
	baseB, suffixB, _ := parseFileName(b)
	return cmp.Or(cmp.Compare(baseA, baseB), cmp.Compare(parseGeneration(suffixB), parseGeneration(suffixA)), cmp.Compare(a, b))
}

// segment is one file of the log.
type segment struct {
	base uint64
	// end is known only if this process wrote or replayed the segment.
	end    uint64
	suffix string
	// fileBytes is the durable size of the file, which a footer may exceed.
	fileBytes int64
	// nonzeroEnd is that of SegmentSize.
	nonzeroEnd int64
	// lossCount counts the losses since Open, and checkedLossCount those that ClearLosses has covered.
	lossCount, checkedLossCount int64
	// isAdopted is set if the file was absent or truncated at Open, and may still be growing. wasIncomplete is the result of the latest listing.
	isAdopted, wasIncomplete bool
	// predatesOpen is set if Open found the present file, so that no append extends it.
	predatesOpen bool
	// reader is opened on first use. generation counts how often it was invalidated.
	reader     *segmentFile
	generation int
	// openMutex lets one read open the file, which may need a scan. It is taken before segmentSet.mutex.
	openMutex sync.Mutex
}

func (s *segment) isCompacted() bool { return isCompactedSuffix(s.suffix) }

// segmentSet is the files of a log. Only the log's owner modifies list.
type segmentSet struct {
	fs        vfs.FS
	directory string
	codec     entryCodec
	list      []*segment
	// unusedNames is the result of ListUnusedFiles.
	unusedNames []string
	// mutex guards opened, written, and each segment's reader, generation and sizes. The owner
	// also holds it to modify list or a segment's suffix.
	mutex sync.Mutex
	// opened lists the segments that have a reader, oldest first.
	opened             []*segment
	written            writtenSegment
	recentSegmentCount int
	// recentReadCount counts the reads of recent segments since the last one started.
	recentReadCount atomic.Int64
}

// writtenSegment is the segment that was last written. Its file has no footer yet.
type writtenSegment struct {
	base    uint64
	offsets *blockOffsets
}

// openSegmentSet lists the segments, removes what an interrupted compaction
// left, and returns an address above the last segment and above the base of each patch file.
func openSegmentSet(fs vfs.FS, directory string, codec entryCodec) (set *segmentSet, end uint64, err error) {
	set = &segmentSet{fs: fs, directory: directory, codec: codec}
	names, err := fs.List(directory)
	if err == nil {
		slices.Sort(names)
		err = set.reattachFiles(names)
	}
	// A killed process may have left a renamed or created file unsynced.
	if err = errors.Join(err, durablefs.SyncDirectory(set.fs, set.directory)); err != nil {
		return nil, 0, err
	}
	slices.SortFunc(names, compareFileNames)
	if names, err = set.removeRedundantCompactedFiles(names); err != nil {
		return nil, 0, err
	}
	for _, name := range names {
		base, suffix, parseError := parseFileName(name)
		switch isReplaced := len(set.list) > 0 && set.list[len(set.list)-1].base == base; {
		case parseError != nil:
		case strings.HasSuffix(suffix, temporarySuffix):
			// removeRedundantCompactedFiles may have reused the name for a copy, and renamed that.
			if removeError := fs.Remove(fs.PathJoin(directory, name)); !errors.Is(removeError, os.ErrNotExist) {
				err = errors.Join(err, removeError)
			}
		case isSegmentSuffix(suffix) && isReplaced || strings.Contains(suffix, detachedInfix):
			set.unusedNames = append(set.unusedNames, name)
		case isSegmentSuffix(suffix):
			info, statError := fs.Stat(fs.PathJoin(directory, name))
			if statError != nil {
				return nil, 0, statError
			}
			set.list = append(set.list, &segment{base: base, suffix: suffix, fileBytes: info.Size(), predatesOpen: true})
		case suffix == patchSuffix:
			// If its segment is missing, it must not overlay a new one.
			end = base + 1
		}
	}
	if err != nil || len(set.list) == 0 {
		return set, end, err
	}
	sealedEnd, err := set.sealSegment(set.list[len(set.list)-1])
	return set, max(end, sealedEnd), err
}

func parseFileName(name string) (base uint64, suffix string, err error) {
	digits, suffix, _ := strings.Cut(name, ".")
	base, err = strconv.ParseUint(digits, 16, 64)
	return base, suffix, err
}

func (s *segmentSet) getPath(base uint64, suffix string) string {
	return s.fs.PathJoin(s.directory, fmt.Sprintf("%016x.%s", base, suffix))
}

func (s *segmentSet) addSegment(base uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.list = append(s.list, &segment{base: base, suffix: framedSuffix})
}

// findIndex returns the index of the segment that holds address, or -1.
func (s *segmentSet) findIndex(address uint64) int {
	return sort.Search(len(s.list), func(index int) bool { return s.list[index].base > address }) - 1
}

// readSegment returns the bytes of the segment base by address.
func (s *segmentSet) readSegment(base uint64, suffix string) ([]byte, error) {
	opened, err := s.openFile(base, suffix)
	if err != nil {
		return nil, err
	}
	defer opened.releaseFile()
	return opened.readSegment(nil)
}

func readFull(file io.ReaderAt, data []byte, offset int64) error {
	if count, err := file.ReadAt(data, offset); count < len(data) {
		return err
	}
	return nil
}
