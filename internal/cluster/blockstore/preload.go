package blockstore

import (
	"cmp"
	"context"
	"io"
	"io/fs"
	"path"
	"slices"
	"sync"
)

const (
	// The replay starts within the last preloadedSegmentCount segments. The metadata of a run is in its last runTailBytes.
	preloadedSegmentCount, runTailBytes = 2, 16 << 10
	preloadReadBytes                    = 256 << 10
	preloadQueueDepth                   = 8
)

// filePart is the bytes [start, end) of the file at path.
type filePart struct {
	path       string
	start, end int64
}

// PreloadFiles brings into the page cache what a start and the first lookups would otherwise read in small parts, one after
// the other. directory is Config.Directory. It may run beside the store, which waits for an election meanwhile. It ignores
// errors, since the store's own reads report them. See journal/restart.md.
func PreloadFiles(ctx context.Context, directory fs.FS, maxTableBytes int64) {
	parts := make(chan filePart)
	var readers sync.WaitGroup
	for range preloadQueueDepth {
		readers.Go(func() {
			buffer := make([]byte, preloadReadBytes)
			for part := range parts {
				part.readBytes(ctx, directory, buffer)
			}
		})
	}
	for _, part := range listPreloadedParts(directory, maxTableBytes) {
		parts <- part
	}
	close(parts)
	readers.Wait()
}

// listPreloadedParts returns them in the order of their use. Each lookup reads a page of every routing table, so the smallest come first.
func listPreloadedParts(directory fs.FS, maxTableBytes int64) []filePart {
	paths, _ := fs.Glob(directory, path.Join(directoryPrefix+"*", "log", "*.frames"))
	parts := measureFiles(directory, paths[max(len(paths)-preloadedSegmentCount, 0):])
	slices.Reverse(parts)
	paths, _ = fs.Glob(directory, path.Join(directoryPrefix+"*", "index", "*", "*.run"))
	for _, run := range measureFiles(directory, paths) {
		parts = append(parts, filePart{run.path, max(run.end-runTailBytes, 0), run.end})
	}
	paths, _ = fs.Glob(directory, path.Join(directoryPrefix+"*", "index", "*", "*.map"))
	tables := measureFiles(directory, paths)
	slices.SortStableFunc(tables, func(a, b filePart) int { return cmp.Compare(a.end, b.end) })
	for _, table := range tables {
		if maxTableBytes -= table.end; maxTableBytes >= 0 {
			parts = append(parts, table)
		}
	}
	return parts
}

func measureFiles(directory fs.FS, paths []string) (files []filePart) {
	for _, name := range paths {
		if info, err := fs.Stat(directory, name); err == nil {
			files = append(files, filePart{name, 0, info.Size()})
		}
	}
	return files
}

func (p filePart) readBytes(ctx context.Context, directory fs.FS, buffer []byte) {
	file, err := directory.Open(p.path)
	if err != nil {
		return
	}
	defer file.Close()
	reader, hasReadAt := file.(io.ReaderAt)
	for offset := p.start; hasReadAt && offset < p.end && err == nil && ctx.Err() == nil; offset += int64(len(buffer)) {
		_, err = reader.ReadAt(buffer, offset)
	}
}
