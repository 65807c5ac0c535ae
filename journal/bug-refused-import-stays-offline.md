# A refused import left a serving cluster offline

**Found by** an independent tester (a model), operator tools.

**Symptom.** `import --keep-positions` failed at a line whose position held another event. It had written nothing, but the cluster stayed offline, also after a repetition.

**Cause.** Validation did not compare positions, and the command took skipped duplicates for a partial write.

**Fix.** Validation refuses that line before the outage. After a later refusal the command asks the sequencer to replace its source, which succeeds only if nothing
was written and fences appends in flight, and then ends the write.

**Test.** `TestImportWithPositionsComparesTheStoredEvents`, `TestImportChecksTheStoreAgainIfItHasGrown`.

**Cost.** Validation reads the part of the store that the file overlaps. Not measured.
