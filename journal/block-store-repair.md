# Damage, repair and reclaiming in the block store

## Problem

The first replica had gained one mechanism per bug: patch files, rebuilds of whole partitions from peers, a scrub of records and one of applied batches, a check of all addresses after
a lost segment, a search of the log, a compaction and a sweep. The block store had none of them: a damaged block before the checkpoint stayed unreadable, and an index from before a rollback could locate other events.

## Design

The directory says what the log must hold. One function lists its *references* into a range of addresses. A reference that fails is damage, and an entry without one is garbage.

| Question | Choice | Rejected, by argument |
|---|---|---|
| Repair | Fetch the positions of the span again, and append them | A patch at the old address needs the same bytes. A peer with other partitions has other blocks, and a damaged span has no copy anywhere |
| The index after a repair | It keeps its locators. One that fails is resolved through the directory | A rebuild costs hours for one bit in a large store |
| `EIO` in the log | Damage at the second attempt. The repair only appends, so a wrong guess costs a transfer | The 60 s of the first replica. They remain for the index, whose rebuild is expensive |
| Index and log | Each index file names the latest durable span by the nonce of its start, and its address | A hash per entry: 9 bytes and 0.1 µs per purchase, and an erasure changes what it covers |
| Segments of another history | A start skips up to 16 GiB at random, runs hold their block's ID, and the checkpoint lists the segments | A nonce in each file's name needs the checkpoint before the log can be read |
| A gap in the replay | The partition ends there. Later spans are used once the gap is filled | Accepting the gap as damage: after a torn write on a single node only the feed can fill it |
| Returned files, skipped spans, a damaged page | The own log is the last peer of a failing fetch. The sequencer first confirms the history of what is found | Reopening the store blocks all partitions |
| Rows that did not commit | Zeros in place, with a mark in the columns. The compacted file compresses them | Moving the other rows changes the index |
| What a rewrite keeps | What the *durable* checkpoint refers to | The directory in memory may be lost in a crash |

The tie between index and log is exact up to a nonce of 64 bits. A single segment from before a rollback is caught with a probability instead: its name recurs once in four million rollbacks,
and a read by tag would then also need a chunk at the same offset.

## Measurements

3 nodes with 512 MiB on a machine with a load average of 60 to 75. Two pairs of simultaneous runs of `bench onsale --rate 30000 --duration 20s`:

| | Before | With scrub, audits and stamps |
|---|--:|--:|
| Server µs per commit | 78.2, 65.4 | 80.0, 68.3 |
| Bytes stored per event | 1,198, 1,142 | 1,202, 1,151 |

At that rate the scrub has its whole budget, so it probably is most of the difference. It was not measured at the peak, where it takes an eighth.

One run each, on a node with 182 MiB of log and no load:

| | |
|---|--:|
| Processor time of the node, empty and with that log | 2.0% and 5.4% of a core |
| Ready after a kill | 1.1 s |
| Ready after a kill and the loss of the checkpoint | 1.9 s |
| Ready after a kill and the loss of a segment of 57 MiB | 2.0 s |

## Wrong guesses and bugs

- A read that ended in a page also loaded the span behind it. That was harmless until such a span was superseded and lost: the read then failed for ever, although each audit found nothing.
- The shared tag lists of the index are flushed before their span is durable, so their stamp can be zero. The simulator found that as a rebuild on an intact disk.
- A node that was behind its start refused all copies, for the sake of erasure. Three replicas with different gaps then waited for each other.
- A run whose later rows were superseded and then removed counted as damaged. Only the rows in the range of a read must be present, so the mark of a removed row keeps its event count.
- An idle node without a checkpoint wrote none, so the loss of an old segment at its next start cost a copy of all later ones.
- The search first ran once per change of a file's size. A flipped bit that the operator repairs changes no size, so it now repeats.
- A stale locator was refreshed from any row at its position. With several chains that can be a row with only the key, whose header then stood in for the event.
- A copy that had filled the memtables waited for their flush, the flush for a durable span, and the span for its age of 100 ms. One simulation seed copied 40 positions per second for that reason.

## Limits

- On a single node, damage in the part that a start replays or indexes stops the partitions until the file is put back, although the columns of the block may be intact.
- A lost checkpoint together with a gap costs a copy of everything behind the gap.
- A read by tag of a repaired range reads the old address first, and then a span and a block per run. It is not slower than that, but stays so until the index is rebuilt.
- A failed open of a segment during a start, such as `EMFILE`, can make that segment suspect. Its audit finds nothing, and delays readiness.
