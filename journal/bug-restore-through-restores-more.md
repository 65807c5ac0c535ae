# `restore --through` opened a cluster with later events

**Found by** an independent tester (a model), operator's tools.

**Symptom.** A restore without `--through` was still running when the operator repeated it with that flag. The second reported position 150,000, and the cluster served up to 293,888 events.

**Cause.** The second run joined the first under the same version, so both wrote. It reported its own count, and never looked at the head.

**Fix.** A run with `--through` changes the version before and after it writes, which fences the others, and fails if the head has passed its position.

**Test.** `TestRestoreThroughAPositionFencesAnEarlierRun`.

**Cost.** Two entries in the sequencer's log. Of two such runs at once, one gets `fenced`.
