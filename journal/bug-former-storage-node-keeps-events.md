# A node that lost the storage role kept erased bytes

**Found by:** an independent tester (a model).

**Symptom.** A node restarted with `--roles gateway`. Its replicas moved, a customer was erased, and the node kept that customer's data for good, in a `healthy` cluster.

**Cause.** The block store removes the rows of partitions that have left, but ran only with the storage role.

**Fix.** It also runs if the data directory has replica files. The node thus serves its replicas until they have moved, and then removes them. Nodes that are already in that state do so at their next start.

**Rejected.** Refusing the start would leave the bytes where they are. Deleting the directory could remove the last copy of an append.

**Test.** `TestNodeThatLosesTheStorageRoleRemovesItsEvents`.
