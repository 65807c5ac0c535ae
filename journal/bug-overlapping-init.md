# Overlapping `init` calls could form two clusters

**Found by** the developers.

**How it showed.** The docs admitted three cases.

| Case | Result |
|---|---|
| Clusters of 1 or 2 nodes | As the simulator's exemption described it, it did not show in 12,000 new simulated runs before the fix. It does with two calls that choose their voters within one round of queries: one found two nodes and chose one voter, the other found seven. **Fixed** |
| A seed restarts between two calls | Reproduced in a unit test: it remembered the first call only in memory. **Fixed**: a node stores each initializer in `identity.json` before it answers it |
| Disjoint `join` lists | No node of one group names or hears of the other, so each has the settings and messages of a separate cluster, which must form. **No fix is possible** |

**Cause.** A call compared its voters with those in replies that could predate the other call's choice.

**Fix.** A call chooses its voters, shows them in its replies, and then asks every other known initializer again before it claims a voter. Of two that both
still ask, the higher node ID ends.

**What remains.** An initializer that restarts forgets the voters that it has claimed. If all of those are unreachable and no seeds, a further call with fewer `--nodes` forms a second
cluster. A fix must store them too, and a lost voter would then block `init`. That was not built.

**Test.** `TestCallsThatChooseTheirVotersAtOnceCreateOneCluster` and `TestSeedThatRestartsBetweenTwoCallsCreatesOneCluster` in `internal/cluster/membership`, and `node.TestRestartedNodeRemembersAnInitializer`.
The expected failures are `TestInitializerThatRestartsBetweenTwoCallsCreatesOneCluster` and `TestGroupsWithDisjointSeedsCreateOneCluster`.

**Cost.** One write per node during `init`, and one more round trip if another node has run it. If an initializer is lost before a cluster exists, the others must restart on
empty directories, where a restart sufficed. Two new fields in discovery messages, in peer wire version 10, and one in `identity.json`, in data format 5.
