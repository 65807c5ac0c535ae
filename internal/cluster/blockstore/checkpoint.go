package blockstore

import (
	"slices"
	"time"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

const (
	checkpointName = "checkpoint"
	// A start replays checkpointBytesPerCore in about 30 ms.
	checkpointBytesPerCore = 8 << 20
	// contentHashVersion is the first cluster version whose checkpoints have a field for recordlog.SegmentSize.ContentHash.
	contentHashVersion protocol.ClusterVersion = 7
	// hashSignBit is the bit of that hash which an earlier version does not store.
	hashSignBit = 1 << 63
)

// checkpoint bounds the log that a restart replays. It is derived data: without one, the whole log is replayed.
type checkpoint struct {
	// replayFrom is at or below every block that may still commit, and every span that follows chains.
	replayFrom uint64
	// logEnd is above every address that the checkpoint refers to.
	logEnd   uint64
	chains   []chain
	history  historyPoint
	sizes    partitionSizes
	lineage  []logMark
	erasures erasureState
	// segments lists the files below logEnd, and suspects the ranges that no audit has cleared.
	segments []recordlog.SegmentSize
	suspects []recordlog.AddressRange
	// missingBases lists the lost segments, whose files may still return.
	missingBases []uint64
	// searchFrom, scrubCursor, reclaiming and uncertainRanges are the state of their stages.
	searchFrom, scrubCursor uint64
	reclaiming              reclaimProgress
	uncertainRanges         []recordlog.AddressRange

	// encoded is the content of the file, once it is written or read.
	encoded []byte
}

// Code implements protocol.Codable.
func (k *checkpoint) Code(c *protocol.Codec) {
	c.CodeVersion()
	c.Uvarint(&k.replayFrom)
	c.Uvarint(&k.logEnd)
	protocol.CodeSlice(c, &k.chains, (*chain).Code)
	k.history.Code(c)
	k.sizes.Code(c)
	k.erasures.Code(c)
	protocol.CodeSlice(c, &k.lineage, (*logMark).Code)
	protocol.CodeSlice(c, &k.segments, codeSegmentSize)
	protocol.CodeSlice(c, &k.suspects, codeAddressRange)
	protocol.CodeSlice(c, &k.missingBases, func(base *uint64, c *protocol.Codec) { c.Uvarint(base) })
	for _, address := range []*uint64{&k.searchFrom, &k.scrubCursor, &k.reclaiming.sweptEnd, &k.reclaiming.inspectionEnd, &k.reclaiming.purgedEnd} {
		c.Uvarint(address)
	}
	protocol.CodeSlice(c, &k.uncertainRanges, codeAddressRange)
}

// codeSegmentSize stores the hash as a negative LossCount below contentHashVersion. The sixth release only tests whether that is positive.
func codeSegmentSize(size *recordlog.SegmentSize, c *protocol.Codec) {
	c.Uvarint(&size.Base)
	c.Varint(&size.FileBytes)
	c.Varint(&size.NonzeroEnd)
	lossCount := size.LossCount
	if c.GetVersion() < contentHashVersion && lossCount == 0 && size.ContentHash != 0 {
		lossCount = int64(size.ContentHash | hashSignBit)
	}
	if c.Varint(&lossCount); c.IsDecoding() && lossCount < 0 {
		size.ContentHash = uint64(lossCount)
	} else if c.IsDecoding() {
		size.LossCount = lossCount
	}
	if c.Uvarint(&size.Generation); c.GetVersion() >= contentHashVersion {
		c.Uvarint(&size.ContentHash)
	}
}

func codeAddressRange(addresses *recordlog.AddressRange, c *protocol.Codec) {
	c.Uvarint(&addresses.Start)
	c.Uvarint(&addresses.End)
}

// checkpointer writes a checkpoint after checkpointBytesPerCore or a segment's worth of log, and on request.
type checkpointer struct {
	*node
	prepared  *preparedTable
	directory *directory
	// addState adds that of the later stages.
	addState func(*checkpoint)

	// next waits until the log is durable up to its logEnd. durable is immutable.
	next, durable *checkpoint
	// isNextRequested is set if next answers a request.
	isNextRequested, isWriting bool
	retryAt                    time.Duration
}

// isOutdated reports whether a checkpoint was requested after the durable one was taken.
func (k *checkpointer) isOutdated() bool { return k.isCheckpointRequested || k.isNextRequested }

// prepareEdit reports whether the durable checkpoint is from this process, and otherwise requests one.
// An earlier one would take the edit of a reverted segment for a rewrite of the file that it lists.
func (k *checkpointer) prepareEdit() (isReady bool) {
	if isReady = k.durable.logEnd >= k.log.GetStartAddress(); !isReady && !k.isOutdated() {
		k.isCheckpointRequested = true
		k.env.ScheduleFlush(k.env.Now())
	}
	return isReady
}

// advanceCheckpoint takes none while a span is open, because that may refer to blocks that have left the prepared table.
func (k *checkpointer) advanceCheckpoint(isSpanClosed bool) {
	// Refused appends extend the log without any span. The addresses that a start has skipped count only with one.
	previousEnd := k.durable.logEnd
	if !isSpanClosed {
		previousEnd = max(previousEnd, k.log.GetStartAddress())
	}
	isDue := k.isCheckpointRequested || k.log.GetEnd() >= previousEnd+uint64(min(k.config.SegmentBytes, k.config.CoreCount*checkpointBytesPerCore))
	if isDue && k.next == nil && len(k.directory.unlogged) == 0 && k.env.Now() >= k.retryAt {
		k.next = &checkpoint{
			replayFrom: k.prepared.getFirstAddress(), logEnd: k.log.GetEnd(), chains: k.directory.listChains(), history: k.history.point, lineage: k.directory.lineage.listMarks(),
			sizes: slices.Clone(k.sizeCounter.sizes),
		}
		k.isNextRequested, k.isCheckpointRequested = k.isCheckpointRequested, false
	}
	if k.next == nil || k.isWriting || k.log.GetDurableEnd() < k.next.logEnd {
		return
	}
	var err error
	next, path, version := k.next, k.getPath(checkpointName), k.view.Map.GetClusterVersion()
	// A loss must be either in the sizes or among the suspects, so both are listed now.
	next.segments, k.isWriting = k.log.ListSegmentSizes(), true
	k.addState(next)
	k.env.RunInBackground(func() {
		next.encoded = protocol.EncodeAt(nil, version, next)
		err = recordlog.WriteCheckpoint(k.config.FS, path, next.encoded)
	}, func() {
		if k.next, k.isWriting, k.isNextRequested = nil, false, false; err == nil {
			k.durable = next
			return
		}
		k.isCheckpointRequested, k.retryAt = true, k.env.Now()+writeRetryDelay
		k.reportWriteFailure(err)
	})
}
