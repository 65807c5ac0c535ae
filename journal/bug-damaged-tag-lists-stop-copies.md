# Damaged tag lists on a node without partitions stopped every later copy

**Found by** the simulator: one seed of about 50,000, at `19fe46a0` with and without its faults of removed and truncated files.

**How it showed.** A node was declared dead, lost its partitions, and returned with a damaged file in `index/tags`. As a learner it copied until its memtables were full, and then stopped for good, so a drain never ended.
On four real nodes, with 300,000 events of eight tags, the node had 0 of its 48 partitions after 90 s, and the status was `healthy`.

**Cause.** The partitions share the tag lists of wide events, and those files stay when the last partition leaves. The reindexer looked for damage only through the hosted partitions, found none, and did not look again.
A flush with wide events waits for that of the tag lists, which a damaged shard never starts. A lookup would have reported the damage, but a learner gets none.

**Fix.** The reindexer asks for the damage of every partition, hosted or not.

**Test.** `TestNodeWithoutPartitionsDropsItsDamagedTagLists` in the simulator. The real node got its 48 partitions.

**Cost.** One comparison per partition that is not hosted, in each step of a rebuild.
