# The only spare node got no vote while it had little disk space

**Found by** an independent tester (a model), review of the voter fixes, who also wrote the fix and its test.

**How it showed.** Four nodes had three voters, and the spare had 100 MiB free. A lost voter was never replaced, so the restart of another stopped the cluster. No data was lost.

**Cause.** [An earlier fix](bug-full-learner-blocks-voter-change.md) excluded every candidate that reports a full disk. That report starts at 128 MiB free, where a voter's files still fit.

**Fix.** Such a node is excluded only while another candidate exists.

**Test.** `placement.TestOnlyCandidateReplacesADeadVoterDespiteAFullDisk`.

**Cost.** None measured.
