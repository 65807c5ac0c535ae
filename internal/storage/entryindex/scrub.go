package entryindex

import "github.com/wildgate/tagstore/internal/storage/durablefs"

// scrubStepBytes are about what one job of the scrub reads.
const scrubStepBytes = 1 << 20

// scrubCursor is the progress of the scrub in a shard: first through its runs, and then through its routing tables.
type scrubCursor struct {
	isInTables bool
	// The files that end at or below position are verified, and the pages of file before nextPage.
	position uint64
	file     positionRange
	nextPage int
}

// StartScrubJob returns a job that verifies the next part of the files, as the device has them below the page
// cache. It returns nil while such a job is pending, and once at the end of each pass.
func (x *Index) StartScrubJob() *Job {
	if x.pendingCounts[jobScrub] > 0 || x.isClosed {
		return nil
	}
	for ; x.scrubShard < len(x.shards); x.scrubShard++ {
		s := x.shards[x.scrubShard]
		if !x.canStartJob(jobScrub, s) {
			continue
		}
		if index := findRunAbove(s.runs, s.scrub.position); !s.scrub.isInTables && index < len(s.runs) {
			return x.newScrubJob(s, &s.runs[index].sealedFile, s.runs[index].verifyPages)
		} else if !s.scrub.isInTables {
			s.scrub = scrubCursor{isInTables: true}
		}
		for _, t := range s.tables {
			if t.through > s.scrub.position {
				return x.newScrubJob(s, &t.sealedFile, t.verifyPages)
			}
		}
		s.scrub = scrubCursor{}
	}
	x.scrubShard = 0
	x.statistics.ScrubPassCount++
	return nil
}

// verifyPages verifies some pages from first on in device, which is a copy of the file, and returns the next page.
type verifyPages func(device sealedFile, first int, buffer *[]byte) (next int, err error)

func (x *Index) newScrubJob(s *shard, file *sealedFile, verify verifyPages) *Job {
	cursor, device, pageCount := s.scrub, *file, file.pageCount
	if cursor.file != file.positionRange {
		cursor.file, cursor.nextPage = file.positionRange, 0
	}
	return x.newJob(jobScrub, s, func(buffers *jobBuffers) (err error) {
		// This also verifies the file's name, its metadata and its footer.
		if _, err := device.openFile(durablefs.DeviceFS{FS: s.directory.fs}); err != nil {
			return err
		}
		defer device.closeFile()
		if cursor.nextPage < pageCount {
			cursor.nextPage, err = verify(device, cursor.nextPage, &buffers.output)
		}
		return err
	}, func() {
		if s.scrub = cursor; cursor.nextPage == pageCount {
			s.scrub = scrubCursor{isInTables: cursor.isInTables, position: cursor.file.through}
		}
	})
}

func (r *run) verifyPages(device sealedFile, first int, buffer *[]byte) (next int, err error) {
	c := runCursor{run: &run{sealedFile: device, pageEntries: r.pageEntries, pages: r.pages}, buffer: *buffer, nextPage: first}
	for byteCount := 0; byteCount < scrubStepBytes && c.nextPage < r.pageCount && err == nil; byteCount += len(c.buffer) {
		for err = c.readSection(); err == nil && c.nextBlock < c.getBlockCount(); {
			err = c.readBlock()
		}
	}
	*buffer = c.buffer
	return c.nextPage, err
}

func (t *routingTable) verifyPages(device sealedFile, first int, buffer *[]byte) (next int, err error) {
	next = min(first+scrubStepBytes/pageBytes, t.pageCount)
	*buffer, err = device.readBytes(*buffer, first*pageBytes, (next-first)*pageBytes)
	for index := first; index < next && err == nil; index++ {
		_, err = device.verifyUnit((*buffer)[(index-first)*pageBytes:][:pageBytes], index*pageBytes)
	}
	return next, err
}
