# Two messages of the operator's commands were misleading

**Found by** an independent tester (a model), operator's tools.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a full restart without a leader, `status` called a cluster with data "not initialized" | That text stood for any status without a cluster ID | It prints "unknown". The problems below it give the reason | `TestStatusWithoutAClusterIDDoesNotClaimAnUninitializedCluster` |
| After a failed first backup, `check-backup` advised `--through 0`, which is refused | The advice assumed a segment | Without one, it advises only to repeat the backup | `TestBackupWithoutASegmentAdvisesNoPartialRestore` |

**Cost.** None.
