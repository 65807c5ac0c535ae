# A former voter of a standby kept a replaced source token

**Found by** an independent tester (a model).

**Symptom.** After `standby start` with a new token, or a promotion, the former token stayed in `sequencer/` of a node that had lost its vote.

**Cause.** A voter removes the token with the snapshot that follows its replacement. A former voter receives no entries, and so takes no snapshot.

**Fix.** A node outside the roster compares the tokens in its snapshot and entries with that of its view, and rewrites its files with the replaced ones blanked. Indexes, terms and the vote stay.
No entry's effect depends on a token, so the node's state equals the others' from the replacing entry on, if it votes again.

| Option, none of them built | Why not |
|---|---|
| Delete the log of a former voter | Voters that have not applied its removal may need its vote, and beside one old disk it would be [a second bad one](impossibility-proofs.md#2-a-former-voter-has-lost-its-data-while-another-voters-disk-is-old) |
| Take a snapshot without the token | It misses an entry whose commit the node has not learned |
| Encrypt the token | The key must be on the same disks |

**Limits.** A drained node, one without the sequencer role and a damaged log keep the token. A rewrite would make a damaged log look intact.

**Test.** `TestFormerVoterRemovesAReplacedSourceToken`. On four processes, a replaced voter lost the token, restarted, and became a voter again.

**Cost.** A former voter decodes its log once per start, and per change of the standby's state.
