package blockstore

import (
	"cmp"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/entryindex"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// A repair gives positions new addresses, and leaves the index alone. No address is assigned twice, so
// a stale locator yields either the right item or an error. The directory then has the present one.

// planRefreshedRead returns a job that repeats readItems, which has had matches, with the columns of their blocks. partitions are those of the request.
func (s *indexSearch) planRefreshedRead(d *directory, partitions protocol.PartitionSet, ordinaryType format.Fingerprint) readJob {
	first, last := s.matches[0].Position, s.matches[len(s.matches)-1].Position
	overlapping := d.listOverlappingSections(positionRange{partitions, min(first, last) - 1, max(first, last)})
	return func(reader *rangeReader) (*protocol.EventReply, error) {
		s.isOrdinary = map[uint64]bool{}
		visitType := func(position uint64, eventType format.Fingerprint) {
			if eventType == ordinaryType {
				s.isOrdinary[position] = true
			}
		}
		if err := refreshLocators(reader.log, resolveOverlaps(overlapping), s.matches, s.request.Key != nil, visitType); err != nil {
			return nil, err
		}
		s.reply.Events, s.reply.Chunks = nil, nil
		return s.readItems(reader)
	}
}

// refreshLocators overwrites the locators of matches, which are those of row headers if areKeys is set. Otherwise it passes their types to visitType.
func refreshLocators(log *recordlog.Reader, sections []section, matches []entryindex.Match, areKeys bool, visitType func(position uint64, eventType format.Fingerprint)) error {
	sorted := make([]*entryindex.Match, len(matches))
	for index := range matches {
		sorted[index] = &matches[index]
	}
	slices.SortFunc(sorted, func(a, b *entryindex.Match) int { return cmp.Compare(a.Position, b.Position) })
	listFrom := func(position uint64) []*entryindex.Match {
		index, _ := slices.BinarySearchFunc(sorted, position, func(match *entryindex.Match, position uint64) int { return cmp.Compare(match.Position, position) })
		return sorted[index:]
	}
	for _, next := range sections {
		reader := rangeReader{directoryState: next.directoryState, log: log, through: next.after}
		reader.skipsRun = func(visited *run) bool {
			rest := listFrom(visited.getFirstPosition())
			return len(rest) == 0 || rest[0].Position > min(visited.lastPosition, next.through)
		}
		// Each read starts at the next match, so the spans between two distant ones stay unread.
		for rest := listFrom(next.after + 1); len(rest) > 0 && rest[0].Position <= next.through; rest = listFrom(reader.through + 1) {
			reader.after, reader.through = rest[0].Position-1, rest[0].Position
			reached := reader.through
			err := reader.visitRuns(func(block *loadedBlock, _ int64, rows []committedRow) bool {
				for _, committed := range rows {
					row := &block.Rows[committed.index]
					end := min(committed.position+uint64(max(1, row.EventCount)), next.through+1)
					for _, match := range listFrom(max(committed.position, next.after+1)) {
						if match.Position >= end {
							break
						}
						// The row of another chain may have only the key of the append, or only its events.
						var item format.ItemLocation
						if areKeys && row.HasKey {
							item = row.Header
						} else if !areKeys && row.EventCount > 0 {
							event := &block.GetEvents(row)[match.Position-committed.position]
							item = event.Payload
							visitType(match.Position, block.Types[event.TypeIndex])
						}
						if reached = max(reached, match.Position); item != 0 {
							match.Locator = uint64(newLocator(&block.Columns, block.extent, item))
						}
					}
				}
				return true
			})
			if reader.through = reached; err != nil {
				return err
			}
		}
	}
	return nil
}
