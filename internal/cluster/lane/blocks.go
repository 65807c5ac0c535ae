package lane

import (
	"encoding/binary"
	"slices"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

// This file decides what each host group stores of a row.

// blockWriter builds the blocks of one epoch at a time.
type blockWriter struct {
	topology *topology
	// groups is parallel to topology.groups, and loadCounts to topology.sets.
	groups     []groupWriter
	loadCounts []int
	// touched has the groups of the current row.
	touched []int
}

type groupWriter struct {
	format.Builder
	// isNeeded is set if the group hosts a participant of the epoch.
	isNeeded bool
	// hasKey, hasEvents and hasHome describe the row with sequence.
	sequence                   uint64
	hasKey, hasEvents, hasHome bool
}

// resizeSlice returns count elements, and keeps the memory of those that slice has had.
func resizeSlice[T any](slice []T, count int) []T {
	return slices.Grow(slice[:cap(slice)], max(0, count-cap(slice)))[:count]
}

func (w *blockWriter) startBlocks(t *topology, lease protocol.LeaseID) {
	w.topology, w.groups, w.loadCounts = t, resizeSlice(w.groups, len(t.groups)), resizeSlice(w.loadCounts, len(t.sets))
	for index := range w.groups {
		group := &w.groups[index]
		group.Reset(uint64(lease), t.groups[index].partitions)
		group.HasDerivableTags, group.isNeeded, group.sequence = true, false, 0
	}
}

// chooseHome returns the partition that serves r in reads without tags. It prefers the replica set that has recently got the fewest rows and homes.
func (w *blockWriter) chooseHome(r *row) protocol.PartitionID {
	home, leastCount := r.keyPartition, -1
	if len(w.loadCounts) == 1 {
		return home
	}
	for _, partition := range r.commit.Partitions {
		count := &w.loadCounts[w.topology.locations[partition].set.index]
		if (partition != r.keyPartition || r.hasTagOnKeyPartition) && (leastCount < 0 || *count < leastCount) {
			home, leastCount = partition, *count
		}
		*count++
	}
	w.loadCounts[w.topology.locations[home].set.index]++
	return home
}

func (w *blockWriter) addRow(r *row) {
	home, sequence := w.chooseHome(r), r.commit.Sequence
	w.touched = w.touched[:0]
	for _, partition := range r.commit.Partitions {
		isKey := partition == r.keyPartition
		for _, index := range w.topology.locations[partition].groups {
			group := &w.groups[index]
			if group.sequence != sequence {
				group.sequence, group.hasKey, group.hasEvents, group.hasHome, w.touched = sequence, false, false, false, append(w.touched, index)
			}
			group.hasKey, group.hasHome = group.hasKey || isKey, group.hasHome || partition == home
			group.hasEvents = group.hasEvents || group.hasHome || !isKey || r.hasTagOnKeyPartition
		}
	}
	for _, index := range w.touched {
		w.groups[index].writeRow(r, home)
	}
}

func (g *groupWriter) writeRow(r *row, home protocol.PartitionID) {
	fields := format.RowHeader{Sequence: g.sequence, HasKey: g.hasKey, Key: format.Fingerprint(r.commit.Key), Digest: r.commit.Digest, Home: uint16(home)}
	header := r.header
	if !g.hasHome {
		if header = header[:r.summaryBytes]; !g.hasKey || header[0] == 0 {
			header = nil
		}
	}
	if g.hasEvents {
		fields.EventCount = len(r.commit.Events)
	}
	g.AddRow(fields, header)
	_, offset := binary.Uvarint(r.events)
	for index := range fields.EventCount {
		var payload []byte
		payload, offset = r.readEvent(offset)
		event := &r.commit.Events[index]
		g.AddEvent(format.Fingerprint(event.Type), event.Quantity, convertNames(event.Tags), payload)
	}
}
