# A command that its owner could not run ended all forwarding

**Found by** the developers. TypeScript's differential test timed out in 3 of 23 runs on a loaded machine, while it waited for a forwarded command.

**Cause.** A command that refers to objects of its own process is a mismatch at any other worker, which returns it. If it was chosen for a trial on the initial states, the missing outcome counted as another one.
The two workers then exchanged no more commands. A private build traced the differences to the trials.

**Fix.** A check that the host cannot run is not compared, at either end.

**Test.** `TestCommandThatTheHostCannotRunIsNoDifference` in `internal/decide/router`.

**Cost.** None. Workers whose queries differ keep sending such commands to each other, and get each back.
