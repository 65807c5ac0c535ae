package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/index"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// maxRepairs bounds a partition's repair queue. Further damage is found again
// by a later read or scrub.
const maxRepairs = 256

// errRepairFailed marks the damage of a partition whose index is intact.
var errRepairFailed = errors.New("cannot store a patch")

// recordDamage reacts to an error of p's index: a damaged record is fetched again,
// and a damaged index is rebuilt. A failed read is not damage, and changes nothing.
func (s *scrubber) recordDamage(p *partition, err error) {
	if errors.Is(err, durablefs.ErrReadFailed) {
		s.diskErrors.reportDiskError(err)
		if failed, ok := errors.AsType[*index.LogReadError](err); ok && durablefs.IsDeviceError(err) {
			p.runWhenIdle(func() { s.moveScrubToFailure(p, failed) })
		}
		return
	}
	if damage, ok := errors.AsType[*index.DamageError](err); ok && damage.InLog {
		s.queueRepair(p, damage.Position)
		return
	}
	p.runWhenIdle(func() {
		if p.damage == nil {
			s.env.Probe("replica.index_damaged")
			s.env.Logger().Error("partition is damaged and will be rebuilt from a peer", "partition", p.id, "error", err)
			if !slices.ContainsFunc(s.hosted, func(other *partition) bool { return other.damage != nil }) {
				s.startInspection(s.hosted, p.getFirstRepairPosition(), s.now)
			}
			p.damage, s.suspectLogEnd = err, s.log.GetEnd()
		}
	})
}

func (p *partition) getFirstRepairPosition() uint64 {
	if len(p.repairs) == 0 {
		return 0
	}
	return p.repairs[0].Position
}

func (p *partition) searchRepairs(position uint64) (slot int, found bool) {
	return slices.BinarySearchFunc(p.repairs, position, func(record index.RecordLocation, position uint64) int {
		return cmp.Compare(record.Position, position)
	})
}

// queueRepair schedules a fetch of the record that holds position. An
// unapplied record is left to applyRecord, which verifies it.
func (s *scrubber) queueRepair(p *partition, position uint64) {
	p.runWhenIdle(func() { s.addRepair(p, position) })
}

func (s *scrubber) addRepair(p *partition, position uint64) {
	if position > p.applied || len(p.repairs) >= maxRepairs {
		return
	}
	record, found, err := p.index.FindRecord(position)
	if err != nil {
		s.recordDamage(p, err)
	} else if slot, isQueued := p.searchRepairs(record.Position); found && !isQueued {
		s.env.Probe("replica.record_damaged")
		s.env.Logger().Warn("record is damaged and will be fetched from a peer", "partition", p.id, "position", record.Position)
		p.repairs, s.suspectLogEnd = slices.Insert(p.repairs, slot, record), s.log.GetEnd()
	}
}

// repairRecords restores the damaged ones among records at their addresses, which repairs
// them for every partition that shares them. The log syncs once per segment, not per record.
func (f *fetcher) repairRecords(p *partition, records []protocol.CommittedRecord) {
	var entries []recordlog.Entry
	var positions []uint64
	for _, record := range records {
		slot, found := p.searchRepairs(record.Commit.Position)
		if !found {
			continue
		}
		damaged := p.repairs[slot]
		if int(damaged.Length) != len(record.Record) {
			f.stopDivergentNode("the record at position %d has %d bytes here and %d on a peer", damaged.Position, damaged.Length, len(record.Record))
			return
		}
		if damaged.Hash.VerifyRecord(record.Record) != nil {
			f.stopDivergentNode("the record at position %d has other content here than on a peer", damaged.Position)
			return
		}
		address, _ := getLocation(damaged).getEntry()
		prefix := encodeAttempt(record.Commit.Attempt)
		entries = append(entries, recordlog.Entry{Address: address, Kind: kindRecord, Payload: slices.Concat(prefix[:], record.Record)})
		positions = append(positions, damaged.Position)
	}
	repairedCount, err := f.log.Repair(entries...)
	for _, position := range positions[:repairedCount] {
		f.env.Probe("replica.record_repaired")
		p.repairs = slices.DeleteFunc(p.repairs, func(record index.RecordLocation) bool { return record.Position == position })
		p.repairFailure = deviceFailure{}
	}
	if errors.Is(err, recordlog.ErrDamaged) || errors.Is(err, durablefs.ErrReadFailed) {
		f.scrub.recordDamage(p, fmt.Errorf("%w: %w", errRepairFailed, p.repairFailure.escalateError(err, f.now)))
	} else if err != nil {
		f.diskErrors.handleWriteError(err)
	}
}

// rebuildPartition empties the damaged p, which then catches up like a new
// replica. It keeps the unapplied records, since their prepares were acknowledged.
func (r *Replica) rebuildPartition(p *partition) error {
	r.env.Probe("replica.partition_rebuilt")
	p.index.Close()
	// A transferred record may lie in a file that only the page cache or an open descriptor can still read.
	r.records.transferred.minAddress = r.log.GetEnd()
	config := r.getIndexConfig(p.id)
	if err := index.Destroy(config.FS, config.Directory); err != nil {
		return err
	}
	emptyIndex, err := index.Open(config)
	if err != nil {
		return err
	}
	located := slices.DeleteFunc(p.pending, func(commit locatedCommit) bool { return commit.location.isMissing() })
	*p = partition{
		id: p.id, index: emptyIndex, work: p.work, isReplica: p.isReplica, required: max(p.required, p.applied),
		retained: append(located, p.retained...), acknowledgedEnd: p.acknowledgedEnd, lookups: p.lookups, scans: p.scans,
	}
	r.distributeMemory()
	return nil
}
