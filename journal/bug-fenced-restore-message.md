# A fenced restore reported an outage that had ended

**Found by** an independent tester (a model).

**Symptom.** After another command had finished or canceled the restore, the first one said that the cluster refuses clients until it succeeds.

**Cause.** One explanation followed every error.

**Fix.** A fenced command no longer knows the state, and refers to `tagstore status`.

**Test.** `TestFencedRestoreDoesNotClaimAnOutage`.

**Cost.** None.
