# A voter of the lost history overthrew the new one

**Found by** an independent tester (a model), membership.

**How it showed.** After `recover-sequencer` and 20 new appends, a voter that had been given up returned with its disk. The two good nodes stopped as divergent or,
if it had compacted its log, installed its snapshot and lost the new commits.

**Cause.** The new history continued at the highest term that the survivors knew. The lost one had reached later terms, so by Raft's rule its log was the more recent.

**Fix.** A leader skips 2^20 terms before it proposes a new history, and at least to the Unix time in seconds, as it already skips lease IDs. The time
covers a lost history that had itself been forced. Every entry of the new history then outranks the lost ones, so the returning voter gets no vote and sets no floor.
It stops as divergent, or installs a snapshot.

A history that an earlier release started keeps its low terms.

**Test.** `sequencer.TestVoterOfTheLostHistoryCannotReplaceTheNewOne`.

**Cost.** One more election during a forced recovery, and `tagstore_sequencer_term` jumps. No format changes.
