# Repaired damage still truncated the next replay

**Found by** an independent tester (a model), restarts. Another, storage, noted that the scrub skipped the checkpoint.

**How it showed.** Sectors were overwritten on one node at a time, each followed by a repair and a clean status. After a restart of all nodes, 33 partitions lacked their records.

**Cause.** The scrub and the patches covered only records. An applied batch in the same sectors stayed damaged, replay stopped at it, and the sequencer had trimmed its commits.

**Fix.** The scrub also verifies the checkpoint and the applied batches behind it. After any damage the node flushes all indexes and writes a new checkpoint, so that
replay needs no earlier batch. Until then it reports a problem and is not ready. If the node stops before the scrub finds the damage, see [the search of the log](bug-skipped-entries-stay-unreachable.md).

**Tests.** `TestDamageToAnyBlockOfTheReplayedLogIsRepaired` and `TestScrubRewritesDamagedMissingOrOldCheckpoint`.

**Cost.** Up to 512 more direct reads per second, and one early flush of each index after damage. Not measured.
