# A restarted node reported no pending erasure while it had erased bytes

**Found by** an independent tester (a model). The sixth release has it too.

**Symptom.** A node was killed during an erasure. From its start until its store opened, `tagstore_pending_erasures` was 0. That took 0.1 to 0.7 s, and did not end while its peers were down.

**Cause.** The store reads its files with its first view of the cluster. The gauge exported the empty count before that, and also if the store's loop did not answer.

**Fix.** It is 1 in both cases. Omitting it was rejected, because a sum over the nodes would still be 0.

**Test.** `TestNodeIsReadyOnlyAfterItsSingleInitialization`. **Cost.** A storage node that has joined no cluster for 6 hours raises the alert.
