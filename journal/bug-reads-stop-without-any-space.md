# Reads stopped when another program took the reserve's space too

**Found by** the developers.

**How it showed.** If every replica of a partition lacked one record and no write succeeded, no replica answered until space returned.

**Cause.** A node fetched nothing while its log found no space, although applying and serving a committed record need no write.

**Fix.** The allowance of 8 MiB of fetches also holds while writes fail. Those records stay in the log's tail, and do not count as durable.
Beyond the allowance, [reads still stop](bug-open-stalls-in-the-cluster.md).

**Why that stays open.** A replica's index is a prefix of its partition's commits, so it can answer only once it holds every missing record. Without disk space those must stay in memory, so every allowance
is exceeded by some gap. The alternative is a read that merges two indexes with holes, a different index and lookup protocol. No answer is wrong, and reads resume when space returns.

**Tests.** `TestReplicasWithoutAnySpaceServeTheRecordsThatEachMissed`, which was an expected failure.

**Cost.** Up to 8 MiB more memory on a full disk, plus the fetches in flight. Not measured.
