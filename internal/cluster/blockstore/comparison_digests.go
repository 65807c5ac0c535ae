package blockstore

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/wildgate/tagstore/internal/cluster/protocol"
)

// A block has the rows of all replica sets, so sending them would read the log three times for each set. A comparison therefore first
// asks for a digest of each range that the feed no longer has. The ranges are aligned powers of two, so all sets and peers ask for
// the same ones, and a node reads each once. Rows are sent only where a digest differs or is missing.

const (
	// digestMaxBytes, as the MaxBytes of a comparison, asks for a digest. The reply has it as the sequence of its only commit, and no block.
	// The sixth release sends the first row instead, which counts as a missing digest.
	digestMaxBytes = 1
	// A range may have minDigestPositions, and more if the log would otherwise have over maxDigestRanges.
	minDigestPositions, maxDigestRanges = 4096, 4096
	digestCacheTimeout                  = time.Minute
)

// planDigests sets digestRequest, unless the range needs its rows.
func (c *comparison) planDigests() {
	end := min(c.through, c.trimmed)
	if len(c.peers) == 0 || c.after < c.rowsThrough || c.after >= end {
		return
	}
	maxCount := min(end-c.after, max(minDigestPositions, 2*end/maxDigestRanges))
	count := uint64(1) << min(bits.Len64(maxCount)-1, bits.TrailingZeros64(c.after))
	c.digestRequest = &protocol.SpanRequest{ID: c.id, After: c.after, Through: c.after + count, Partitions: c.partitions, MaxBytes: digestMaxBytes, IsComparison: true}
	c.digests = map[protocol.NodeID]uint64{}
}

func (k *comparer) requestDigests(c *comparison) {
	for _, id := range append(slices.Clone(c.peers), k.env.Address().Node) {
		if _, hasAnswered := c.digests[id]; !hasAnswered {
			k.env.Send(protocol.Address{Node: id, Actor: protocol.ActorReplica}, c.digestRequest)
		}
	}
}

// compareDigest accepts a range once every peer has the node's own digest, or has applied nothing of the range.
func (k *comparer) compareDigest(c *comparison, from protocol.NodeID, reply *protocol.SpanReply) {
	through, digest := c.digestRequest.Through, uint64(0)
	isAbstention := reply.IsLacking && from != k.env.Address().Node
	if isAbstention && len(listPartitions(c.partitions)) > 1 {
		k.splitComparison(c)
		return
	}
	if len(reply.Blocks) == 0 && reply.Commits.Count == 1 {
		digest = reply.Commits.Decode()[0].Attempt.Sequence
	}
	needsRows := digest == 0 && !isAbstention
	for _, other := range c.digests {
		needsRows = needsRows || other != digest && other != 0 && digest != 0
	}
	if c.digests[from] = digest; needsRows {
		k.env.Probe("blockstore.digests_differ")
		c.rowsThrough = through
		*c = c.restartRange(c.partitions)
	} else if len(c.digests) > len(c.peers) {
		k.acceptRange(c, through)
	}
}

// digestRange is (after, through].
type digestRange struct{ after, through uint64 }

// rangeDigests has the sum of the hashes of each partition's rows in a range.
type rangeDigests struct {
	partitions protocol.PartitionSet
	// sums is in the order of partitions.
	sums []uint64
}

func (t *servedTransfer) needsDigest() bool {
	return t.request.IsComparison && t.request.MaxBytes == digestMaxBytes
}

func (t *servedTransfer) getDigestRange() digestRange {
	return digestRange{t.request.After, t.request.Through}
}

// advanceDigest reports whether t is answered. It starts a read only if freeCount allows that, and no other transfer reads the range.
func (s *spanServer) advanceDigest(t *servedTransfer, freeCount int) (isAnswered bool) {
	selected := t.getDigestRange()
	s.digestsUsedAt = s.env.Now()
	if known := s.digests[selected]; isSubset(t.request.Partitions, known.partitions) || s.getApplied(t.request.Partitions) < selected.through {
		s.sendDigest(t, known)
		return true
	}
	if freeCount <= 0 || s.isDigesting[selected] {
		return false
	}
	var partitions protocol.PartitionSet
	for _, g := range s.groups {
		if g.getApplied() >= selected.through {
			partitions = uniteSets(partitions, g.partitions)
		}
	}
	sections, hasher := s.directory.listSections(partitions, selected.after, selected.through), s.view.Map.Hasher
	log, sums := s.log.NewSnapshot(), make([]uint64, hasher.PartitionCount)
	var err error
	if t.isRunning = true; s.digests == nil {
		s.digests, s.isDigesting = map[digestRange]rangeDigests{}, map[digestRange]bool{}
	}
	s.isDigesting[selected] = true
	s.env.RunInBackground(func() {
		for index := 0; index < len(sections) && err == nil; index++ {
			next := sections[index]
			reader := rangeReader{directoryState: next.directoryState, log: log, after: max(selected.after, next.after), through: min(selected.through, next.through)}
			err = reader.sumRowHashes(partitionFilter{hasher, next.partitions}, sums)
		}
	}, func() {
		// After a failure, the request for the rows reports the damage.
		var computed rangeDigests
		if delete(s.isDigesting, selected); err == nil {
			computed.partitions = partitions
			for id := range iteratePartitions(partitions) {
				computed.sums = append(computed.sums, sums[id])
			}
			s.digests[selected] = computed
		}
		s.transfers = slices.DeleteFunc(s.transfers, func(other *servedTransfer) bool { return other == t })
		s.sendDigest(t, computed)
	})
	return false
}

// sendDigest sends a reply without a digest unless known has all partitions of the request.
func (s *spanServer) sendDigest(t *servedTransfer, known rangeDigests) {
	request := t.request
	reply := &protocol.SpanReply{ID: request.ID, After: request.After, Covered: request.Through}
	if isSubset(request.Partitions, known.partitions) {
		var encoded []byte
		for index, id := range listPartitions(known.partitions) {
			if request.Partitions.Contains(id) {
				encoded = binary.LittleEndian.AppendUint64(encoded, known.sums[index])
			}
		}
		reply.Commits = protocol.EncodeCommits(protocol.Commit{Attempt: protocol.AttemptID{Sequence: xxhash.Sum64(encoded)>>2 | 1}, Position: request.Through})
	}
	s.env.Send(t.from, reply)
}

// sumRowHashes adds to sums, for each partition of filter, the hashes of the parts of rows that it stores.
func (r *rangeReader) sumRowHashes(filter partitionFilter, sums []uint64) (err error) {
	var hasher rowHasher
	var hashed peerBlock
	var counted []protocol.PartitionID
	visitError := r.visitRuns(func(block *loadedBlock, timestamp int64, rows []committedRow) bool {
		if err = filter.hasher.DeriveTags(block.encoded, &block.Columns); err != nil {
			return false
		}
		hashed.Columns, hashed.encoded = block.Columns, block.encoded
		hashed.items.Reset()
		for _, committed := range rows {
			if committed.position <= r.after || committed.position > r.through {
				continue
			}
			part := peerRow{block: &hashed, row: &block.Rows[committed.index]}
			part.Commit = protocol.Commit{Attempt: protocol.AttemptID{Lease: protocol.LeaseID(block.Lease), Sequence: part.row.Sequence}, Position: committed.position, Timestamp: timestamp}
			var row comparedRow
			if row, err = hasher.hashRow(part); err != nil {
				return false
			}
			if filter.selectsKey(part.row) {
				sums[filter.hasher.GetPartition(protocol.Fingerprint(part.row.Key))] += hashCommit(part.Commit, row.key, 0)
			}
			events := block.GetEvents(part.row)
			if len(events) == 0 {
				continue
			}
			counted = append(counted[:0], protocol.PartitionID(part.row.Home))
			for _, tag := range block.Tags[events[0].FirstTag:events[len(events)-1].TagEnd] {
				counted = append(counted, filter.hasher.GetPartition(protocol.Fingerprint(tag)))
			}
			slices.Sort(counted)
			eventsHash := hashCommit(part.Commit, row.events, row.payloads)
			for _, id := range slices.Compact(counted) {
				if filter.partitions.Contains(id) {
					sums[id] += eventsHash
				}
			}
		}
		return true
	})
	return cmp.Or(visitError, err)
}

func hashCommit(commit protocol.Commit, firstPart, secondPart uint64) uint64 {
	var encoded [48]byte
	for index, field := range [...]uint64{uint64(commit.Attempt.Lease), commit.Attempt.Sequence, commit.Position, uint64(commit.Timestamp), firstPart, secondPart} {
		binary.LittleEndian.PutUint64(encoded[8*index:], field)
	}
	return xxhash.Sum64(encoded[:])
}
