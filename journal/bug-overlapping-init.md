# Overlapping `init` calls could form two clusters

**Found by** the developers.

**How it showed.** The docs admitted three cases.

| Case | Result |
|---|---|
| Clusters of 1 or 2 nodes | As the simulator's exemption described it, it did not show in 12,000 new simulated runs before the fix. It does with two calls that choose their voters within one round of queries: one found two nodes and chose one voter, the other found seven. **Fixed** |
| A seed restarts between two calls | Reproduced in a unit test. **Open** |
| Disjoint `join` lists | No node of one group names or hears of the other, so each has the settings and messages of a separate cluster, which must form. **No fix is possible** |

**Cause.** A call compared its voters with those in replies that could predate the other call's choice.

**Fix.** A call chooses its voters, shows them in its replies, and then asks every other known initializer again before it claims a voter. Of two that both
still ask, the higher node ID ends.

**What remains.** The node that two calls have in common remembers the first only in memory. It takes two calls with too few `--nodes`, a partition between them, and that
restart. A fix must store the initializers before each reply, and each initializer's voters before it claims them; a lost initializer would then block `init` until the other
nodes are emptied. That was not built.

**Test.** `membership.TestCallsThatChooseTheirVotersAtOnceCreateOneCluster`. The expected failures are `TestSeedThatRestartsBetweenTwoCallsCreatesOneCluster` and
`TestGroupsWithDisjointSeedsCreateOneCluster`, in the same file.

**Cost.** One more round trip if another node has run `init`. Two new fields in discovery messages, in peer wire version 10.
