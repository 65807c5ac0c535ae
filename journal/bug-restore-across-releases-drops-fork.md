# A restore across releases dropped the shared position

**Found by** an independent tester (a model), operator's tools.

**How it showed.** B was restored from A at position 10. Its backup was restored by the current command into a cluster of the fourth release, or by that release's command into a current cluster.
The docs forbid both, but the commands succeeded. The cluster then accepted A's lost position 20, and sold a seat twice.

**Cause.** The fourth release has every call that a restore uses. Its server ignores the field `shared_position`, and its command omits it, which counted as a source without a fork.

**Fix.** `restore`, `import` and `cancel-restore` refuse a cluster whose restore state has no cluster ID. A server takes an omitted shared position of a copy for 0.

**Tests.** `TestRestoreRefusesAClusterOfTheFourthRelease` and `TestRestoreByACommandOfTheFourthReleaseSharesNoPosition`. Both of the tester's cases were repeated on real processes.

**Cost.** After a restore by the old command without `--complete`, the restored positions need the cluster ID too, as after the current command's restore of an old backup.
