# A node that lost the storage role after a swap kept its replicas

**Found by** an independent tester (a model), topology.

**How it showed.** A new node restarted with `--roles gateway` just after it became a replica. 48 of 64 partitions stayed at two working replicas, and its drain never ended. No data was lost.

**Cause.** The release of the outgoing replica awaited that node's progress. It sent heartbeats but no progress, and no repair starts before the release.

**Fix.** `canRelease` treats a node without the storage role like a dead one.

**Test.** `placement.TestSuccessorWithoutTheStorageRoleIsAwaitedOnlyWithoutAMajority`.

**Cost.** None.
