# Status said `degraded` while a restore refused every call

**Found by** an independent tester (a model), operator tools.

**Symptom.** During an unfinished restore or import, `health` was `degraded` and `tagstore_available` was 1. An alert on it stayed silent.

**Cause.** The health considered only the leader and the partitions.

**Fix.** An unfinished restore or import makes it `unavailable`.

**Test.** `TestClusterIsUnavailableDuringARestore`.

**Cost.** That alert now fires during a planned import too.
