# A node that lost its newest segment served other appends' data

**Found by** independent testers (models), storage and restarts.

**How it showed.** After a node lost its newest segment, or its log and checkpoint, it returned 400 to 2,800 of 40,000 events with the data of
other appends, and reported no problem. Emptied peers then copied those records.

**Cause.** A start chose its first address from the last segment and the checkpoint. Without them it chose the same address as an earlier start,
while flushed index runs still referred to it. An event's checksum says nothing about its position.

**Fix.**

- Each index run (format version 3) stores the end of the highest record that it refers to, and a start continues above all of them. A checkpoint
  at each start would not do, since it can be lost with the log.
- Older runs have no such field, and scanning them at each start would take time in proportion to the store. New addresses therefore start at a multiple
  of 2^48, above those of earlier releases. The multiple depends on the node's ID, so that a peer's segment is not taken for the node's own.
- Each posting holds a 24-bit hash of its event or record. Lookups, fetches, copies and the scrub treat other bytes as damage. Postings from older runs have no hash.

**Tests.** `TestAddressesThatOnlyTheIndexRemembersAreNotReused`, `TestNodesLogAtDistinctAddressesAboveThoseOfEarlierFormats`,
`TestIntactRecordOfAnotherPositionIsNeitherServedNorCopied` and `TestIntactBytesOfAnotherAppendAreDamage`.

**Cost.** In `BenchmarkNode` with 2 million records, the index grew from 112.5 to 147.7 bytes per record, and the CPU time from 3.0 to 3.7 µs per record
(one run each, on a loaded machine). The effect on throughput was not measured. Earlier releases cannot read the new runs.
