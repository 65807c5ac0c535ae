# Backups and restores erased the event that an ordinary event named

**Found by** a reviewer (a model), in the upgrade steps of the sixth release.

**Symptom.** The fifth release admitted an event with the type `tagstore:Erasure`, the quantity 0 and a tombstone's data. After the upgrade, a backup, restore,
import or standby erased the event that it named. The upgraded store kept the data, but subscriptions by tag missed the event, and projections deleted their copies.

**Cause.** Only the columns of a block say what is a tombstone, by its derived type. Every reader guessed it from the payload instead.

**Fix.**

| Where | How |
|---|---|
| The store | A reply marks such an event as `ordinary`, from its columns. So a store that the sixth release has converted needs no rewrite. A copy with the mark is written with plain columns |
| A backup | It no longer erases by itself, but copies the named segments again from the store. The first run does so for every listed tombstone, which brings back what the sixth release has erased by mistake |
| A restore | An event without the mark is a tombstone only if the backup has erased the named event, or lists that as still to be done |
| An import | It is none in an export of the fourth or fifth release, or if the same export shows the named event intact. [An ambiguous line is refused](bug-copy-takes-tombstone-for-ordinary.md) |

Between nodes the mark is the quantity 0 in two bytes, which the sixth release reads as 0. Its gateways drop the field of a copy, so writing one needs cluster version 7.

**Options.** Marking at the conversion misses converted stores. A position before which no tombstone exists does not survive an import. A metadata entry needs no new field,
but changes a committed event. A stored mark would change the digests, and so the answer to a repeated import. I first assumed that `export.version` identifies the sixth release, but the fifth wrote the same.

**What remains.** All of it takes a binary of the sixth release.

- What it has already erased in a restored cluster or a standby is gone there. So is that in a backup whose source no longer exists.
- Its export that begins after the named event, and its backup that was interrupted before the erasure, have the same bytes as those of a real tombstone. No reader can tell them apart.
- A new standby of a source that still runs it gets no mark. Asking that source about each named event would cost a round trip per real tombstone, and was not built.

**Test.** `ordinary_events_test.go` in `internal/backup`. On real processes, a store of the second or fifth release was converted by the sixth, backed up and exported by each, and upgraded node by node. Four restores, four imports and a standby then kept the event.

**Cost.** After an erasure a backup reads each affected segment from the store, not only from its disk. A read by tags alone that meets a tombstone also loads the blocks of its events.

| Processor time of one node in ms, three alternating runs on a busy machine | Before | Now |
|---|---|---|
| 3,000 reads of one event | 1,620, 1,100, 1,070 | 1,410, 1,030, 1,310 |
| 4 reads of 150,000 events by tag | 1,150, 1,400, 1,230 | 1,370, 1,170, 1,310 |
| 2 reads of all 300,000 events | 830, 780, 890 | 1,010, 880, 940 |

The time of a backup after an erasure was not measured.
