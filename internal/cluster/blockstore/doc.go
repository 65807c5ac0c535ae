// Package blockstore is the state machine of a storage node. It logs
// blocks as it receives them, applies the commit feed to them, and answers lookups and reads.
//
// One machine serves all the partitions that the node hosts. They share one log of
// blocks, each with the rows that one epoch of a lane has for this node. Each partition has its own index. A span in the log
// lists the committed rows of a range of positions.
//
// # Groups
//
// Partitions apply the commit feed in lockstep, as a group with one applied position and one poll. A node normally has one
// group.
//
// The groups change on these occasions:
//
//   - New group: partitions arrive, and start at position 0. A start forms one group for each position that its partitions have
//     reached.
//   - Split: some partitions change their role (learner, replica, outgoing); a committed block covers only some; or the group
//     has not advanced for 250 ms, and no peer supplies some.
//   - Merge: two groups with the same role have caught up and are 250 ms old. One applies exactly up to the position of the
//     other.
//
// The consecutive spans of one set of partitions are a chain. A read without tags merges the chains that cover it, so after
// moves it costs more (journal/group-reads.md). A block stays prepared until every group that may have acknowledged it has
// applied its fence.
//
// A write waits for the blocks of half of the active lanes, but at most 4 ms divided by the core count after the previous one.
// An idle node wakes only for its feed and its progress reports.
//
// # Files
//
//	replica/DIVERGED                       present once the node has stopped for divergent history
//	replica/blocks-<cluster ID>-v1/
//	    log/<address>.frames               a segment of 8 to 64 MiB, by `memory`, as it was written
//	    log/<address>.<n>-<hash>.compact   that segment after n rewrites; the highest n is used
//	    log/<address>.<n>-<hash>-<last>.compact   the same, and it supersedes all segments through the address last
//	    checkpoint                         where replay starts, the directory, and the size of each segment
//	    index/                             the index, which the log can rebuild
//	    reserve                            16 MiB for a full disk
//
// A node stops if the directory belongs to another cluster or version, or to a divergent history.
//
// A log entry is checksum(4) length(4) kind(1) payload, little endian. The CRC-32C is seeded with the entry's address and the
// node. Each group of entries is padded to 4 KiB and synced once. It is written with O_DIRECT, unless recent segments are read
// often.
//
// The payload of each kind:
//
//   - 1, block: as received from a lane or a peer (internal/storage/format). With peers, it omits the tag fingerprints that its
//     payloads yield.
//   - 2, span: partitions, a range of positions, the point of the history, the nonce of the start, the durable end of the log,
//     the latest tombstone, and per run of rows the address and ID of their block.
//   - 3, page: the spans of about one segment. The pages and the later spans are the directory.
//   - 4, filler: nothing. It seals the previous segment.
//
// The layouts of the segments:
//
//   - .frames: per 4 KiB, checksum(4) index(4) length(2) bytes, with S2 for padding. A sealed segment ends with the frames'
//     offsets; without them it is scanned.
//   - .compact: an entry that lists the omitted ranges and the end of each 4 KiB, which follow compressed with S2.
//
// An entry keeps its address for ever. A start continues between 128 MiB and 17 GiB, at random, above all known addresses. Each
// index file names the latest durable span by its nonce and address, and is rebuilt unless the log has led through that span. A
// segment that the checkpoint should list, but does not, is ignored. Files from before a rollback therefore locate no other
// events.
//
// A start copies the last segment, and replays the log from the checkpoint, which is written after 8 MiB per core, at most 64.
// It then brings the index up to date on up to four cores. That takes about 524,288 keys and events per core, and at most
// 512 MiB of log or twice the storage's share of memory, whichever is more. A partition's replay ends at the first span that
// it lacks, and at the first damaged block if it has another host. Without a checkpoint, the whole log is replayed.
// Meanwhile PreloadFiles reads the routing tables into the page cache.
//
// # Readiness
//
// A group answers once the sequencer has accepted the node's history, and it durably holds everything committed before the node
// registered or before it was swapped in. Its acknowledgments count from then on, while it is a replica with fewer than 262,144
// unapplied commits, and without a gap: commits that the sequencer has trimmed. A stalled group stops acknowledging after as
// many further rows. Peers get what it has applied in every state. The node is ready when all its partitions are, except
// learners, and all damage that it has found is repaired. An outgoing replica counts, because it may hold one of only two
// copies of an append.
//
//   - A commit's block is missing: it is fetched after 10 ms.
//   - A gap: it is copied. A node whose replicas all have one refuses blocks, so lanes send their lookups elsewhere.
//   - No peer has supplied a partition for 3 s: the status reports it.
//   - A node has not registered since a recover-sequencer: its messages are ignored, since its positions may be those of the
//     lost history.
//   - The feed is silent for 160 ms, or its voter is behind the node: the next running voter is polled. The preferred one is
//     tried again after 4 s.
//   - More than 12 nodes host replicas: each polls one follower instead of the leader, every 0.1 ms per host and at least 20 ms
//     apart. A waiting lookup causes an earlier poll, at most every 0.04 ms per host.
//   - 16 to 64 MiB not yet synced, 262,144 positions behind the feed, 2 million unfenced rows, or index flushes that are late:
//     blocks are refused as overloaded.
//   - Failed flushes have left the memtables at twice their budget: missing blocks are no longer fetched.
//   - A lookup waits 1 s for its position, or would have to wait for a copy: it is answered as unavailable.
//
// # Lookups
//
// The state machine answers what takes no file and little work. The rest runs in the background on a snapshot of the files and
// memtables, so a cold or long lookup delays no acknowledgment. A search that takes over about a millisecond in one of the first two
// queues continues in the third. Totals with tags are declined instead, so that the other checks of their request do not wait.
//
//   - The queue of checks has the keys and totals of appends and counts. From 4 to 32 run at once, by the node's memory.
//   - The short queue has the index's part of a read, and up to 128 events. As many run at once.
//   - The long queue has larger reads, smallest first, and the rest of a long search or total. It uses half of the cores.
//
// A lookup that has waited for 1 s is refused, and the gateway asks another replica. A reply ends after the append that reaches
// 4 MiB, or 16,384 matches of the index. A total of several tags returns a partial result after 2,048 postings, and in the long
// queue after 65,536. One of a single tag does so after 2,048 searches in runs. The gateway continues only while its caller waits.
//
// # Copies
//
// A missing block, a returning or empty node, a learner and a repair all use one request: the appends that some partitions
// store in a range of positions.
//
//   - From whom: one peer of each replica set, in rotation. Peers that have failed, are marked down or are learners come last,
//     and a less loaded one comes first.
//   - What is sent: blocks as they are, if they cover exactly those partitions and no purge is pending, except those that the
//     last 8 pieces have had. Otherwise, and if refused rows are over a quarter of them, the peer builds new ones from the
//     requested rows. Of several sets, only one sends the events of an append. Both ends verify every chunk.
//   - What is stored: the replies of several sets are merged, so an append is logged once for the group. A partition that
//     arrives later stores it again.
//   - How much at a time: from 2 to 16 pieces, by memory, of 256 KiB per core, at most 2 MiB each. Replies that queue for 50 ms
//     halve their number, and then their size. The size is a weight, which also counts what a block takes when it is decoded.
//   - Timeout: 100 ms plus two round trips. A peer whose reply is outstanding is then asked for an empty range, whose answer
//     follows that reply, so a slow link carries no duplicates.
//   - Disk space: a learner pauses unless 192 MiB stay free. Each node reports its spare space and an estimate of each
//     partition's copy, by which the leader chooses learners.
//
// A peer reads one piece of a copy per four cores and 32 MiB of the storage's memory at a time, and serves missing blocks
// beside those. The byte rate of the appends and the higher load of the two ends set the pace.
//
//   - A node is busy for 500 ms after an acknowledgment has waited for 25 ms. Pieces are then 40 ms apart, but the copy
//     advances at least 2.25 times as fast as the head.
//   - It is saturated if the acknowledgments of 250 ms have waited that long on average. The values are then 160 ms and 1.25.
//
// So appends come first, and every copy ends.
//
// # Disk faults
//
// Every fault of the log takes one path. A failed read, the scrub, or a file that has changed its size makes a range of
// addresses suspect. An audit reads all that the directory has there, and the positions of what fails are fetched from peers,
// like any missing ones. The repair appends, and the index stays as it is: a stale address is resolved through the directory.
// Until an audit finds nothing, the node is not ready, and the status names the file and the positions. It answers all that
// does not need them.
//
//   - Torn write: replay skips the entries. Committed ones come back from the feed and the peers.
//   - A flipped bit or a bad sector in the log; a missing, truncated or old segment: repaired as above. The unit is a span,
//     which covers up to 100 ms of commits. The damaged bytes are removed only afterwards.
//   - No peer supplies a range: the node also searches its own log: behind the gaps of its replay, in files that have returned,
//     and behind a damaged page.
//   - The active segment is deleted or replaced: it is restored from the open file before the next acknowledgment, or within a
//     second. If the store's directory is gone too, the node stops.
//   - A damaged, missing or old checkpoint: a running node writes it again.
//   - A damaged or missing index file: the partition answers no lookups until it is rebuilt from the log.
//   - EIO or EBADMSG in the index, or in the checkpoint during a start: the read is repeated for 60 s, and then counts as
//     damage.
//   - Any other failed read or open (EMFILE, ENOMEM, EACCES, ...): not damage. The request is refused, other work is repeated,
//     and the status names the error. A starting node stops.
//   - A write lacks file descriptors or memory: it is repeated.
//   - A failed fsync, or any other failed write of the log: the node stops. Its next start trusts only the device.
//   - Less than 128 MiB free, or ENOSPC or EDQUOT for the log, a flush or the checkpoint: blocks are refused, reads continue on
//     reserved space, and the node resumes when space returns. An erasure continues while 64 MiB stay free.
//
// The scrub reads the device with O_DIRECT: each second up to 8 MiB or 1,024 blocks of the log, and 4 MiB of the index. Under
// load it takes an eighth of that: while the log grows by 8 MiB/s, or 512 KiB/s with up to 2 cores. A pass starts at most every
// 10 s. Each second it also compares the checkpoint and the size of each segment with what was written. Each write reads back
// the end of the previous one, because it would hide a truncation.
//
// A node without peers keeps its damaged files, and uses one that you put back. It indexes a damaged block from its columns,
// which have their own checksum. If that fails, the index records a hole, refuses the lookups that start before its end, and is
// rebuilt once the damage is gone.
//
// # Reclaiming space
//
// Padding, rows that did not commit, superseded spans and the rows of partitions that have left are garbage. A rewrite replaces
// a sealed segment with a file without them, in which all else keeps its address. It keeps what the durable checkpoint refers
// to, needs space for one segment, and survives a crash at any point.
//
//   - The checkpoint has passed a segment. Segments: that one, one per second unless most of it is garbage. Rewritten if: its
//     spans show a quarter of garbage.
//   - A partition has left. Segments: all, one per second, also across restarts. Rewritten if: a quarter is garbage.
//   - A repair has ended. Segments: the damaged one. Rewritten if: it has damage, or a quarter of garbage.
//   - An erasure, and ahead of one while the node is quiet. Segments: those since the last such pass. Rewritten if: it has any
//     garbage.
//   - Such a pass has left small segments, at cluster version 7. Segments: adjacent ones with at most the addresses of a full
//     one, which become one file. Rewritten if: no further one can join, or the first has at most twice the addresses of the others.
//
// The segments that a start has replayed wait until the node has caught up. A rewrite evicts its segment from the log's tail in
// memory, so the work ahead of an erasure leaves those segments until 10 s after the latest read.
package blockstore
