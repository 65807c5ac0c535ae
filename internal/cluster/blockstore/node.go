package blockstore

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
	"github.com/wildgate/tagstore/internal/runtime/machine"
	"github.com/wildgate/tagstore/internal/storage/format"
	"github.com/wildgate/tagstore/internal/storage/recordlog"
)

var errPartitionsChanged = errors.New("the map has changed the partitions of this node, and the columnar store cannot move partitions")

// Config locates and sizes a store. A zero size selects its default.
type Config struct {
	FS vfs.FS
	// Directory belongs to the store alone. New creates it.
	Directory string
	// A third of MemoryBytes holds the log's tail, and the rest belongs to the index.
	MemoryBytes int64
	// CacheableLogBytes bounds the part of the log that is written through the page cache for the sake of its reads.
	CacheableLogBytes int64
	// SegmentBytes is the size of one log file, and the distance between two checkpoints.
	SegmentBytes int
	// CoreCount sizes the groups of writes.
	CoreCount int
	// pageSpanCount spans are listed in one page of the directory, so that memory holds only an entry for each page.
	pageSpanCount int
}

func (c *Config) applyDefaults() {
	c.MemoryBytes = cmp.Or(c.MemoryBytes, 1<<30)
	c.SegmentBytes = cmp.Or(c.SegmentBytes, 64<<20)
	c.CoreCount = cmp.Or(c.CoreCount, 8)
	c.pageSpanCount = cmp.Or(c.pageSpanCount, 1024)
}

// The kinds of log entries. The values are stored.
const (
	kindBlock recordlog.Kind = iota + 1
	kindSpan
	kindDirectoryPage
)

// logExtent locates a log entry by its address and the length of its payload.
type logExtent struct {
	address uint64
	length  uint32
}

// Code implements protocol.Codable.
func (e *logExtent) Code(c *protocol.Codec) {
	c.Uvarint(&e.address)
	protocol.CodeUint(c, &e.length)
}

func (e logExtent) getEnd() uint64 { return e.address + recordlog.HeaderBytes + uint64(e.length) }

func (e logExtent) readPayload(log *recordlog.Reader) ([]byte, error) {
	return log.ReadEntry(e.address, int(e.length))
}

// node is what all stages share. view and log are nil until the first View.
type node struct {
	env       machine.Environment
	config    Config
	hasFailed bool
	view      *protocol.View
	log       *recordlog.Log
	// hosted never changes after the first View.
	hosted   protocol.PartitionSet
	hostsAll bool
}

func (n *node) setHosted(hosted protocol.PartitionSet) {
	n.hosted = hosted
	n.hostsAll = len(n.listHosted()) == len(n.view.Map.Partitions)
}

func (n *node) listHosted() (partitions []protocol.PartitionID) {
	for id := range protocol.PartitionID(len(n.view.Map.Partitions)) {
		if n.hosted.Contains(id) {
			partitions = append(partitions, id)
		}
	}
	return partitions
}

// hostsName reports whether the node hosts the partition of a tag or key.
func (n *node) hostsName(name format.Fingerprint) bool {
	return n.hostsAll || n.hosted.Contains(n.view.Map.Hasher.GetPartition(protocol.Fingerprint(name)))
}

// isSubset reports whether superset contains every partition of subset.
func isSubset(subset, superset protocol.PartitionSet) bool {
	for index, word := range subset {
		if word != 0 && (index >= len(superset) || word&^superset[index] != 0) {
			return false
		}
	}
	return true
}

func (n *node) appendEntry(kind recordlog.Kind, payload []byte) logExtent {
	return logExtent{n.log.Append(kind, nil, payload), uint32(len(payload))}
}

func (n *node) failNode(err error) {
	if !n.hasFailed {
		n.hasFailed = true
		n.env.Fail(fmt.Errorf("storage in %s: %w", n.config.Directory, err))
	}
}

// newRequestID returns a non-zero ID that no earlier process start has used.
func (n *node) newRequestID() uint64 { return n.env.Random().Uint64() | 1 }

// isDue reports whether *deadline has passed, and if so moves it interval ahead.
func (n *node) isDue(deadline *time.Duration, interval time.Duration) bool {
	if n.env.Now() < *deadline {
		return false
	}
	*deadline = n.env.Now() + interval
	return true
}

// getStartPosition returns the head at the registration of this process start.
func (n *node) getStartPosition() uint64 {
	return n.view.Map.FindNode(n.env.Address().Node).StartPosition
}

// getPath returns a path in the directory of the cluster, whose name also holds the version of the log's entries.
func (n *node) getPath(name string) string {
	return n.config.FS.PathJoin(n.config.Directory, fmt.Sprintf("blocks-%016x-v1", n.view.Map.ClusterID), name)
}
