# A copy from a peer that was marked down barely advanced

**Found by** an independent tester (a model), cluster topologies.

**How it showed.** A replica had missed 2,010 appends. One peer was killed, and the other was cut off only from the voters. After 66 s the replica still lacked 1,973.

**Cause.** `listPeers` omitted both peers until three transfers had failed. By then the partition copied one position at a time, and each success reset the count.

**Fix.** Peers that are marked down are listed if no other remains. In the case above, the replica had caught up within the 16 s of the whole run.

**Test.** `replica.TestPeersThatAreDownAreListedIfNoOtherRemains`.

**Cost.** Requests to peers that are really down, where none were sent. A peer that is unreachable but not marked down still comes first.
