# A test's buyers did not repeat a command with an unknown outcome

**Found by** a model, which ran four copies of the TypeScript suite on six cores of a loaded machine.

**Symptom.** "workers at three gateways sell a show out, and its commands meet in one of them" failed once, with "two processes stopped responding".

**Cause.** The test. It runs while seven other clusters start. If that stalls two owners in turn, their commands get `outcome_unknown` ([bug-decide-stalls-under-load.md](bug-decide-stalls-under-load.md)), and the manual tells the application to repeat them.

**Fix.** Its buyers repeat a command with the error's key, after that error only. The audit of every answer against the log is unchanged.
The tests of handovers, lost requests and lost gateways still accept no such error, since its absence is what they check. Two stalled owners would fail them too.

**Test.** With the task replies of two workers withheld for 14 s, 2 of 5 runs failed before. Afterwards 5 of 5 passed, 3 of them with repeated commands.

**Cost.** None.
