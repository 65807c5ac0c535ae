# Columnar epochs: the first slice

## Problem

At 51206d2 a purchase took about 60 µs of server time on 3 nodes, and 100 on 24 storage nodes. The time went to index entries, objects per append and frames,
and each replica parsed, hashed and compressed each record again. No local change had saved over 12%. Before all of the store moves to a new write path,
one slice of it had to show 1.5 times, with a target of 2.

The slice was built with `-tags columnar`, until it became the only path. It has real gRPC, TLS, sequencer, feed, fsync, checksums, index flushes and merges, the follower, and the benchmark's check of the whole log.
[The lane](columnar-lane.md) and [the index](entry-index.md) have their own entries. This one covers the block, the storage machine and the measurements.

## Design

| Question | Choice | Rejected, by argument |
|---|---|---|
| Unit | One *block* per epoch and per distinct set of hosted partitions (`internal/storage/format`). A node logs it as received | One per replica set: a node in several sets would get a payload twice |
| Columns | Rows, events and tag fingerprints, as varints and arrays | A fixed-width entry per tag, with its other tags: quadratic for 24 tags |
| Lookups | Their own columns of the request | Entries that double as lookups: those go to one replica, are shared, and are not logged |
| Payload | Opaque items in chunks of 4 KB, each compressed and checksummed alone. Home rows have their own chunks, which a read of the log ships unchanged | |
| Erasure | An item is addressed by its ordinal, and no checksum of the columns covers a chunk | Byte offsets, which a rewrite changes |
| Reads without tags, copies, replay | A *span* lists the committed rows of a range, in about 2 bytes each. Memory holds one entry per 1,024 spans | Postings per record and home |
| Progress | Partitions apply in lockstep, in [groups](partition-groups.md) | A position per partition |
| A missing block, a trimmed feed, an empty disk | One mechanism: spans from one peer of each replica set. Parts from peers with other partitions are merged into new blocks | |
| A lagging or damaged index | Rebuilt from the node's own log, in the background | |
| Log | `recordlog`, without its compression | |

## Measurements

    scripts/measure.py tls onsale --style limit --rate RATE --duration DURATION
    scripts/measure.py --extra-storage-nodes 21 '--serve-flags=--memory 1GiB' separate-roles onsale --style limit --rate RATE --duration DURATION

One otherwise idle AMD EPYC virtual machine with 32 threads and one disk also runs the 16 client processes. *24 nodes* means 24 storage nodes, 8 gateways and 3 voters, with two threads each.
The two commits alternate. A range covers three runs, and a single figure is one. No run had a wrong answer.

| | Arrivals/s, length | 51206d2: µs | p99, ms | Slice: µs | p99, ms | Gain |
|---|---|--:|--:|--:|--:|--:|
| 3 nodes, 791737a3 | 310,000, 30 s | 58.0–58.9 | 92, 293, 1,491 † | 30.2–31.9 | 26, 107, 1,409 † | 1.9 |
| | 450,000, 8 s | | | 25.9 | 46 | |
| | 500,000 and 550,000, 8 s | | | 24.1, 23.0 | 113, 279 | |
| | 310,000, 10 s, `totals` | | | 32.6 | 38 | |
| 3 nodes, 92c12072 | 250,000, 8 s | 59.9–61.1 | 24–44 | 32.7–33.4 | 20–25 | 1.8 |
| | 400,000, 8 s | | | 27.4–27.8 | 30–32 | |
| 24 nodes, 92c12072 | 200,000, 8 s | 90.9–99.5 | 76–338 | 60.8–62.6 | 39 | 1.6 |
| | 330,000, 8 s | | | 47.6–47.8 | 52–62 | |
| 24 nodes, 791737a3 | 200,000, 25 s | 99.5–102.1 | 129–188 | | | |
| | 330,000, 25 s | | | 48.8–51.5 | **1,630, and twice †** | |
| | 250,000, 10 s, `totals` | | | 56.9 | 54 | |

† Calls stayed unanswered: on 3 nodes 90,000 and 52,000, both in the first round, and on 24 nodes 531,000 and 571,000.

At equal rates the slice passes the gate of 1.5, and misses 2. Each near its own saturation, it takes half the time: 58 against 23 to 26 µs, and 102 against 50.
It misses 20 µs. **On 24 nodes it does not hold 330,000/s for 25 s, and the cause is not known.** That run writes 500 MB/s to the one disk, and occupies 24 of the 32 threads.
On another machine, 6 storage nodes answered all of 110,000/s for 28 s, which is more per node on average. That points to a shared resource, or to the hot show's replica set.
No run is long enough for large merges, or for an index beyond the memory.

### Where the payload lives

24 nodes at 92c12072. Reads are rows of `bench breadth --events 200000`, one run each.

| | 51206d2 | Copies | One replica set |
|---|--:|--:|--:|
| Server µs at 200,000/s | 91–100 | 61–63 | 59–62 |
| Disk bytes per purchase, after 8 s | 1,502–1,546 | 1,384–1,387 | 990–1,000 |
| Network bytes | 2,390–2,474 | 1,725 | 1,337 |
| Reads of a tag with 10 events, per second | 46,700 | 41,800 | 4,000 |
| Replay of the log, million events/s | 2.3 | 1.9 | 2.1 |
| Replay of one tag | 1.8 | 1.1; 1.6 at 791737a3 | 1.1 |

Copies stay. One set saves 28% of the disk but hardly any time, and a tag's read then depends on other sets. Each of its events costs a request to its home, which
decodes a span and a block; an index of positions would lower that. After 25 s, with more of the index flushed, copies take 1,610 bytes, against 1,700 at 51206d2.

### Each change by itself

The first complete slice gained only 1.5 and 1.3 times (40 and 75 µs). The guess had been that rows would still dominate. Frames, syncs and wakeups did.
Except in the first row, these are pairs of simultaneous runs on a heavily loaded machine, mostly at low rates, which magnify fixed costs.

| Change | Server µs | |
|---|---|---|
| One lane per node instead of three, 3 nodes, 250,000/s | 40 to 33 | Kept |
| A write waits for half of the lanes or 8 ms, not a quarter or 3 ms; 24 nodes, 50,000/s | Storage 65 to 53 | Kept |
| Raw system calls on sockets; 24 nodes, 20,000/s | 210 to 188; nothing on 3 nodes | Kept. The runtime's monitor thread had made 46% of the context switches |
| A pause after a busy feed frame; 3 nodes, 60,000/s | 77 to 71, and 56 to 52; nothing in two pairs at 100,000/s | Kept |
| A tag's scan ends at the first later timestamp | The last event of a huge tag: 5,100 to 121,000 reads/s | Kept |
| At least 5 ms between the epochs of a busy lane; 3 nodes, 60,000/s | 76 to 49 | Not kept: 256 callers that wait for their answers fell from 64,000 to 34,000/s. It needs a reliable test for such callers |
| No read after each write, which detects a truncated segment; 24 nodes, 20,000/s | Storage 151 to 136 | Not kept: it is a promise |
| Epochs of all gateways aligned by the wall clock | 90 to 98 | Not kept |

### Roofline

The two rates of 92c12072 give a line. On 3 nodes it is 3.6 cores plus 18 µs per purchase, and on 24 nodes 7.1 cores plus 26 µs.
The floors are estimates, from 0.55 ns per byte for TLS and the socket at each end, 1.2 ns per compressed byte, 160 ns per index entry and 250 ns per lookup.

| 24 nodes | µs at 330,000/s | Fixed cores | µs per further purchase | Floor | The largest parts |
|---|--:|--:|--:|--:|---|
| Gateways | 15.8 | 2.1 | 9 | 3.2 | Sockets and TLS; decoding; blocks; the follower's pages |
| Storage | 27.3 | 3.7 | 16 | 3.6 | Sockets and TLS; writes, at about 200 µs each; lookups; applies; flushes |
| Voters | 4.7 | 1.1 | 1.3 | 0.7 | Raft's frames and syncs; feed polls |

On 3 nodes the storage machine's one goroutine is the busiest loop, and three quarters of its work is the index. It is the likely limit near 525,000/s.

## Tests

`blockstore` runs three stores on simulated disks against a model, with lost messages, power losses inside writes, old and empty disks, a full disk and flipped bits.
It found that a read up to the next block boundary fails in a compacted segment. Three of seven mutants survived at first, and now have direct tests.
The lane's model test found that a node with overlapping replica sets could not fetch a block from any single peer.
With real processes, a node that was killed under load for 4 s was current again after 1.9 s (3 nodes, 60,000/s) and 3.0 s (5 nodes, 30,000/s), and no call failed.
