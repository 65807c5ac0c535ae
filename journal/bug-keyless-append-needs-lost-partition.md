# An append without a key failed because of an unrelated partition

**Found by:** an independent tester (a model), with one of three replica sets stopped.

**Symptom.** Appends without a key, to a tag of an available partition, got `unavailable` at random.

**Cause.** The gateway generates a key, which is stored in the partition of its hash.

**Fix.** It skips the keys of partitions whose replicas are mostly marked down. Always choosing the partition of a tag would cover the seconds before that too, but takes 64 hashes per append.

**Test.** `TestAppendWithoutAKeyNeedsNoUnrelatedPartition`.

**Still open.** The clients generate their own keys, and lack the secret of the hash (`TestAppendWithAClientsGeneratedKeyNeedsNoUnrelatedPartition`).
A scoped token's key lookup reads the append by position, because the key's partition has no events, and that read needs every partition (`TestScopedKeyLookupNeedsNoUnrelatedPartition`).

**Cost.** One comparison per append without a key while no partition is lost. Not measured.
