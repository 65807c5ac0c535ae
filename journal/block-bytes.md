# Smaller blocks

## Problem

After ten minutes of the on-sale on 24 storage machines, a purchase took 1,838 bytes of disk, against a target of 1,400. The processor time was above its own target, so it could not pay.
A scattered read also decompressed 4 KB for each event.

## Where the bytes were

Bytes per purchase, all replicas. A parser summed the logs of 24 local storage nodes after 12 s at 128,000/s (`totals`, 8 gateways, 86 rows per block).
A purchase has 5.86 copies of its event, 12.5 tag fingerprints, 3 keys and 8.1 rows. That includes the 1% of attempts that are refused.

| Part | Before | After | Change |
|---|--:|--:|---|
| Chunks: events, keys and results | 1,050 | 803 | Deltas: 179 to 147 per copy, on a sample. The rest: no header outside the home, and larger chunks |
| Tag fingerprints | 200 | 0 | Derived from the payload |
| Other columns, of which keys and digests are 72 | 140 | 140 | |
| Spans | 20 | 20 | |
| Frames, and the padding of writes | 57 | 57 | |
| **Log** | **1,467** | **1,020** | |
| Index, from [its benchmark](entry-index.md) | 339 | 339 | |

The first column takes the counts from the second. With the index it comes within 32 bytes of the 1,838. Preallocation and the reserve are 17 MiB per node, or 2 bytes after ten minutes.
**By subtraction that run would now take about 1,390 bytes. It was not repeated.**

## Options

| Option | Bytes | Verdict |
|---|--:|---|
| A delta per item against one earlier item of its chunk, with base64 literals packed | −190 | Chosen. It also lets a reader decode one event alone |
| The lane sends the tag fingerprints last, and a node logs the block without them | −200 | Chosen. Replays, rebuilds and copies hash the names again. An only replica keeps them, so its index can pass a damaged payload |
| Nodes always hash the names | −200, also on the network | Calculated: 0.4 µs more, on the busiest loop. Each replica would decompress large events |
| The key's text only on the home | about −55 | Chosen |
| zstd, or Huffman codes after S2 | | Not built. [zstd](compressed-segments.md#codec-and-block-size) takes four times as long, and scattered reads would lose more |
| One copy of the payload | −28% | [Rejected before](columnar-epochs.md#where-the-payload-lives) |
| No checksum per event | −23 | Not built: it is the only check of the codec itself |
| Predicted row fields; shorter names in the index | −28; −14 | Calculated |

A quarter of the random part of the benchmark's event goes because it is base64. Hexadecimal and decimal values gain as much, and binary ones nothing.

## Cost

Per event with its header, on the logged sample: encoding takes 480 ns against S2's 340, and decoding 260 against 100. One item of a chunk takes no more than that, against 2.2 µs for an S2 chunk.

Alternating runs of 9 s on a machine with a load average of 40 to 120, with the changes of [group reads](group-reads.md). Each figure is one run.

| Nodes, followers | Disk before the index is flushed | Network | Server µs |
|---|---|---|---|
| 24, one | 1,515 to 1,049 | 1,856 to 1,572 | 55.5 to 52.8 |
| 24, twelve | 1,506 to 1,054 | 1,956 to 1,697 | 64.7 to 63.9 |
| 3, one | 1,144 to 937; 1,131 to 917 | 591 to 530; 585 to 529 | 32.2 to 32.7; 29.2 to 20.7 |

The differences in time are within the noise. In the profiles, building blocks takes 1.1 µs more per purchase on 24 nodes. The runs had no TLS, which pays per byte.

## Breadth

Rates against 51206d2, on 3 nodes with 300,000 events, in alternating runs of 1 s per row.

| Row | Before | After |
|---|---|---|
| Read of a rare tag | 0.8 | 1.12, 1.18, 1.23 |
| **Read of 1,024 items** | 0.5 | 0.70, 0.85, 0.89, 0.94, 1.00 |
| Read of two common tags | 0.6 to 0.9 | 1.22, 1.27 |
| Replay of the log | 0.9 | 0.80, 1.11 |
| Append of 64 KiB | 0.8 | 1.00, 1.00, 1.08 |
| Append of 256 KiB | 1.0 | 1.05, 1.25 |
| Append of 24 tags | 1.8 | 1.26, 1.61 |
| Append of 1,000 events | 1.0 | 1.00, 1.10 |

Callers with large rows moved in lockstep, one epoch at a time. Those rows now start an epoch at 256 KiB. In two noisy pairs that gave 1.03 and 1.09, against 0.79 and 1.11 without it.

## Wrong guesses

- The delta was estimated at 115 bytes and S2's speed. It had neither: receipts and a third tag had been left out, and its short copies mispredict branches.
- Random access was expected to end the loss of scattered reads, and a rare tag stayed at 0.7. The checksum of 6 KB from memory and the walk to the item had replaced the decompression.
  A table of offsets costs one byte per item, and a chunk in the node's own tail is no longer verified: the gateway verifies each event.
- What remains of a scattered read is four dependent cache misses per event. Overlapping those of 16 events saved 4 to 13% of the time for 1,024 items, and gained no rate. Not kept.
- Without S2 for small items, a payload that repeats only itself stayed uncompressed. Two tests of copies noticed that.
- A chunk grows more often when it loses a base. The simulator then found an older leak: a rewrite had emptied the row of a refused attempt although its chunk kept the bytes, so no purge found them.
