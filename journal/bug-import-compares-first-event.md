# An import compared only the first event of an append

**Found by** an independent tester (a model).

**Symptom.** For lines without a key that `eventIndex` and `eventCount` group, `--equal-events skip` dropped new events after an equal first one. Without the flag, an equal later event was stored twice.

**Cause.** The comparison assumed that such a line is an append by itself. So did both checks for erased events.

**Fix.** Each event counts. `skip` refuses an append that is only partly equal: adding the rest would split an atomic append, and attach its result to other events.
Repeating an import that has dropped events gets that refusal too, which names the line.

**Test.** `TestEveryEventOfAnAppendWithoutAKeyIsCompared`, `TestLaterEventOfAnAppendIsComparedWithErasedOnes`.

**Cost.** Two digests and their map entries for each further event of such an append. Not measured.
