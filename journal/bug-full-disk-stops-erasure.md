# An erasure stayed pending on a disk with over 100 MiB free

**Found by** an independent tester (a model), who saw one node's erasures pending for 100 s.

**Symptom.** On three real nodes, the one with 110 MiB free still had about 3,000 pending erasures after 25 s, and repeated its round every 2 s. It finished 2 s after space had returned.

**Cause.** A block whose chunk grows is logged again before its original is purged. That was refused below 128 MiB, like an append, and a disk that appends have filled stays just below that.

**Fix.** A relocation continues while it leaves 64 MiB, which the rewrite of a segment needs. It measures the space for each piece, and counts the unwritten log. A round that runs short purges what it has relocated, and the next one continues.
The same script then finished in 3.4 s with 110 or 80 MiB free, and in 8.4 s with 70.

**Test.** `TestErasureRelocatesOnAFullDiskWhileASegmentStaysFree`.

**Cost.** One `statfs` per piece. Until the purge, such a node has less space for the appends that it fetches from its peers.

**Limit.** With less than 64 MiB free, an erasure may stay pending, and the metric says so. A segment is never changed in place, because a crash would then lose the events beside the erased one.
