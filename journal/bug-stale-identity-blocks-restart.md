# An identity older than the log made a restart wait for a drained node

**Found by** an independent tester (a model), review of the voter fixes, who also wrote the fix and its test.

**How it showed.** The leader of five nodes had a full disk while a lost node was drained. After a restart of all nodes, no leader was elected until a node answered at the drained address. No data was lost.

**Cause.** [An earlier fix](bug-former-voters-without-roster-file.md) awaits the nodes that `identity.json` names and the log lacks. It assumed that the identity is the newer one, but its update had failed.

**Fix.** The identity stores the recovery count and version of its map. Its nodes are awaited only if that map is newer than the roster.

**Test.** `sequencer.TestIdentityThatPredatesADrainDelaysNoRestart`.

**Cost.** Two fields in the identity of data format 5.

**Open.** An identity of format 4 has no version, so all voters still await its nodes at the upgrade. `TestUnversionedIdentityThatPredatesADrainDelaysNoRestart` is the expected failure.
A later independent tester (a model), operator's tools, showed that a voter that was merely down from the drain until the upgrade suffices. Starting it once under the earlier release avoided the wait.

**Attempt.** Awaiting those nodes only beside an empty log made that test pass. But an old roster then elected a leader in `TestUnversionedIdentityThatFollowsAnIntactLogIsAwaited`, so it was undone.
In both tests, three voters have intact logs, and an identity names a silent node that no log lists. It was drained in one and is a successor in the other, and a snapshot keeps no trace of a drained node.

**Why no rule is exact.** One could skip a node that the voter's own log lists and a reporter's later map lacks, since that proves a drain. But the address may have rejoined after both logs were written, and replaced this voter,
whose identity names it for that reason. Format 4 gives the identity no version, so the three voters have the same files in both cases. This is the [proof for an absent node](bug-absent-node-blocks-restart.md), and no premise of it is a choice of this release.
