# An import could move timestamps beyond the year 9999

**Found by** a model, which took every limit through each copy of a store.

**Symptom.** After `import --keep-positions` of a line from the end of 9999, later events had the year 10015. No import took the store's export.

**Cause.** A new history [steps ahead](bug-timestamp-repeats-after-restore.md) of a timestamp in the future, without a bound. An offset could also put the imported time itself into the year 10000.

**Fix.** The step ends at the last microsecond of 9999, and an import refuses a later time in UTC. A store that has such timestamps keeps them: copy it by backup, or import without `--keep-positions`.

**Test.** `TestEveryCopyTakesTheEarliestAndTheLatestTimestamp`.

**Cost.** Histories that reach that microsecond share it.
