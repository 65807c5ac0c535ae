# `restore --complete` had no effect after a plain restore

**Found by** an independent tester (a model), operator tools.

**Symptom.** The command succeeded, but programs without the cluster ID stayed refused beyond the first restore's head.

**Cause.** No change of the restore state could remove the fork.

**Fix.** A fork at the very position where a restore begins is void, since the cluster has assigned no position again. The restore replaces it. An earlier fork stays, and the command now prints the shared position.

**Test.** `TestLastRestoreDecidesTheFork`.

**Cost.** None beyond data format 5.
