# Entries that one replay had skipped stayed unreachable

**Found by** the developers, while fixing [the replay](bug-replay-skips-entries-after-short-padding.md).

**How it showed.** A node that had skipped entries moved its checkpoint beyond them within about a minute, so a corrected replay would not read them either.
Three replicas whose replays ended at different damage also stayed incomplete, although together they held everything.

**Cause.** A replay uses nothing before the checkpoint, and for each partition nothing behind its first gap.

**Fix.** When no peer supplies the next record of a partition, the node searches the segments of its earlier starts for applied batches that continue
the partition, and for the records of its pending commits. A replay of the whole log at the upgrade would have delayed every start of a large, healthy store.

Positions are known only from applied batches and from the sequencer. If an earlier release has compacted the batches behind the skipped range on every
replica, and the sequencer has trimmed their commits, those records cannot be placed. The partition then stays unavailable, and needs a backup.

**Tests.** `TestEntriesThatAnEarlierStartSkippedAreRecoveredFromTheLog` and `TestReplicasWhoseReplaysEndAtDifferentDamageCompleteEachOther`.

**Cost.** While a partition is stuck, its node reads its log once, at up to four segments per second. Not measured.
