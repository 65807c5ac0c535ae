# A follower's stalled disk stopped reads in a large cluster

**Found by** an independent tester (a model), cluster topologies.

**How it showed.** With 3 voters and 14 storage nodes, one follower's fsync hung. Within 20 s no read of the whole log succeeded and no subscription delivered, until the disk returned.

**Cause.** Beyond 12 hosts, each replica polls one follower for the feed. Raft pauses replication to a follower after 1,024 unacknowledged messages, but still sends it heartbeats.
Its frames looked like those of an idle cluster, so its replicas stayed with it, and a partition whose replicas all polled it had no current one.

**Fix.** A follower that knows a leader, and whose write has lasted longer than the election timeout, refuses a poll that it cannot advance. The replica then polls another voter.

**Test.** `sequencer.TestFollowerWithAStalledDiskSendsNoIdleFrame`. The real case then had no failed call.

**Cost.** Its replicas try such a follower again every 2 s, which delays that poll.
