# Reads of a lost partition delay other calls (open)

**Found by** an independent tester (a model), reads and the index.

**How it shows.** One partition has no running replica. With 1,000 subscribers of a tag on it, the node's other subscriptions are 6 to 12 s late.
With 100 such reads per second from one Go client, that client's appends on healthy partitions take up to 15.7 s.

**Cause**, from reading the code. Such a read fails only after 3 s. Until then it holds one of the subscription hub's 256 slots, or read credit, without which a `Pipeline` stream is paused.

**No fix was tried.** A lookup could fail early if all replicas of its partition are marked down. That mark is only a hint, so it would also fail reads of replicas that are cut off only from the voters.

**Test.** `gateway.TestReadOfALostPartitionEndsBeforeItsTimeout` is expected to fail. It shows the common cause, not the delays.
