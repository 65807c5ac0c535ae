# One command on a lost partition blocked its folded item

**Found by** independent testers, models.

**Symptom.** In TypeScript and Python, a command whose key needed a partition without a quorum stopped all commands of its folded item. In Python, 1,024 such calls stopped the whole client.

**Cause.** The command kept the item's turn, and its permits, through 10 s of resends.

**Fix.** The turn only avoids conflicts, so a command releases it when a gateway answers `unavailable` or `outcome_unknown`. If it is overtaken, its condition fails and it decides again.
Python's resends move to a second semaphore, as in [TypeScript](bug-unavailable-calls-hold-permits.md). Errors of a connection release nothing, since all calls need that.

**Cost.** After an outage of the whole cluster, the commands that were sent meanwhile conflict once. The item still waits for a command's first answer, which takes 3 s until the replicas are marked down.

**Tests.** `test_calls_on_a_lost_partition_do_not_block_others`, `test_overtaken_command_decides_again`, and `failover.test.ts`.
