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

An initializer that restarted also forgot the voters that it had claimed. If all of those were unreachable and no seeds, a further call with fewer `--nodes` formed a second
cluster. It now stores them before its first claim, and names them in its replies. A later call needs a voter in common with them, and prefers one of them for that reason.
Requiring an answer of every stored voter was built first. It blocked the simulated scenario that leaves out a dead first voter, and an answer can predate a delayed claim.

**What remains.** Only the disjoint lists. The inputs of each group equal those of a cluster that has no other nodes, so a protocol that refuses one refuses the other.

**Test.** `TestCallsThatChooseTheirVotersAtOnceCreateOneCluster`, `TestInitializerThatRestartsBetweenTwoCallsCreatesOneCluster`,
`TestInitializerClaimsNoVoterThatItCannotStore` and `TestSeedThatRestartsBetweenTwoCallsCreatesOneCluster` in `internal/cluster/membership`, and `node.TestRestartedNodeRemembersAnInitializer` and `node.TestRestartedInitializerRemembersItsVoters`.
`TestGroupsCreateTwoClustersOnlyWithDisjointSeeds` covers the [boundary](impossibility-proofs.md#4-two-groups-that-do-not-name-each-other-each-run-init).

**Cost.** One write per node during `init`, and one more round trip if another node has run it. If an initializer or all of its voters are lost before a cluster exists, the others must restart on
empty directories, where a restart sufficed. Three new fields in discovery messages, in peer wire version 10, and two in `identity.json`, in data format 5.
