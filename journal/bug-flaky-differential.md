# The differential test failed on a starved machine

**Found by:** a run with the race detector at a load average of about 250 on 32 cores.

**Symptom.** One case could not connect, and a command of another got `overloaded`.

**Cause.** Both are documented answers after a wait: `Connect` ends after 5 s, and a folded item refuses commands once its queue is too old. The test compares answers with the log, and took either for a failure.

**Fix.** It repeats both until its own timeout. A refused command that had written would appear twice in the log, unless it has a key. The test no longer shows a needless `overloaded`; the simulator's tests of the bound do.
