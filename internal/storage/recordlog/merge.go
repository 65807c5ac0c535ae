package recordlog

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/storage/durablefs"
)

// A merge replaces consecutive segments with one compacted file, in which each entry keeps its address. The file is the next generation
// of the first segment. Its name also has the last address, so its rename supersedes the files of all of them at once.

// mergeSource is a segment of a merge, as it was when that started.
type mergeSource struct {
	AddressRange
	suffix string
}

func (c *Compaction) mergeSegments() error {
	data := make([]byte, c.rewrite.MergeEnd-c.target.base)
	var omissions []omission
	for _, source := range c.sources {
		offset := uint32(source.Start - c.target.base)
		omitted, err := c.segments.readSource(source, data[offset:source.End-c.target.base])
		if err != nil {
			return err
		}
		for _, next := range omitted {
			omissions = append(omissions, omission{Start: offset + next.start, End: offset + next.end})
		}
	}
	if c.editSegment(data, omissions, false); !c.isComplete {
		return nil
	}
	return c.writeOutput(data, c.rewrite.MergeEnd-1)
}

// readSource fills data, which has the addresses of source, and returns the ranges that its file lacks. Rewrite.IsComplete decides about a loss.
func (s *segmentSet) readSource(source mergeSource, data []byte) (omitted []span, err error) {
	size := uint32(len(data))
	file, err := s.openFile(source.Start, source.suffix, vfs.RandomReadsOption)
	if err != nil {
		if errors.Is(classifyReadError(err), ErrDamaged) || durablefs.IsDeviceError(err) {
			return []span{{0, size}}, nil
		}
		return nil, classifyReadError(err)
	}
	defer file.releaseFile()
	readable, _ := file.skipUnreadableBlocks()
	content, err := readable.readSegment(slices.Clip(data))
	if err != nil {
		return nil, err
	}
	end := uint32(copy(data, content))
	for _, next := range file.omissions {
		omitted = append(omitted, span{min(next.Start, end), min(next.End, end)})
	}
	return append(omitted, span{end, size}), nil
}

// removeMergedSegments removes those that the file of merged supersedes, and returns their readers. It requires mutex.
func (s *segmentSet) removeMergedSegments(merged *segment) (readers []*segmentFile) {
	s.list = slices.DeleteFunc(s.list, func(listed *segment) bool {
		isMerged := listed != merged && merged.supersedes(listed.base)
		if isMerged {
			readers = append(readers, s.removeReader(listed))
		}
		return isMerged
	})
	return readers
}

// supersedes reports whether the file of s holds the segment base.
func (s *segment) supersedes(base uint64) bool {
	return s.base <= base && base <= parseLastAddress(s.base, s.suffix)
}
