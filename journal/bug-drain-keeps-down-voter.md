# A drain kept a lost node as a voter, and dropped a running one

**Found by** an independent tester (a model), membership.

**How it showed.** One of five nodes was killed, and another was drained. The three remaining voters included the lost node. The restart of another one then
stopped the cluster, until a node returned at the lost address. No data was lost.

**Cause.** `ChooseVoters` ranks a voter that is down like a running one until `dead-timeout`, so that a restart moves no vote. When the group shrank, the node ID broke the tie.

**Fix.** A running voter that would be dropped replaces a chosen one that is down, also if that worsens the spread over zones. A restart alone still moves no vote.

**Test.** `placement.TestShrinkingGroupDropsTheVoterThatIsDown`. The tester's case passes.

**Cost.** If the dropped node returns and improves the spread, the vote moves back to it.

## Two concurrent drains

**Found by** a later independent tester (a model), cluster topologies. Of six nodes, one voter was killed and two others were drained at once. The lost node stayed a voter beside a running node without a vote,
because only a dropped voter could replace it.

**Fix.** While a running voter drains from a group that will have three, any running candidate replaces a voter that is down. The leader removes an unresponsive surplus voter first, so that this choice outlasts the drains.

**Tests.** `placement.TestConcurrentDrainsReplaceTheDownVoterByANonVoter` and `sequencer.TestUnresponsiveSurplusVoterIsRemovedFirst`. The tester's case passes.

**Cost.** A voter that merely restarts during another's drain can lose its vote to a further node.

## Drains before the down mark

**Found by** an independent tester (a model) that reviewed that fix. With the drains 0.5 s after the kill, the lost node stayed one of three voters, and another's restart stopped appends. No data was lost.

**Cause.** The group shrinks before the node is marked down. The result equals that of a loss just after the drains, which moves no vote until `dead-timeout`.

**Fix.** The leader removes a responsive voter only once each remaining voter is marked down, or has shown that it ran after the choice: by storing that map, by a Raft message, or by its node's heartbeat.
A node either sends a heartbeat or is marked down, so the wait needs no timeout. The rules by which a restarted voter waits are unchanged.

| Alternative | Why not |
|---|---|
| Wait while a remaining voter is unresponsive | It only shortens the interval |
| Wait until all have stored the drain | A full or stalled disk would block it, since its node is not marked down |
| Count only messages after the choice | Tried. It delayed every such removal by one maintenance run |

**Tests.** `sequencer.TestDrainsBeforeTheDownMarkReplaceTheLostVoter` and `TestVoterThatSendsOnlyHeartbeatsBlocksNoDrain`.
On five and six processes, with drains 0 to 0.5 s after the kill of a follower or the leader, the lost node stayed a voter in four of four runs before, and in none afterwards.

**Cost.** After a loss, the removal waits for the down mark, about 3 s. Those drains took 4 to 5 s with and without the fix. A voter that is lost after it has answered is an ordinary loss, which moves no vote until `dead-timeout`.
