package conversion

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	// The first start requires that the conversion is expected to leave spareBytes free. It uses a part of them
	// itself, so later starts and the conversion require only minFreeBytes. The conversion stops when fewer are free.
	// A refusal always names spareBytes, since the next start may still have to use its part.
	spareBytes   = 3 * segmentBytes
	minFreeBytes = segmentBytes
	// logGrowthPercent covers the headers of blocks, and their smaller units of compression.
	logGrowthPercent = 115
	// The new index takes up to indexBytesPerPosting, and indexNamePercent of the old one for its names (journal/bug-named-free-space-is-too-little.md).
	indexBytesPerPosting, indexNamePercent = 26, 75
)

// CheckSpace returns an error if the storage directory has data of an earlier format, and its disk lacks the space to convert that.
// isFirstStart is set while the earlier release still opens the data directory. Any later start follows one that has used a part of spareBytes.
func CheckSpace(fs vfs.FS, directory string, isFirstStart bool) error {
	if isFirstStart {
		return checkSpace(fs, directory, spareBytes)
	}
	return checkSpace(fs, directory, minFreeBytes)
}

// checkSpace estimates the new log, and the part of the new index that does not fit into the space of the old files.
func checkSpace(fs vfs.FS, directory string, marginBytes uint64) error {
	names, err := fs.List(directory)
	index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, oldNamePrefix) })
	if errors.Is(err, os.ErrNotExist) || err == nil && index < 0 {
		return nil
	} else if err != nil {
		return err
	}
	var oldBytes, indexBytes uint64
	expectedBytes, oldError := sumFiles(fs, fs.PathJoin(directory, names[index]), func(path string, fileBytes uint64) uint64 {
		if oldBytes += fileBytes; strings.HasSuffix(path, ".run") {
			postingCount := countPostings(fs, path)
			indexBytes += postingCount*indexBytesPerPosting + fileBytes*indexNamePercent/100
			// A block has a fingerprint for about each posting, which no compression shortens.
			return postingCount * format.FingerprintBytes
		}
		return fileBytes * logGrowthPercent / 100
	})
	unfinishedBytes, newError := sumFiles(fs, fs.PathJoin(directory, newName), func(_ string, fileBytes uint64) uint64 { return fileBytes })
	if err := errors.Join(oldError, newError); err != nil {
		return err
	}
	expectedBytes += indexBytes - min(oldBytes, indexBytes)
	expectedBytes -= min(unfinishedBytes, expectedBytes)
	return requireFreeSpace(fs, directory, expectedBytes+marginBytes, expectedBytes+spareBytes)
}

func requireFreeSpace(fs vfs.FS, directory string, requiredBytes, namedBytes uint64) error {
	usage, err := fs.GetDiskUsage(directory)
	if err == nil && usage.AvailBytes < requiredBytes {
		return fmt.Errorf("converting %s to the new data format needs %d MiB of free space, but %d MiB are free; free some space or enlarge the disk",
			directory, namedBytes>>20+1, usage.AvailBytes>>20)
	}
	return err
}

// sumFiles adds the results of weigh for all files below path, which need not exist.
func sumFiles(fs vfs.FS, path string, weigh func(path string, fileBytes uint64) uint64) (sum uint64, _ error) {
	info, err := fs.Stat(path)
	switch {
	case errors.Is(err, os.ErrNotExist):
		return 0, nil
	case err != nil:
		return 0, err
	case !info.IsDir():
		return weigh(path, uint64(info.Size())), nil
	}
	names, err := fs.List(path)
	for _, name := range names {
		childSum, childError := sumFiles(fs, fs.PathJoin(path, name), weigh)
		sum, err = sum+childSum, errors.Join(err, childError)
	}
	return sum, err
}
