# The only voter led from its snapshot when its log was missing

**Found by** the developers, while they checked the sequencer's files for the mistake of the record log's replay.

That mistake is not there. A frame's length is used only after its checksum has passed, replay stops at the first bad frame, an intact frame after it
marks the log as damaged, and so does a gap between the entries or after the snapshot. The snapshot is one frame that must fill its file.

**How it showed.** A new test makes each file of a single voter missing, old, truncated or flipped. Every single fault was detected or harmless.
With both `log` and `end` missing, the voter led from its snapshot and would have reused positions.

**Cause.** Only the `end` file told that entries were missing.

**Fix.** The only voter of a cluster that has formed has stored a term. Without one it does not lead, and status says that its log is missing.
A reviewer (a model) showed that a young cluster, which still has its first snapshot, did not count as formed; the cluster ID in `identity.json` now proves
that, for any number of voters (`TestVotersWithOnlyTheBootstrapSnapshotOfAFormedClusterDoNotLead`). The warning about a damaged log no longer says that a single voter recovers from others.

**Test.** `sequencer.TestOnlyVoterHasEveryCommitOrDoesNotLeadAfterAFaultInItsFiles`. `raftlog.TestEntriesOfEverySizeAreReplayed` passed before too.

**Cost.** None.
