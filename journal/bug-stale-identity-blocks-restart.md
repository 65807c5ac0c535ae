# An identity older than the log made a restart wait for a drained node

**Found by** an independent tester (a model), review of the voter fixes, who also wrote the fix and its test.

**How it showed.** The leader of five nodes had a full disk while a lost node was drained. After a restart of all nodes, no leader was elected until a node answered at the drained address. No data was lost.

**Cause.** [An earlier fix](bug-former-voters-without-roster-file.md) awaits the nodes that `identity.json` names and the log lacks. It assumed that the identity is the newer one, but its update had failed.

**Fix.** The identity stores the recovery count and version of its map. Its nodes are awaited only if that map is newer than the roster.

**Test.** `sequencer.TestIdentityThatPredatesADrainDelaysNoRestart`.

**Cost.** Two fields in the identity of data format 5. An identity of format 4 has no version, so its nodes are still awaited at the upgrade: `TestUnversionedIdentityThatPredatesADrainDelaysNoRestart` is the expected failure.
