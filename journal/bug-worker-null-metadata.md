# A worker folded a null metadata value that the log stored as ""

**Found by** an independent tester (a model), clients.

**Symptom.** A decision had `metadata: { promo: null }`. On the same log, the writing process had the state 1, and the next process 5.

**Cause.** A worker folds its own events as it has written them, and the gateway decoded null as an empty string.

**Fix.** Such a decision is `decider_failed`. A plain append still stores "", which all its readers see.

**Test.** `TestDecisionWithANullMetadataValueFails`.

**Cost.** A decision with an empty metadata value is parsed twice. Not measured.
