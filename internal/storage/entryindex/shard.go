package entryindex

import (
	"errors"
	"slices"
	"sync/atomic"
)

// shard is the index of one partition, or the tag lists that all partitions share.
type shard struct {
	directory *shardDirectory
	// runs and tables each cover (0, flushed position] without gaps, oldest first.
	runs   []*run
	tables []*routingTable
	// frozen, if not nil, follows the runs and is immutable. active follows it, and receives the entries.
	frozen, active *memtable
	memtables      [2]*memtable
	totals         totalCache
	// frozenTotals is a copy of the cached totals, from when frozen was active.
	frozenTotals []cachedTotal
	// flushThrough is the position through which a flush was requested.
	flushThrough uint64
	// damage, once set, fails all lookups and stops all jobs.
	damage error

	// retired files were replaced by a merge, and are still open.
	retired []*sealedFile
	// retiredAt and droppedAt are Index.readerCount when the shard last retired a file, and when it replaced a dropped one.
	retiredAt, droppedAt uint64
	// snapshot is the result of getSnapshot, or nil.
	snapshot  *shard
	isPending [jobKindCount]bool
	// isCanceled stops the merges of a shard that was dropped or closed.
	isCanceled atomic.Bool
	// dropped are earlier shards of the partition. No job starts until their files are removed.
	dropped []*shard
	scrub   scrubCursor
}

func newShard(directory *shardDirectory) *shard {
	s := &shard{directory: directory, totals: totalCache{slotTable: newSlotTable(0)}}
	s.setMemtables(nil, newMemtable(0, 0))
	return s
}

func (s *shard) setMemtables(frozen, active *memtable) {
	s.frozen, s.active, s.memtables = frozen, active, [2]*memtable{frozen, active}
}

// getSnapshot returns an immutable shard with the files of s, and an empty memtable.
func (s *shard) getSnapshot() *shard {
	if s.snapshot == nil {
		s.snapshot = &shard{runs: slices.Clone(s.runs), tables: slices.Clone(s.tables)}
		s.snapshot.setMemtables(nil, newMemtable(s.getFlushedPosition(), 0))
	}
	return s.snapshot
}

// getMemtables returns the memtables, oldest first.
func (s *shard) getMemtables() []*memtable {
	if s.frozen == nil {
		return s.memtables[1:]
	}
	return s.memtables[:]
}

func (s *shard) getFlushedPosition() uint64 { return s.getMemtables()[0].after }

// recordDamage returns err, and remembers it if it is damage of s.
func (s *shard) recordDamage(err error) error {
	if err == nil || s.damage != nil {
		return err
	}
	if damage, ok := errors.AsType[*DamageError](err); ok && damage.Partition == s.directory.partition {
		s.damage = damage
	}
	return err
}

func (s *shard) hasPendingJob() bool { return slices.Contains(s.isPending[:], true) }

func (s *shard) hasDroppedFiles() bool { return len(s.dropped) > 0 }

func (s *shard) listLiveFiles() (files []*sealedFile) {
	for _, r := range s.runs {
		files = append(files, &r.sealedFile)
	}
	for _, t := range s.tables {
		files = append(files, &t.sealedFile)
	}
	return files
}

// takeFiles returns all open files of s, which no job may be reading.
func (s *shard) takeFiles() []*sealedFile {
	files := append(s.listLiveFiles(), s.retired...)
	s.runs, s.tables, s.retired = nil, nil, nil
	return files
}

func closeFiles(files []*sealedFile) {
	for _, file := range files {
		file.closeFile()
	}
}
