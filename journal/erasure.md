# Erasure

## Problem

A customer's data must leave every disk, while totals, conditions and keys stay. An event has a copy on the partition of each of its tags, and its result one on the
partition of its key. Only the erased tag's partition can find it by that tag, and a key's row has no tags at all. Attempts that never committed have copies that no index lists.
Clients cache folds of the data for as long as they run.

## Options

None of the rejected ones was built.

| Question | Choice | Rejected |
|---|---|---|
| What erases | A *tombstone* per event: an ordinary event that names a position. The gateway reads the matches and appends them | **A key per customer that is destroyed:** an event has several tags, a query may name types, and ciphertext does not compress. **One entry with the query:** atomic, but each node must keep every query until it has learned the positions from other partitions, and cannot mask a key's row before that. **A list in the sequencer:** it holds no history |
| Atomic or resumable | Each append of 1,024 tombstones is atomic. A repeated call skips erased events, so no node holds the state of a job | A job in the cluster map, which needs an owner and its failover |
| Events that commit meanwhile | Further passes, until one finds nothing. The result names the head of the last | A condition on the last append, which starves on a hot tag or stops its sale |
| Who stores a tombstone | Every partition | Only those with a copy: a read does not reveal the key's partition, or the tags of the append's other events |
| How a node finds its copies | By position, in its spans | An index of positions |
| Totals and conditions | A tombstone is indexed under *derived* fingerprints of the erased event's type and tags, which no string has. The sequencer's window and the index did not change | The real tags: totals would change. Worse, a writer that uses the position of its last event as `after` would conflict for ever with an event that its read does not return |
| Subscribers and `Decide` | `includesErasures` adds the derived item of each item, to reads and conditions. A conflict still names a committed event that the query matches | One guard for all erasures: half as many guards, but each erasure cuts every chain, and a long fold that reloads more slowly than erasures arrive never commits |
| "At once" | Each reply passes a mask of the positions whose bytes the log may still have | Delaying reads until the rewrite |
| The erased mark | The complement of the event's checksum | A flag byte, with which an event without data grows |
| Rewriting a block | At its address and length, so spans and index stay. If a chunk grows, the spans of that block are logged again | Slack in every chunk, which no bound makes sufficient. Keeping the literals that other items refer to, which shows what the erased event shared with them |
| Attempts that never committed | Each erasure purges all of them, from a watermark on | An index of their tags, which misses a refused result on a key's partition |
| An erasure without matches | It raises `PurgeVersion` in the cluster map, which also reaches a node that was down | A tombstone for no event, which every client would have to understand. Purging the active segment of each quiet node, which seals a tiny segment after every conflict |
| A retry after a restore | The row lists its erased events, and the digest omits their data | Accepting any events of equal count, as at first. The source's digest in the backup, which needs the source's secret there and then confirms guesses |
| A read that names its head | It takes a fresh head too, unless its page is [empty](decide-latency-with-round-trips.md#stages-in-virtual-time) | The lane's known head, as at first: a lagging replica returned erased data |

## What is easy to get wrong

- The executor compares versions by their event counts. A state before and after an erasure had equal counts, so a note or a narrow item would have carried the old one past the tombstone. Tombstones now count.
- A first load reads erased events and then their tombstones. Without the head of that read (`erasedThrough`), each tombstone would restart it.
- A lock's grant claims that its item has not changed. A tombstone has other names, so it counts as a change of every lock.
- The command hash is unkeyed, and would confirm a guess. It goes with the result.
- A merge of copies took the longest header. After an erasure that can be a key's row with its result, instead of the whole header with the key.
- The comparison of old replicas hashed payloads, so an erased row made an intact node divergent.
- The index may point into a block that a repair has superseded. The mask therefore lasts until the purge, not until the rewrite.
- A repair must come from a peer that has applied the tombstone. One that began earlier repeats the erasure of its range.
- An imported tombstone would erase another event if the import shifted positions.
- An older file of one segment passes every checksum, and served erased data for good. The checkpoint now lists each file's generation.
- That old file may also lack the tombstone. The checkpoint lists the ranges whose tombstones are unread, and the node serves no event until it has read them.
- A node without partitions polls no feed. Its history stayed unconfirmed, so its log search never ended and held back every purge.
- Released versions accepted the type of a tombstone. An event is one only with the quantity 0 and its data.
- A decider whose state a tombstone had discarded kept its watches, which then delivered events twice.
- A purge leaves removed copies of committed rows. A span reply with both blocks took the removed one, and silently omitted the append. The simulator found it.

## Measurements

Three nodes on one 32-core machine whose load average was 75 to 140 from other work, so only runs at the same time are comparable.
`scripts/measure.py erasure onsale --rate 20000 --duration 20s --processes 4` erases 1,000 customers of a first sale during a second. The control ran beside it, and only requested the reports.

| Rate | Hot purchases in ms, p50/p99/p99.9 | Control | Server µs per commit | Control | Latency limits, in both |
|---|---|---|---|---|---|
| 20,000/s | 13/43/72 | 13/48/80 | 102 | 100 | Kept |
| 20,000/s | 14/52/154 | 14/56/159 | 99 | 98 | Missed |
| 10,000/s | 19/70/144 | 19/75/166 | 146 | 145 | Missed |

A call took about 50 ms, and the bytes were gone 2 to 4 s after the sale's check. An earlier run without a control missed the limits too. **The limits on an otherwise idle machine, and higher rates, are not measured.**

One erasure of 1,000,000 events took 8.4 s, its report 0.6 s, and the rewrites a further 12.5 s.
`includesErasures` raised the server's time per commit in the `decide` style from 61.0 to 61.6 µs in one pair of runs, and from 107 to 116 µs in another. The `totals` style does not use it.

## Limits

- No index lists all tombstones, so the start after an older segment file has returned reads the whole log.
- A node behind its start serves copies if no peer can supply it either. The receiver applies the tombstones later.
- The first purge after a long load reads that part of the log once, so its cost follows the appends since the previous purge.
- A node that fetches a missing block of the last seconds may get it from a peer that is behind. It then applies the tombstone itself. Refusing that fetch could deadlock three restarting replicas.
- The keys that imports of data format 5 or earlier derived are [hashes of the data](import-keys.md).
- The unit of a rewrite is a segment. 1,000 customers spread over years cost up to 64 MiB per event and node.

## In the simulator

A third of the seeds append and erase personal data under all faults. The disks are searched twice: when no erasure is pending, and after a purge. One search after
the purge would hide bytes that an old disk or a repair has brought back. The first 100 seeds found that a relay could not decode a purge, so an erasure
without matches failed through a relayed gateway. 1,200 seeds then passed. Seeds detect each of the four mutants of erasure, the unmasked copy after about 50.

One of 3,000 further seeds found a leak. A torn write had lost the header of its first frame, so its other sectors lay behind the last frame and had no address.
The purge saw neither garbage nor damage, and kept the file. Non-zero bytes there now count as damage (`TestRewriteRemovesATornWriteThatHasLostItsFrameHeader`).
