package blockstore

import (
	"cmp"
	"fmt"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/durablefs"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

// lostBlock lies below every segment, so each read of it finds damage, which peers then repair.
var lostBlock = logExtent{address: 1, length: 1}

// Importer writes the log and the checkpoint of a new store, which builds its index when it starts. Its
// methods block, and need no machine. The files are complete and durable only after Finish.
type Importer struct {
	node
	path      string
	hasher    protocol.Hasher
	directory directory
	applier   applier
	// unappliedAddress is 0 until AddUnapplied is called.
	unappliedAddress uint64
	suspects         []recordlog.AddressRange
}

// NewImporter creates the directory path, which must not exist. The store uses it once it has the name of GetDirectoryName.
// reached is the point of the history that the store must have confirmed, and leader has committed it.
func NewImporter(config Config, path string, clusterMap *protocol.ClusterMap, id protocol.NodeID, reached protocol.HistoryPoint, leader protocol.LeaderSpan) (*Importer, error) {
	config.applyDefaults()
	i := &Importer{node: node{config: config}, path: path, hasher: clusterMap.Hasher}
	i.sizeCounter.restoreSizes(nil, len(clusterMap.Partitions))
	i.history.point, i.directory = historyPoint{reached, leader}, directory{node: &i.node, partitions: make([]partitionPositions, len(clusterMap.Partitions))}
	i.applier.node = &i.node
	logPath := config.FS.PathJoin(path, "log")
	err := durablefs.CreateDirectory(config.FS, path)
	if err == nil {
		err = durablefs.CreateDirectory(config.FS, logPath)
	}
	if err == nil {
		i.log, err = recordlog.Open(recordlog.Config{
			FS: config.FS, Directory: logPath, Salt: GetLogSalt(clusterMap.Hasher, id), HasCompressedEntries: true, SegmentBytes: config.getSegmentFileBytes(),
		}, 0)
	}
	if err != nil {
		return nil, err
	}
	return i, nil
}

// AddRange adds all that partitions store in the positions (after, through]. Their earlier ranges must end at after, which must end an append.
// blocks cover partitions, and have the rows of commits, in that order.
func (i *Importer) AddRange(partitions protocol.PartitionSet, after, through uint64, blocks []format.Block, commits []protocol.Commit) error {
	return i.addBlocks(partitions, after, through, blocks, commits, false)
}

// AddColumns is AddRange for blocks whose items are placeholders, which it overwrites. They are logged as damaged, so only the index uses them.
func (i *Importer) AddColumns(partitions protocol.PartitionSet, after, through uint64, blocks []format.Block, commits []protocol.Commit) error {
	return i.addBlocks(partitions, after, through, blocks, commits, true)
}

func (i *Importer) addBlocks(partitions protocol.PartitionSet, after, through uint64, blocks []format.Block, commits []protocol.Commit, areDamaged bool) error {
	target := i.directory.openChain(partitions, after, through)
	var block preparedBlock
	for _, encoded := range blocks {
		if err := encoded.Decode(&block.Columns); err != nil {
			return err
		}
		if areDamaged {
			for _, chunk := range block.Chunks {
				clear(encoded[chunk.Offset:][:chunk.Length])
			}
			block.extent = logExtent{i.log.AppendDamaged(kindBlock, encoded), uint32(len(encoded))}
			i.suspects = append(i.suspects, block.extent.getAddresses())
		} else {
			block.extent = i.appendEntry(kindBlock, encoded)
		}
		i.sizeCounter.addBlock(encoded, &block.Columns, i.hasher)
		for rest := commits[:min(len(block.Rows), len(commits))]; len(rest) > 0; {
			rowIndex, found := block.findRow(rest[0].Attempt.Sequence)
			if !found || block.Lease != uint64(rest[0].Attempt.Lease) {
				return fmt.Errorf("the block of position %d lacks its row", rest[0].Position)
			}
			count := len(i.applier.addRun(target, &block, rowIndex, rest))
			rest, commits = rest[count:], commits[count:]
		}
	}
	i.logSpan(target, through)
	return nil
}

// AddLostRange is AddRange for positions whose appends must come from peers. The store serves none of them until then.
func (i *Importer) AddLostRange(partitions protocol.PartitionSet, after, through uint64) {
	target := i.directory.openChain(partitions, after, through)
	target.open.addRun(run{lastPosition: through, block: lostBlock}, []committedRow{{position: after + 1}})
	i.logSpan(target, through)
}

func (i *Importer) logSpan(target *chain, through uint64) {
	target.open.through, target.open.firstBlockAddress, target.open.durableEnd = through, i.log.GetEnd(), i.log.GetEnd()
	i.directory.logSpan(target)
}

// AddUnapplied adds a block whose rows may still commit. No range may follow.
func (i *Importer) AddUnapplied(block format.Block) {
	i.unappliedAddress = cmp.Or(i.unappliedAddress, i.appendEntry(kindBlock, block).address)
}

// WriteLog writes what was added, and frees its memory.
func (i *Importer) WriteLog() error {
	write := i.log.StartWrite()
	if write == nil {
		return nil
	}
	write.Run()
	return i.log.FinishWrite(write)
}

// Finish makes the files durable.
func (i *Importer) Finish() error {
	if err := i.WriteLog(); err != nil {
		return err
	}
	if point := i.history.point; point.reached.Position > 0 && point.leader.Nonce == 0 {
		if err := recordlog.WriteCheckpoint(i.config.FS, i.config.FS.PathJoin(i.path, comparisonMarkerName), nil); err != nil {
			return err
		}
	}
	end := i.log.GetEnd()
	stored := &checkpoint{
		replayFrom: cmp.Or(i.unappliedAddress, end), logEnd: end, chains: i.directory.listChains(), history: i.history.point, sizes: i.sizeCounter.sizes,
		lineage: i.directory.lineage.listMarks(), segments: i.log.ListSegmentSizes(), searchFrom: maxAddress,
		suspects: append(i.suspects, lostBlock.getAddresses()),
	}
	return recordlog.WriteCheckpoint(i.config.FS, i.config.FS.PathJoin(i.path, checkpointName), protocol.Encode(nil, stored))
}

// Close releases the files.
func (i *Importer) Close() error { return i.log.Close() }
