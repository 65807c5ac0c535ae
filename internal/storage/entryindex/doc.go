// Package entryindex maps the idempotency keys and the tags of a node's partitions to positions, totals
// and locations in the log. It has no write-ahead log: after a restart, the caller applies again all
// that follows GetFlushedPosition.
//
// Each partition is a shard with files of its own. Entries go to its memtable, and from there to immutable
// sorted runs. A constant number of routing tables say which runs hold a name, so an absent one costs the
// same in a store of any size. journal/entry-index.md has the reasons and the measurements.
//
// An Index has a single owner and starts no goroutines. Disk writes happen in a Job, and reads in a Reader, which
// the owner starts, runs on any goroutine, and finishes. The same calls always give the same files and results.
//
// # Entries
//
// Names are keyed 128-bit fingerprints. A posting has one event's position, timestamp, quantity and address in the log. A term,
// a tag with a type, names a list of postings in position order.
//
//   - Key, with position and digest. Made for: each row whose key belongs to the partition. Serves: idempotency.
//   - Posting, with the event's other tags. Made for: each tag that belongs to the partition. Serves: items with tags.
//   - Posting under the partition's reserved tag. Made for: each event whose home is the partition. Serves: totals without
//     tags, and reads by type.
//   - Tag list. Made for: each event with more than 4 tags, once per node. Its postings hold a 64-bit signature instead of the
//     other tags. Serves: items with several tags.
//   - Saved total. Made for: a repeated total that would take 4 reads. Serves: that total, after an eviction or a restart.
//
// The cost of each lookup:
//
//   - Absent key or tag; two tags that never occur together, if the first is rare: at most three pages, in a store of any size.
//   - Total of one tag: nothing if it is cached. Otherwise one block per type, in each run that has the tag.
//   - Total without tags: the same for each home. A run without the types costs nothing.
//   - Item with several tags: the postings of the first, and a tag list for each candidate with more than 4 tags.
//   - Read, in either direction: one block per type and run, then the postings, and one chunk of the log per event, of which
//     only that event is decoded.
//
// A read of everything, and one by type of at most 1,024 positions, needs no index: it follows the log's spans, and ships their
// chunks unchanged.
//
// # Bounds of the work
//
// No query and no amount of data makes a call of the owner long. A lookup takes up to three stages (reader.go):
//
//   - The owner answers absent names, and totals that need no file, until the reader has followed 4,096 links and 8 for each total.
//   - Reader.RunShort continues on any goroutine, on a snapshot of the files and of the tag's chains in the memtables, for about a
//     millisecond.
//   - Reader.Run does the rest. A scan, and a total with a tag, end after about Config.MaxScanPostings with a partial result.
//
// A chain of over 128 postings is listed by type once, for all queries of its tag (posting_lists.go). The lists take about 12 bytes
// per posting. They count toward the next flush, but not toward a backlog.
//
// # Runs and routing tables
//
// New entries go to a memtable. When all memtables exceed their budget, the largest is written as an immutable sorted run with
// a routing table, which maps 36 bits of each name, and 8 bits of each other tag, to its runs. Routes are a tenth of the bytes,
// so they are merged often enough to keep three tables per partition. The owner bounds a restart with RequestOldestFlush.
//
// From 16 to 31 runs of one level start a merge, of at most 1 GiB. While a node gets more than 2,000 entries per second and
// core, it waits for four times as many, unless they average less than 64 KiB.
// Each node has its own thresholds, so replicas flush and merge at different times. On
// up to 12 cores, a merge pauses for 6 ms divided by the core count after each 256 KiB, unless its partition has a backlog.
//
// # Files
//
// Each partition has a directory, and the tag lists have tags/. The files of the positions (after, through] are
// AFTER-THROUGH.run and AFTER-THROUGH.map, in hexadecimal. A file is written as NAME.tmp, synced and renamed, and only then are
// a merge's inputs removed. There is no manifest and no write-ahead log: a start applies the log again from the last run on.
//
//   - Any (file.go): units, then metadata and a footer with the cluster, partition, positions and version. Each unit ends with
//     a CRC-32C that is seeded with the file's identity and the unit's offset.
//   - Run (run.go, posting.go): blocks of 2 KiB, and directory pages. Each part of a long term starts with the total from there
//     on.
//   - Routing table (routing.go): pages of 2 KiB with bit-packed routes.
//
// At most Config.MaxOpenFiles are open (descriptor_cache.go). A read of another one closes the least recently used.
//
// Lookups and merges verify each unit before they use it, and the scrub verifies all files. The decoders trust a unit that has
// passed its checksum. A gap between runs is damage. An intact file of a newer version is an error that names the version.
//
// # Memory
//
// The index has 42% of the node's memory beyond 128 MiB, which is 810 MiB by default. It maps no file.
//
//   - Memtables: a third, at most 256 MiB, and at most 16 MiB each. At 1.5 times that, the node refuses appends.
//   - Cached totals: up to 48 MiB, or a sixteenth. Each flush advances those of one tag and at most one type, so they never
//     read a run.
//   - The files' metadata, about 0.2% of their size: up to a quarter. Beyond that, the largest files keep only a hundredth of
//     theirs, and a lookup in one reads the rest and caches no page (sparse_metadata.go).
//   - Verified pages: the rest.
//
// # Limits
//
//   - An item with a tag and no types costs, in each run, one search per type that occurs with the tag.
//   - The first total of two common tags visits all postings of the rarer.
//   - The lookups of one request read their files in turn. An index beyond the kernel's page cache has not been measured.
//   - The tag lists of a partition that has moved away stay on the disk.
package entryindex
