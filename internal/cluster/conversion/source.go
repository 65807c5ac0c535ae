package conversion

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// This file finds out what an old directory holds: for each partition the ranges whose records are all listed, and the records that may still commit.
//
//	log/                 the records and the applied batches, as a recordlog
//	checkpoint           where the replay of the log starts
//	partition-<number>/  the index runs

const (
	segmentBytes = 64 << 20
	// deviceErrorCount reads in a row must fail before their bytes count as damaged.
	deviceErrorCount = 3
)

// positionRange is the positions (after, through].
type positionRange struct{ after, through uint64 }

// rangeSet is sorted, and its ranges neither overlap nor touch.
type rangeSet []positionRange

func (s *rangeSet) addRange(added positionRange) {
	if added.after >= added.through {
		return
	}
	start, _ := slices.BinarySearchFunc(*s, added.after, func(existing positionRange, after uint64) int { return cmp.Compare(existing.through, after) })
	end := start
	for ; end < len(*s) && (*s)[end].after <= added.through; end++ {
		added = positionRange{min(added.after, (*s)[end].after), max(added.through, (*s)[end].through)}
	}
	*s = slices.Replace(*s, start, end, added)
}

func (s rangeSet) containsPosition(position uint64) bool {
	return slices.ContainsFunc(s, func(next positionRange) bool { return next.after < position && position <= next.through })
}

func (s rangeSet) getEnd() uint64 {
	if len(s) == 0 {
		return 0
	}
	return s[len(s)-1].through
}

// getCompleteEnd returns the position before the first gap.
func (s rangeSet) getCompleteEnd() uint64 {
	if len(s) == 0 || s[0].after > 0 {
		return 0
	}
	return s[0].through
}

// partitionSource lists the records of one partition.
type partitionSource struct {
	id protocol.PartitionID
	// runs are intact and in order. They cover indexed.
	runs    []indexRun
	indexed rangeSet
	// logged has the other records that applied batches list. It may have several copies of one.
	logged []location
	// listed has the positions for which runs and logged are complete.
	listed rangeSet
	// expectedEnd is the highest position that any file claims for the partition.
	expectedEnd uint64
	// feedCommits are those that the feed has beyond listed, as of the start. It has dropped the ones through trimmed.
	feedCommits []protocol.Commit
	trimmed     uint64
}

func (p *partitionSource) hasGap() bool { return p.listed.getCompleteEnd() < p.expectedEnd }

// source is an open old directory.
type source struct {
	*job
	logSearch
	log *recordlog.Log
	// partitions has the hosted ones, and byID has nil for the others.
	partitions, byID []*partitionSource
	history          followedHistory
	// unapplied is sorted by address. A position is 0 unless an applied batch has named it.
	unapplied []location
	// keptCount is the length of unapplied after the latest removal.
	keptCount int
}

// openSource requires a later closeSource, also after an error.
func (s *source) openSource(directory string) (err error) {
	s.byID = make([]*partitionSource, len(s.clusterMap.Partitions))
	for id := range protocol.PartitionID(len(s.byID)) {
		if s.hosted.Contains(id) {
			s.byID[id] = &partitionSource{id: id}
			s.partitions = append(s.partitions, s.byID[id])
		}
	}
	if err := s.runTasks(len(s.partitions), func(index int) error { return s.findRuns(s.partitions[index], directory) }); err != nil {
		return err
	}
	stored, err := s.readCheckpoint(s.FS.PathJoin(directory, "checkpoint"))
	logDirectory := s.FS.PathJoin(directory, oldLogName)
	if err == nil {
		err = durablefs.CreateDirectory(s.FS, logDirectory)
	}
	if err == nil {
		s.log, err = recordlog.Open(recordlog.Config{
			FS: s.FS, Directory: logDirectory, Salt: uint32(s.clusterMap.Hasher.HashType("").Low), SegmentBytes: segmentBytes, ConfirmDeviceFailure: confirmDeviceFailure,
		}, stored.logEnd)
	}
	if err == nil {
		err = s.replayLog(stored)
	}
	if err == nil {
		s.startSearch()
	}
	return err
}

func (s *source) closeSource() error {
	if s.log == nil {
		return nil
	}
	return s.log.Close()
}

func confirmDeviceFailure(read func() error) (isPermanent bool, err error) {
	for range deviceErrorCount {
		if err = read(); !durablefs.IsDeviceError(err) {
			return false, err
		}
	}
	return true, err
}

// findRuns prefers the result of a merge to its inputs, which a crash may have left.
func (s *source) findRuns(p *partitionSource, directory string) error {
	directory = s.FS.PathJoin(directory, fmt.Sprintf("partition-%04d", p.id))
	names, err := s.FS.List(directory)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	var runs []indexRun
	hasher := s.clusterMap.Hasher
	for _, name := range names {
		run := indexRun{path: s.FS.PathJoin(directory, name), owner: hasher.HashTag("").Low ^ uint64(hasher.PartitionCount)<<16 ^ uint64(p.id)}
		if _, err := fmt.Sscanf(name, runNameFormat, &run.after, &run.through); err == nil && name == fmt.Sprintf(runNameFormat, run.after, run.through) {
			runs, p.expectedEnd = append(runs, run), max(p.expectedEnd, run.through)
		}
	}
	slices.SortFunc(runs, func(a, b indexRun) int {
		return cmp.Or(cmp.Compare(a.after, b.after), cmp.Compare(b.through, a.through))
	})
	for _, run := range runs {
		if run.after < p.indexed.getEnd() {
			continue
		}
		if isIntact, err := run.verifyRun(s.FS); err != nil {
			return err
		} else if isIntact {
			p.runs = append(p.runs, run)
			p.indexed.addRange(run.positionRange)
		} else {
			s.logger.Error("an index run of the earlier data format is damaged", "path", run.path)
		}
	}
	p.listed = slices.Clone(p.indexed)
	return nil
}

// readCheckpoint returns an empty one, which replays the whole log, if the file is absent or damaged.
func (s *source) readCheckpoint(path string) (*checkpoint, error) {
	var payload []byte
	isUnreadable, err := confirmDeviceFailure(func() (err error) {
		payload, err = recordlog.ReadCheckpoint(s.FS, path)
		return err
	})
	stored := new(checkpoint)
	if isUnreadable || errors.Is(err, recordlog.ErrDamaged) || errors.Is(err, os.ErrNotExist) {
		return stored, nil
	} else if err == nil {
		err = protocol.Decode(payload, stored)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return stored, nil
}

func (s *source) replayLog(stored *checkpoint) error {
	s.history = stored.history
	s.unapplied = slices.DeleteFunc(stored.unapplied, func(record location) bool { return s.isReclaimed(&record) })
	s.sortUnapplied()
	err := s.log.Replay(stored.replayFrom, func(entry recordlog.Entry) {
		if record, isRecord := locateRecord(entry); isRecord {
			s.unapplied = append(s.unapplied, record)
		} else if batch := decodeBatch(entry); batch != nil {
			s.history = batch.history
			if s.addRanges(batch.ranges); len(s.unapplied) > 2*s.keptCount {
				s.removeAppliedRecords()
			}
		}
	})
	s.addRanges(stored.ranges)
	s.removeAppliedRecords()
	return err
}

func (s *source) sortUnapplied() {
	slices.SortFunc(s.unapplied, compareAddresses)
	s.unapplied = slices.CompactFunc(s.unapplied, func(a, b location) bool { return a.address == b.address })
}

// findPartition returns nil unless the node hosts id.
func (s *source) findPartition(id protocol.PartitionID) *partitionSource {
	if int(id) >= len(s.byID) {
		return nil
	}
	return s.byID[id]
}

func locateRecord(entry recordlog.Entry) (record location, isRecord bool) {
	record = location{address: entry.Address + recordlog.HeaderBytes + attemptBytes, length: uint32(len(entry.Payload) - attemptBytes)}
	return record, entry.Kind == kindRecord && len(entry.Payload) > attemptBytes
}

// decodeBatch returns nil unless entry is an applied batch.
func decodeBatch(entry recordlog.Entry) *appliedBatch {
	if entry.Kind != kindApplied {
		return nil
	}
	batch := new(appliedBatch)
	if protocol.Decode(entry.Payload, batch) != nil {
		return nil
	}
	return batch
}

func compareAddresses(a, b location) int { return cmp.Compare(a.address, b.address) }

func (s *source) isReclaimed(record *location) bool {
	return s.log.IsReclaimed(record.getEntryAddress(), attemptBytes+int(record.length))
}

func (s *source) addRanges(ranges []appliedRange) {
	for _, applied := range ranges {
		for _, record := range applied.records {
			if index, found := slices.BinarySearchFunc(s.unapplied, record, compareAddresses); found {
				s.unapplied[index].position = record.position
			}
		}
		p := s.findPartition(applied.partition)
		if p == nil {
			continue
		}
		records := slices.DeleteFunc(applied.records, func(record location) bool { return p.indexed.containsPosition(record.position) })
		// Otherwise the node has given up the partition since, and hosts it again.
		if !slices.ContainsFunc(records, func(record location) bool { return s.isReclaimed(&record) }) {
			p.logged, p.expectedEnd = append(p.logged, records...), max(p.expectedEnd, applied.through)
			p.listed.addRange(applied.positionRange)
		}
	}
}

// removeAppliedRecords drops those that all partitions have passed.
func (s *source) removeAppliedRecords() {
	passed := ^uint64(0)
	for _, p := range s.partitions {
		passed = min(passed, p.listed.getEnd())
	}
	s.unapplied = slices.DeleteFunc(s.unapplied, func(record location) bool { return record.position != 0 && record.position <= passed })
	s.keptCount = len(s.unapplied)
}

// closeApparentGaps extends each range that a copy has ended inside a record.
func (s *source) closeApparentGaps() {
	parser := recordParser{hasher: s.clusterMap.Hasher}
	for _, p := range s.partitions {
		slices.SortStableFunc(p.logged, func(a, b location) int { return cmp.Compare(a.position, b.position) })
		for _, listed := range slices.Clone(p.listed) {
			count, _ := slices.BinarySearchFunc(p.logged, listed.through+1, func(record location, position uint64) int { return cmp.Compare(record.position, position) })
			if count == 0 {
				continue
			}
			// A failure recurs when the record is converted.
			last := &p.logged[count-1]
			if entry, err := s.log.ReadEntry(last.getEntryAddress(), attemptBytes+int(last.length)); err == nil {
				if parsed, err := parser.parseRecord(entry); err == nil {
					p.listed.addRange(positionRange{last.position - 1, last.position - 1 + uint64(parsed.summary.EventCount)})
				}
			}
		}
	}
}

// isDamage reports whether the error of a read of the log concerns the stored bytes.
func isDamage(err error) bool {
	return errors.Is(err, recordlog.ErrDamaged) || durablefs.IsDeviceError(err)
}
