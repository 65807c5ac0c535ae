# Reads stopped after the group shrank to one voter

**Found by** an independent tester (a model), record of requests.

**How it showed.** The only voter was drained under reads. Afterwards every head request got `unavailable`, while status was healthy and appends succeeded. 76334a0 has it too.

**Cause.** Raft confirms a pending `ReadIndex` only when a heartbeat response arrives. After the removal of the last other voter none does, so both permitted rounds stayed in flight for the rest of the term.

**Fix.** The leader restarts its rounds after each applied change of the voters (`sequencer/heads.go`).

**Test.** `sequencer.TestHeadRoundsFinishAfterTheLastOtherVoterIsRemoved`.

**Cost.** One more round trip for the reads that are in flight at such a change.
