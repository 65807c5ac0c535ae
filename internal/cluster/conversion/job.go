package conversion

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/wildgate/tagstore/internal/cluster/blockstore"
	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/format"
)

const (
	maxBatchesPerStep = 16
	// stepMemoryFactor is the memory of a step per byte of its records: their entries, events, blocks and log, in overlapping generations.
	stepMemoryFactor = 8
)

// job converts one directory in steps, each of which blocks for a short time. It needs closeFiles unless it has finished.
type job struct {
	storageDirectory
	clusterMap *protocol.ClusterMap
	node       protocol.NodeID
	logger     *slog.Logger

	// hosted has the node's partitions, and unreplicated those of them that no other node has.
	hosted, unreplicated protocol.PartitionSet
	lister               batchLister
	importer             *blockstore.Importer
	// listed waits for its conversion, and converted for its write.
	listed, converted []*batch
	// position is the highest one that is written, and endPosition the last one to write.
	position, endPosition uint64
	// damagedAddresses has those of the unreadable records.
	damagedAddresses []uint64
	// keepsOldFiles is set if the new files lack anything that is committed, or may be.
	keepsOldFiles, isFinished bool
}

// runTasks calls run for each index below count. With one core it starts no goroutine that runs beside another.
func (j *job) runTasks(count int, run func(index int) error) error {
	var group errgroup.Group
	group.SetLimit(max(j.CoreCount, 1))
	for index := range count {
		group.Go(func() error { return run(index) })
	}
	return group.Wait()
}

// hasStepCapacity reports whether a step that has batchCount batches with byteCount of records takes another. The first may be of any size.
func (j *job) hasStepCapacity(batchCount, byteCount int) bool {
	return batchCount == 0 || batchCount < min(j.CoreCount, maxBatchesPerStep) && int64(byteCount)*stepMemoryFactor < j.MemoryBytes
}

// needsFeed reports whether the next step must wait for a frame of the feed.
func (j *job) needsFeed() bool {
	return j.lister.source != nil && j.lister.feedPosition < j.lister.feedEnd
}

// runStep removes the unfinished files after a failure, which may be a full disk.
func (j *job) runStep() error {
	err := j.advanceConversion()
	if err != nil && j.importer != nil {
		err = errors.Join(err, j.closeFiles(), j.removeDirectory(newName))
	}
	return err
}

func (j *job) advanceConversion() error {
	switch {
	case j.lister.source == nil:
		return j.openFiles()
	case j.lister.isSearchNeeded && len(j.lister.segments) > 0:
		return j.lister.searchSegments()
	case j.importer == nil:
		return j.startWriting()
	case len(j.lister.boundaries)+len(j.listed)+len(j.converted) > 0:
		return j.advanceBatches()
	case len(j.lister.unapplied) > 0:
		return j.writeUnapplied()
	default:
		return j.replaceDirectory()
	}
}

func (j *job) openFiles() error {
	needsConversion, keepsOldFiles, err := j.resumeSteps()
	if j.keepsOldFiles, j.isFinished = keepsOldFiles, !needsConversion; err != nil || j.isFinished {
		return err
	}
	if err := checkSpace(j.FS, j.Directory, minFreeBytes); err != nil {
		return err
	}
	for index, placement := range j.clusterMap.Partitions {
		hosts := slices.DeleteFunc(append(slices.Clone(placement.Replicas), placement.Learner, placement.Outgoing), func(id protocol.NodeID) bool { return id == "" })
		if slices.Contains(hosts, j.node) {
			if j.hosted.Add(protocol.PartitionID(index)); len(hosts) == 1 {
				j.unreplicated.Add(protocol.PartitionID(index))
			}
		}
	}
	j.lister.source = &source{job: j}
	return j.lister.openSource(j.getPath(j.getOldName()))
}

func (j *job) startWriting() (err error) {
	old := j.lister.source
	old.closeApparentGaps()
	old.removeAppliedRecords()
	for _, p := range old.partitions {
		if err := j.checkCompleteness(p); err != nil {
			return err
		}
		j.endPosition = max(j.endPosition, p.listed.getEnd())
	}
	old.history.truncateTo(j.endPosition)
	if j.importer, err = blockstore.NewImporter(j.Config, j.getPath(newName), j.clusterMap, j.node, old.history.reached, old.history.leader); err != nil {
		return err
	}
	return j.lister.openLists()
}

func (j *job) checkCompleteness(p *partitionSource) error {
	if !p.hasGap() {
		return nil
	}
	if len(p.runs) == 0 && len(p.logged) == 0 {
		// An ordinary copy then fills the partition.
		p.listed = nil
	}
	var partitions protocol.PartitionSet
	partitions.Add(p.id)
	return j.recordDamage(partitions, fmt.Errorf("neither the index nor the log lists the records of partition %d that follow position %d", p.id, p.listed.getCompleteEnd()))
}

// isOnlyHost reports whether partitions are all of the cluster, and no other node has any.
func (j *job) isOnlyHost(partitions protocol.PartitionSet) bool {
	for id := range protocol.PartitionID(len(j.clusterMap.Partitions)) {
		if !partitions.Contains(id) || !j.unreplicated.Contains(id) {
			return false
		}
	}
	return true
}

// requirePeers returns an error unless peers may supply what partitions lack. The old files then stay until they have.
func (j *job) requirePeers(partitions protocol.PartitionSet, cause error) error {
	for index := range min(len(partitions), len(j.unreplicated)) {
		if partitions[index]&j.unreplicated[index] != 0 {
			return fmt.Errorf("%w. No other node has that data, so nothing was converted; put intact files back into %s, or restore a backup", cause, j.getOldName())
		}
	}
	j.keepsOldFiles = true
	return nil
}

func (j *job) recordDamage(partitions protocol.PartitionSet, cause error) error {
	err := j.requirePeers(partitions, cause)
	if err == nil {
		j.logger.Error("data of the earlier format is damaged, and will be copied from other nodes", "error", cause)
	}
	return err
}

// checkFeedCommits logs no damage, since a replica that lagged lacks commits too.
func (j *job) checkFeedCommits() error {
	for _, p := range j.lister.partitions {
		if cause := j.lister.findMissingCommit(p); cause != nil {
			var partitions protocol.PartitionSet
			partitions.Add(p.id)
			if err := j.requirePeers(partitions, cause); err != nil {
				return err
			}
		}
	}
	return nil
}

// advanceBatches lists, converts and writes three generations of batches at the same time.
func (j *job) advanceBatches() error {
	var listed []*batch
	log := j.lister.log.NewSnapshot()
	err := j.runTasks(2+len(j.listed), func(index int) (err error) {
		switch index {
		case 0:
			return j.writeBatches(j.converted)
		case 1:
			listed, err = j.lister.listBatches()
			return err
		default:
			return j.lister.convertBatch(log, j.listed[index-2])
		}
	})
	j.listed, j.converted = listed, j.listed
	j.lister.log.CloseIdleFiles()
	return err
}

func (j *job) writeBatches(batches []*batch) error {
	if err := requireFreeSpace(j.FS, j.Directory, minFreeBytes, spareBytes); err != nil {
		return fmt.Errorf("at position %d of %d, the estimate has proved too low: %w", j.position, j.endPosition, err)
	}
	for _, b := range batches {
		after := j.position
		j.damagedAddresses = append(j.damagedAddresses, b.damagedAddresses...)
		for _, next := range b.pieces {
			if err := j.writePiece(b.partitions, &next); err != nil {
				return err
			}
		}
		if b.unlisted != nil && after < j.position {
			j.importer.AddLostRange(b.unlisted, after, j.position)
		}
	}
	return j.importer.WriteLog()
}

func (j *job) writePiece(partitions protocol.PartitionSet, written *piece) error {
	// A partition may have stopped inside an append of another one. None of its own starts there.
	after := j.position
	j.position = max(after, written.through, written.lastPosition)
	switch {
	case j.position == after || partitions == nil:
		return nil
	case written.damage != nil:
		j.keepsOldFiles = true
		j.logger.Error("a record of the earlier format is damaged, and is refused until another node has supplied it", "position", after+1, "error", written.damage)
		if len(written.blocks) > 0 {
			return j.importer.AddColumns(partitions, after, j.position, written.blocks, written.commits)
		}
		j.importer.AddLostRange(partitions, after, j.position)
		return nil
	default:
		return j.importer.AddRange(partitions, after, j.position, written.blocks, written.commits)
	}
}

// writeUnapplied converts some of the records whose commit only the sequencer may know.
func (j *job) writeUnapplied() error {
	parts := j.lister.takeUnapplied()
	blocks, damagedAddresses, log := make([][]format.Block, len(parts)), make([][]uint64, len(parts)), j.lister.log.NewSnapshot()
	if err := j.runTasks(len(parts), func(index int) (err error) {
		blocks[index], damagedAddresses[index], err = convertUnapplied(log, j.clusterMap.Hasher, j.hosted, parts[index])
		return err
	}); err != nil {
		return err
	}
	if damaged := slices.Concat(damagedAddresses...); len(damaged) > 0 {
		// If one has committed, checkFeedCommits finds that.
		j.keepsOldFiles, j.damagedAddresses = true, append(j.damagedAddresses, damaged...)
		j.logger.Error("prepared records of the earlier format are damaged; those that have committed must come from other nodes")
	}
	for _, block := range slices.Concat(blocks...) {
		if err := j.lister.recordConvertedRows(block); err != nil {
			return err
		}
		j.importer.AddUnapplied(block)
	}
	return j.importer.WriteLog()
}

// markDamagedSegments does nothing if a partition has a peer. Otherwise all that the conversion has omitted is at damagedAddresses.
func (j *job) markDamagedSegments() error {
	if !j.keepsOldFiles || !slices.Equal(j.hosted, j.unreplicated) {
		return nil
	}
	slices.Sort(j.damagedAddresses)
	remaining := j.damagedAddresses
	// An address in a missing file marks the segment before it, which only keeps more.
	for _, size := range slices.Backward(j.lister.log.ListSegmentSizes()) {
		if first, _ := slices.BinarySearch(remaining, size.Base); first < len(remaining) {
			if err := j.markDamagedSegment(size.Base); err != nil {
				return err
			}
			remaining = remaining[:first]
		}
	}
	return nil
}

func (j *job) replaceDirectory() error {
	if err := j.checkFeedCommits(); err != nil {
		return err
	}
	name := convertedName
	if j.keepsOldFiles {
		name = damagedName
	}
	err := errors.Join(j.markDamagedSegments(), j.importer.Finish(), j.closeFiles())
	if err == nil {
		err = j.renameDirectory(j.getOldName(), name)
	}
	if err == nil {
		_, _, err = j.resumeSteps()
	}
	j.isFinished = true
	return err
}

func (j *job) closeFiles() (err error) {
	if j.lister.source != nil {
		err = errors.Join(j.lister.closeLists(), j.lister.closeSource())
	}
	if j.importer != nil {
		err = errors.Join(err, j.importer.Close())
	}
	j.lister, j.importer = batchLister{}, nil
	return err
}
