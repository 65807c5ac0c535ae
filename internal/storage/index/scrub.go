package index

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

const scrubBufferBytes = 256 << 10

// scrubCursor is the progress of the scrub within one run.
type scrubCursor struct {
	// positionRange identifies the run. If no run has this range, the scrub
	// continues at the start of the run that holds position after+1.
	positionRange
	// checksum covers the bytes before offset.
	offset   int
	checksum uint32
}

// PlanScrub returns a job that verifies up to maxBytes more bytes of one run.
// Successive jobs cycle through all runs, and InstallJob reports damage at the
// latest when a job reaches the end of the damaged run. PlanScrub returns nil
// if there are no runs, or if a merge or scrub is pending.
func (x *Index) PlanScrub(maxBytes int) *Job {
	if x.maintaining || len(x.runs) == 0 {
		return nil
	}
	cursor := x.scrub
	target := x.runs[slices.IndexFunc(x.runs, func(r *run) bool { return r.through > cursor.after })]
	if target.positionRange != cursor.positionRange {
		cursor = scrubCursor{positionRange: target.positionRange}
	}
	return newJob(&x.maintaining, func() error { return cursor.verifyNext(x.config.FS, target, maxBytes) }, func() {
		switch {
		case cursor.offset < target.size-footerBytes:
			x.scrub = cursor
		case target.through < x.GetFlushedPosition():
			x.scrub = scrubCursor{positionRange: positionRange{after: target.through}}
		default:
			x.scrub = scrubCursor{}
			x.scrubPassCount++
		}
	})
}

// verifyNext reads the file by name, and from the device. That detects a missing
// file, and damage below the cached or mapped pages, which stay as they are.
func (c *scrubCursor) verifyNext(fs vfs.FS, target *run, maxBytes int) error {
	file, err := durablefs.DeviceFS{FS: fs}.Open(target.path)
	if err != nil {
		return classifyReadError(target.path, err)
	}
	defer closeReadOnly(file)
	bodyBytes := target.size - footerBytes
	end := c.offset + min(max(maxBytes, 1), bodyBytes-c.offset)
	buffer := make([]byte, min(scrubBufferBytes, end-c.offset))
	for c.offset < end {
		chunk := buffer[:min(len(buffer), end-c.offset)]
		if _, err := file.ReadAt(chunk, int64(c.offset)); err != nil {
			return classifyReadError(target.path, fmt.Errorf("read at offset %d: %w", c.offset, err))
		}
		c.offset, c.checksum = c.offset+len(chunk), updateBodyChecksum(c.checksum, chunk)
	}
	if end < bodyBytes {
		return nil
	}
	var footer runFooter
	if err := binary.Read(io.NewSectionReader(file, int64(end), int64(footerBytes)), binary.LittleEndian, &footer); err != nil {
		return classifyReadError(target.path, fmt.Errorf("read footer: %w", err))
	}
	if footer != target.footer || c.checksum != footer.BodyChecksum {
		return newIndexDamage("%s: file checksum mismatch", target.path)
	}
	return nil
}
