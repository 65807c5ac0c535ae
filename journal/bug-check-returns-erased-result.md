# A check returned an erased result

**Found by:** an independent tester (a model).

**Symptom.** After a confirmed erasure, `/v1/check` with the append's key returned its result: for as long as the node was cut off, and briefly without any fault.

**Cause.** A replica's "the key is used" is permanent, so the lane answers without the leader. It then read the result at the head that it happened to know, which may precede the tombstone.

**Fix.** A check requests a fresh head before that read, as a key lookup does. It costs a round trip only when the key has committed. The other users of that read return no stored data.

**Test.** `TestCheckReadsAStoredResultOnlyAtAFreshHead`.
