# A voter installed snapshots for ever

**Found** in 2 of 3,000 simulation seeds with totals. A minute after the faults, status still reported a voter some entries behind.

**Cause.** The leader kept one snapshot interval of entries in memory. The fences of many refusals had grown the snapshot to 9 kB, and
its transfer in the simulator's 100-byte chunks took 1.5 s, which was several intervals. The installed snapshot was then older than the
leader's first entry, so the next transfer began. No answer was wrong, but the cluster tolerated no further fault. With default
settings this needs a transfer that outlasts 16 to 32 MiB of entries, which was not measured.

**Options.** Deferring the leader's snapshots during a transfer lets the log file outgrow its reserved space, and needs a bound
for a follower that never finishes. That was not built. Instead, memory keeps the entries after the oldest snapshot in transfer.
Each new transfer takes the latest snapshot, so one transfer's duration bounds them, and nothing changes on disk.

`simulation.TestVoterCatchesUpWhenATransferOutlastsSeveralSnapshots` was 764 entries behind without the fix.
