# Replicas stayed on a disk that appends had filled

**Found by:** the developers (models), as a limit of [placement](replica-placement.md).

**Symptom.** A node with a smaller disk refused appends for good while others had space, so its partitions tolerated no further fault.

**Cause.** The target layout depends on the nodes alone, and only repairs could leave it.

| Option | Verdict |
|---|---|
| Weigh the quotas by disk size | Not built: nodes report only their free space, which every move changes, so the target would keep changing |
| Treat a full node as drained | Not built: it would copy everything away, and most of it back |
| Let moves away from a full disk leave the target layout | Chosen |

**Fix.** Once a disk has been full for 30 s, half of its replicas at a time move to nodes with capacity, if that keeps their spread. Such moves are canceled when the disk has space again.
The target layout brings a replica back only if the node then keeps a quarter of its data free, so the moves end.

**Tests.** `TestReplicasLeaveADiskThatAppendsHaveFilled`, `TestReplicasStayOnAFullDiskIfNoOtherNodeHasCapacity` and `TestReplicasOfAFullDiskKeepTheirSpread`.

On real nodes with 200 MiB of data, the full node had space again and held no replica, because the copies outran its sweep.

**Cost.** A disk that another program fills for over 30 s now causes copies too. With three storage nodes, or for a zone's only machine, no replica can move.
