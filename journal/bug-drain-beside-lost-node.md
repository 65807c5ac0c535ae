# A drain beside a lost node was accepted and never ended

**Found by** independent testers (models), operator and membership.

**How it showed.** With one of four nodes lost, the drain of a running one was accepted. It gave up its vote while the lost node kept its own, and could move
no further replica. The drain of the lost node was then refused, and the restart of another voter stopped the cluster.

**Cause.** The check counted nodes that are down as remaining, and the choice of voters preferred a dead node to a draining one.

**Fix.** The drain of a running node needs enough nodes that are up. Among three voters, a draining node keeps or regains its vote in place of a dead one,
which covers a loss during the drain. Applying a logged drain keeps the old check, since every release must derive the same map from a log.

**Test.** `TestDrainOfARunningNodeNeedsEnoughRunningOnes` and `TestDrainingNodeVotesInPlaceOfADeadOne`, in `internal/cluster/placement`.

**Cost.** In a cluster with one spare node, a drain is refused while another node is down.
