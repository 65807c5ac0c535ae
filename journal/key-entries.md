# Key entries

## The problem

A purchase has 2.1 tags and a key. On 24 storage nodes those partitions lie in 2.7 of the 8 replica sets, so 8.1 nodes received,
compressed, parsed and logged each record. The goal was 1,300 bytes of disk per purchase, down from about 1,900.

The first guess was that a digest on the key's partition saves a third, since the key is one of three partitions. It saves a fifth
of the log and of the network traffic, and a seventh of the disk. **The goal is not met.** The key's set is a tag's set anyway for
a quarter of the purchases, a key entry is not free, and the index and the padding do not shrink.

## Options

Only the chosen one was built.

| Option | Outcome |
|---|---|
| The key's partition stores a digest and points to the home | A key lookup, or a reuse of the key with other tags, would need a second partition, against the promise of fault isolation |
| A node that hosts both kinds of partition logs only the record | The replicas of the key's partition would hold different bytes. A peer's key entry cannot repair a record in place, and after a move no hosted partition could |
| Always log the key entry beside the record | Uniform, but each of 3 nodes would log and summarize two entries per append |
| The gateway splits a record only if a node would store it for its key alone | Chosen. Up to 3 nodes nothing changes. With disjoint replica sets no node logs both. Old data is simply the other layout |
| Home by the key's hash among the tags | The hot show's partition would be the home of a twelfth of all purchases |
| Home stored in the record, the least used of the tags' partitions | Chosen. It costs 2 bytes, and the rule can change without a new format |

The key entry holds the digest without metadata, because its partition can no longer compute it. That digest is now defined as the
ordinary digest of the events with their metadata removed. An append without metadata is therefore hashed once, and stores one
digest. No disk held the earlier definition. The tags' partitions of a split record compute no digest at all.

A replica learns only an attempt and a position from the feed. So each location of an unapplied record carries its kind and the
key's partition, and every search names the partition that it is for. A copy identifies records by position and length, which is
why a record is split only if its key entry is shorter.

## Bytes per purchase

`tagstore dev --nodes 24`, and `bench onsale --style limit --rate 50000 --duration 10s --processes 4` on the same 32-core machine.
Three alternating runs each, at 3329d99 and its parent. No run had a violation. The frames were counted in the log files.

| | Before | After |
|---|--:|--:|
| Compressed frames, without padding | 1,482 to 1,484 | 1,202 to 1,206 |
| `perCommit.networkBytes` | 2,853 to 2,874 | 2,308 to 2,323 |
| `perCommit.diskBytes` | 1,825 to 1,898 | 1,509 to 1,624 |
| Estimate for a long run at 300,000/s | 1,950 | 1,670 |

These short runs had flushed only about 80 bytes of index, and wrote 200 to 300 bytes of padding. The estimate takes the frames,
3 × 123 bytes of [index](index.md), and 100 bytes of padding for 600 writes per second and node.

The load average was 55 to 87, too high to compare CPU time or latency. For the same reason a run at 100,000/s on 27 nodes collapsed,
at a load average of 120; it was not repeated.

## What would save more

| Change | Estimated bytes | Why not |
|---|--:|---|
| zstd instead of S2 | 1,470 | On 37,762 blocks of these logs: 1,930 instead of 2,332 bytes per block, in 31 instead of 4.1 µs. Storage nodes are short of CPU |
| Huffman coding after S2 | 1,540 | 2,080 bytes in 19 µs |
| S2's better mode | 1,660 | 2,310 bytes in 8.3 µs |
| The payload only on the home, and postings on the other partitions | 1,300 | A read of one tag would need the homes of all its events, and a second round trip |

The last row is the only one that reaches the goal. It stays rejected: a partition without a quorum would then stop the reads of nearly every tag.
[Groups](group-commit.md) halve the padding, which saves about 50 bytes by calculation.

## Checks

- With 600,000 events of one single tag on 12 nodes, most have one home. Four alternating whole-log reads took 2.2 to 2.7 s before and
  1.9 to 3.0 s after, on one busy machine. Separate machines were not measured.
- A 6-node cluster written by 6f562e1 returned the same events, and took split records. After the loss of one node's replicas and growth to 8
  nodes, the log was unchanged and 60 old and new keys were duplicates. 6f562e1 restored its backup with equal events.
- 2,000 fresh simulation seeds passed. A test fails for each of the 14 mutants whose names start with `split`.
