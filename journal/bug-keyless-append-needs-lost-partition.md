# Appends without a key, and scoped key lookups, failed because of an unrelated partition

**Found by:** an independent tester (a model), with one of three replica sets stopped.

**Symptom.** Appends without a key, to a tag of an available partition, got `unavailable` at random. A token with a read scope could look up no committed key.

**Cause.** A generated key is stored in the partition of its hash, and the clients lack the secret of that hash.
A scoped lookup reads the append by its positions, and such a read waited for every replica set.

**Fix.**
- The gateway generates keys on the replica set of the append's first tag. That takes about one hash per set, and does not depend on which nodes are marked down.
- If only the partition of a client's generated key has no quorum, the gateway fences the key at the sequencer, and answers `unavailable` with `hasFencedKey`.
  No send with that key can commit any more, so all three clients resend with a new one. If an earlier send has committed, the fence finds it and returns its positions.
- A read of all events of a short range ends once it has every position. So a scoped lookup needs the key's partition and the append's home.

| Option for the clients' keys | Result |
|---|---|
| A new key after any `unavailable` | Not built. Behind a proxy that resends, the refusal of a copy would make the append commit twice. It also cannot leave a key after an unknown outcome |
| The first tag in the key, as its partition | Not built. It changes the hash of keys, so a resend across the change of the cluster version would commit twice |
| The fence, only for keys in the newer half of the conflict window | Built first. In a young cluster, 10 and 16 of 100 concurrent appends aged out of that half |
| The fence, for the whole window | Chosen |

On 9 nodes, each client sent 100 appends at once. With a set killed 6 s earlier, all committed once, within 0.13 s.
With two replicas paused at that moment, they took 3 to 4.1 s, since the fence follows the mark of those nodes as down.

**Still open.** The fence must know that the key has not committed. If all replicas of its partition are down, only the conflict window can tell that, so the key's position must be in it.
That fails across a change of leader, and for a TypeScript or Python client that is new or has been idle. A decider keeps its command's generated key, which other processes may have too.

**Tests.** `internal/cluster/lane/lost_partition_test.go`, and `TestGeneratedKeyIsReplacedOnlyAfterItsFence` with its TypeScript and Python equivalents. Open: `TestKnownBugSomeGeneratedKeysOnALostPartitionAreNotReplaced`.

**Cost.** One fence per replaced key. Clients of the sixth release keep their key, and cause one per resend. The further hashes of a gateway's key were not timed. With a caller's key, `BenchmarkPurchase` took 2.6 to 2.7 µs before and 2.4 to 2.8 after on 3 stores, and 4.0 to 5.1 before and 4.8 to 5.6 after on 24, on a shared machine.
