# A command of a closing worker committed after a refusal of its key

**Found by** an independent tester (a model), in the review of [the fix that caused it](bug-closed-worker-hides-others.md). No release had it.

**Symptom.** A command waited for its query. Another worker refused its repetition, the first worker closed, and the command committed.

**Cause.** The gateway passed the command to the next worker, which began a new call with a fence token from after the refusal.

**Fix.** A command with a caller's key is not passed on once its call has begun.

**Test.** `TestCommandOfAClosingWorkerDoesNotCommitAfterARefusalOfItsKey`.

**Cost.** Such a command is `unavailable` if the close starts during its query, as in the previous release.
