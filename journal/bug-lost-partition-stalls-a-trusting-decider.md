# With `TrustsPeers`, one hot item's lost partition stops all other items

**Found by** a tester: 4,000 commands/s for one show and 100/s for others, three brief pauses, and then the loss of that show's partition. The other commands waited 17 s.

**Cause.** Up to 4,096 commands wait for a quorum behind the call window, which the pauses had shrunk below that. A full window without answers should grow.
It does not after a late period, nor from its fourth silent period on, because it takes the silence for an outage of the cluster.

**Fix.** `GatewayInfo` says whether some partitions, but not all, are down. A silent window then grows. The errors of the blocked commands could not tell that to a process
that has forwarded them. The longest median of one second fell from 17.2 s to 2.9 and 3.0 s in two runs. That is the time to mark the nodes down, and for the growth.

**Cost.** If the leader is lost while a partition is down, the backlog of that outage passes the window. A gateway of the sixth release does not send the notice.

**Tests.** `TestSilentWindowGrowsWhileAPartitionIsDown` and `TestClientLearnsOfADownPartition`.
