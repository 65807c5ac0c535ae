# `recover-sequencer` on a former voter changed the cluster ID later

**Found by** an independent tester (a model), membership.

**How it showed.** The command succeeded on a node that had lost its vote, and changed nothing. When that node voted again, the healthy cluster started a new history.

**Cause.** A restarted former voter never finishes its recovery, since no leader sends it entries. The command tested only that, and stored a forced recovery.

**Fix.** A node outside the roster refuses the command.

**Test.** `sequencer.TestFormerVoterRefusesAForcedRecovery`.

**Cost.** None.
